package org.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Baton;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.Model.CommandSpec;
import tools.jackson.databind.JsonNode;

/** Runs {@code baton member --config FILE --check}. */
class ConfigFileTest {
  private static final Path HOME = Path.of(System.getProperty("baton.home"));
  private static final String VALID_CONFIG =
      """
      group = "orders"
      bind = "127.0.0.1:7800"
      data-directory = "data"
      disable-security = true
      """;

  @TempDir Path directory;

  @Test
  void convertsValuesAndCreatesNoFile() throws IOException {
    JsonNode settings =
        readSettings(
            VALID_CONFIG
                + """
                seeds = ["localhost:7801", "[::1]:7802"]
                found = true
                send-buffer = "4 MB"
                retention = "1.5gib"
                leave-timeout = "90s"
                """);

    assertThat(settings.get("seeds").asString()).isEqualTo("[localhost:7801, [::1]:7802]");
    assertThat(settings.get("send-buffer").asString()).isEqualTo("4000000");
    assertThat(settings.get("retention").asString()).isEqualTo("1610612736");
    assertThat(settings.get("leave-timeout").asString()).isEqualTo("PT1M30S");
    assertThat(Path.of(settings.get("data-directory").asString()))
        .isEqualTo(directory.resolve("data"))
        .doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"history-age, 7d, 168h", "history-age, PT168H, 168h", "send-buffer, 32Mi, 32MiB"})
  void acceptsOtherSpellingsOfAValue(String key, String value, String plainValue)
      throws IOException {
    assertThat(readSettings(VALID_CONFIG + key + " = '" + value + "'"))
        .isEqualTo(readSettings(VALID_CONFIG + key + " = '" + plainValue + "'"));
  }

  @Test
  void commandLineOverridesTheFile() throws IOException {
    JsonNode settings =
        readSettings(
            VALID_CONFIG + "seeds = \"localhost:1\"", "--seed=localhost:2", "--group=quotes");

    assertThat(settings.get("seeds").asString()).isEqualTo("[localhost:2]");
    assertThat(settings.get("group").asString()).isEqualTo("quotes");
  }

  @Test
  void ignoresByteOrderMarkLineEndsAndKeySpelling() throws IOException {
    String saved =
        "\uFEFF"
            + VALID_CONFIG.replace("\n", " \t\r\n\r\n").replace("data-directory", "Data_Directory");

    assertThat(readSettings(saved)).isEqualTo(readSettings(VALID_CONFIG));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          retension = "1GiB" | line 5: unknown key 'retension'; similar keys: retention
          Group = "quotes" | line 5: Group is already set on line 1
          group = "quotes" | line 5: invalid TOML
          name = gateway | line 5: invalid TOML
          [member] | line 5: 'member' is a table
          config = "other.toml" | line 5: --config is valid only on the command line
          name = ["a", "b"] | line 5: name takes one value
          found = "maybe" | line 5: found: 'maybe' is not a boolean
          archive-members = 2.5 | line 5: archive-members: '2.5' is not an int
          leave-timeout = 10 | line 5: leave-timeout: '10' is not a non-negative number with one of the units ms, s
          retention = "99999999999GiB" | line 5: retention: '99999999999GiB' is too large
          credentials = "~/credentials" | line 5: credentials: '~/credentials' is neither
          send-buffer = "2GiB" | send-buffer (line 5) 2147483648 is not below 2GiB
          send-buffer = "1KiB" | send-buffer (line 5) 1024 is below
          retention = "1MiB" | retention (line 5) 1048576 is below send-buffer
          snapshot-interval = "0B" | snapshot-interval (line 5) 0 is not positive
          batch-interval = "20s" | batch-interval (line 5) 20000 ms is outside 0 to 100 ms
          zone = "east 1" | zone (line 5) 'east 1' is not 1 to 64 ASCII letters
          seeds = ["localhost"] | seed (line 5) 'localhost' is not host:port
          seeds = ["tcp://localhost:1"] | seed (line 5) 'tcp://localhost:1' is not host:port
          history-age = "P1Y" | line 5: history-age: 'P1Y' is not an ISO 8601 duration
          advertise = "0.0.0.0:7800" | advertise (line 5) '0.0.0.0:7800' is a wildcard
          memory-only = true | one of data-directory (line 3) and memory-only (line 5)
          """)
  void namesTheLineAndTheCause(String line, String expectedError) throws IOException {
    assertThat(checkConfig(VALID_CONFIG + line).assertExitCode(2).errors())
        .contains("member.toml", expectedError);
  }

  @Test
  void refusesAFileThatIsNotUtf8() throws IOException {
    Path file = Files.writeString(directory.resolve("utf16.toml"), VALID_CONFIG, UTF_16);

    assertThat(
            CommandResult.execute(List.of("member", "--check", "--config=" + file))
                .assertExitCode(2)
                .errors())
        .contains("utf16.toml is not UTF-8");
  }

  @Test
  void sampleIsValidOnceItsCredentialsExist() throws IOException {
    String sample = Files.readString(HOME.resolve("etc/member.toml"));
    assertThat(checkConfig(sample).assertExitCode(2).errors())
        .containsPattern("credentials \\(line \\d+\\): .*ca.pem does not exist");

    Baton.createCredentials(directory.resolve("credentials"), "orders");

    checkConfig(sample).assertExitCode(0);
    assertThat(checkConfig(sample, "--group=quotes").assertExitCode(2).errors())
        .contains("member.pem");
  }

  @Test
  void sampleAndManualListEveryKey() {
    CommandSpec member =
        BatonCommand.createCommandLine().getSubcommands().get("member").getCommandSpec();

    assertThat(member.options())
        .map(option -> option.longestName().substring(2))
        .filteredOn(key -> !List.of("config", "check", "help", "json").contains(key))
        .isNotEmpty()
        .allSatisfy(
            key -> {
              assertThat(HOME.resolve("etc/member.toml"))
                  .content()
                  .containsPattern("(?m)^#?" + key + " = ");
              assertThat(HOME.resolve("docs/configuration.md"))
                  .content()
                  .contains("\n| `" + key + "` |");
            });
  }

  private JsonNode readSettings(String content, String... options) throws IOException {
    return checkConfig(content, options).assertExitCode(0).parseJson();
  }

  private CommandResult checkConfig(String content, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("member.toml"), content);
    return CommandResult.execute(
        Stream.concat(
                Stream.of("member", "--check", "--json", "--config=" + file), Stream.of(options))
            .toList());
  }
}
