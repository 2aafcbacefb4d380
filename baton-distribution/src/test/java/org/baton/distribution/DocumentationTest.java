package org.baton.distribution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.InstanceOfAssertFactories.PATH;

import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.baton.cli.BatonCommand;
import org.baton.cli.config.ConfigFile;
import org.baton.scenario.format.ScenarioReader;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Model.CommandSpec;

/** Checks the samples and the links of every Markdown file. The journal's samples are history. */
class DocumentationTest {
  private static final Path HOME = Path.of(System.getProperty("baton.home"));

  /** Captures the arguments of a baton command, up to a comment or a shell operator. */
  private static final Pattern COMMAND =
      Pattern.compile(
          "(?m)(?:^|[|&;(])[ \\t]*(?:\\w+=\\S* )*(?:\\S*bin/)?baton\"? ([^\\n#|&;<>)]*)");

  private static final Pattern WORD = Pattern.compile("(?:'[^']*'|\"[^\"]*\"|\\S)+");

  private static final Pattern VERSION_ROW =
      Pattern.compile("\\| (?<version>\\d+) \\| `(?<type>\\w+)\\.(?<constant>\\w+)`");

  private static final List<MarkdownPage> pages = new ArrayList<>();

  @BeforeAll
  static void readPages() throws IOException {
    for (Path file : listSourceFiles(".md")) {
      pages.add(MarkdownPage.read(file));
    }
  }

  @Test
  void commandLinesParse() {
    assertThat(
            listSamples("sh")
                .flatMap(sample -> COMMAND.matcher(sample.replace("\\\n", "")).results())
                .map(command -> command.group(1)))
        .isNotEmpty()
        .allSatisfy(
            line ->
                assertThatNoException()
                    .isThrownBy(
                        () -> BatonCommand.createCommandLine().parseArgs(splitWords(line))));
  }

  @Test
  void configSamplesHaveValidKeysAndValues(@TempDir Path directory) {
    CommandSpec member =
        BatonCommand.createCommandLine().parseArgs("member").subcommand().commandSpec();

    assertThat(listSamples("toml"))
        .isNotEmpty()
        .allSatisfy(
            sample -> {
              Path file = Files.writeString(directory.resolve("sample.toml"), sample);
              assertThatNoException().isThrownBy(() -> ConfigFile.applyTo(member, file, List.of()));
            });
  }

  @Test
  void scenarioEventSamplesParse() throws IOException {
    String scenario =
        """
        {"members": 5, "duration_s": 60, "rate": [{"at_s": 0, "messages_per_s": 1}], "events": [EVENTS]}
        """;

    assertThat(MarkdownPage.read(HOME.resolve("docs/scenarios.md")).listSamples("json"))
        .map(events -> scenario.replace("EVENTS", events))
        .isNotEmpty()
        .allSatisfy(
            sample ->
                assertThatNoException()
                    .isThrownBy(() -> ScenarioReader.parse("sample", sample.getBytes(UTF_8))));
  }

  @Test
  void javaSamplesAreExcerptsOfCompiledSources() throws IOException {
    var sources = new StringBuilder();
    for (Path file : listSourceFiles(".java")) {
      sources.append(removeWhitespace(Files.readString(file)));
    }
    // The tests of the command compile and run these files: see ExampleJar.copyManual.
    Pattern.compile("^`src/main/[^`]+`:\n\n```java\n(.*?)^```", Pattern.MULTILINE | Pattern.DOTALL)
        .matcher(Files.readString(HOME.resolve("docs/writing-a-module.md")))
        .results()
        .forEach(listing -> sources.append(removeWhitespace(listing.group(1))));

    assertThat(listSamples("java"))
        .isNotEmpty()
        .filteredOn(sample -> sources.indexOf(removeWhitespace(sample)) < 0)
        .as("samples that are in no .java file")
        .isEmpty();
  }

  @Test
  void relativeLinksResolve() throws IOException {
    List<URI> anchors = pages.stream().flatMap(MarkdownPage::listAnchors).toList();

    assertThat(pages.stream().flatMap(MarkdownPage::listRelativeLinks))
        .isNotEmpty()
        .filteredOn(
            link ->
                !(link.getFragment() == null
                    ? Files.exists(Path.of(link))
                    : anchors.contains(link)))
        .as("links to a missing file or heading")
        .isEmpty();
  }

  @Test
  void formatVersionsEqualTheirConstants() throws IOException {
    List<Path> sources = listSourceFiles(".java");

    assertThat(VERSION_ROW.matcher(Files.readString(HOME.resolve("docs/formats.md"))).results())
        .isNotEmpty()
        .allSatisfy(
            row ->
                assertThat(sources)
                    .filteredOn(file -> file.endsWith(row.group("type") + ".java"))
                    .singleElement(PATH)
                    .content()
                    .contains(" " + row.group("constant") + " = " + row.group("version") + ";"));
  }

  private static Stream<String> listSamples(String language) {
    return pages.stream()
        .filter(page -> !page.file().startsWith(HOME.resolve("journal")))
        .flatMap(page -> page.listSamples(language));
  }

  private static List<Path> listSourceFiles(String extension) throws IOException {
    List<Path> files = new ArrayList<>();
    collectSourceFiles(HOME, extension, files);
    return files;
  }

  /** Does not enter generated directories, in which concurrent tests delete files. */
  private static void collectSourceFiles(Path directory, String extension, List<Path> files)
      throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        String name = entry.getFileName().toString();
        if (name.endsWith(extension)) {
          files.add(entry);
        } else if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)
            && !name.matches("target|node_modules|\\.git")) {
          collectSourceFiles(entry, extension, files);
        }
      }
    }
  }

  private static String[] splitWords(String line) {
    return WORD.matcher(line)
        .results()
        .map(MatchResult::group)
        .map(word -> word.replaceAll("['\"]", ""))
        .toArray(String[]::new);
  }

  private static String removeWhitespace(String text) {
    return text.replaceAll("\\s+", "");
  }
}
