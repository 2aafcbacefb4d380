package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class MemberCommandTest {
  private static final String BIND = "--bind=127.0.0.1:0";
  private static final String MEMORY_ONLY = "--memory-only";
  private static final String NO_SECURITY = "--disable-security";

  @TempDir private Path temporaryDirectory;

  @Test
  void runsWithoutSecurityAndExitsWithZeroOnSigterm() throws Exception {
    Process founder = startFounder("--module=swim", "--json");
    try {
      String address =
          JsonMapper.shared().readTree(founder.inputReader().readLine()).get("address").asString();

      assertThat(run(0, "status", "--address=" + address, "--group=orders").output())
          .containsPattern("failure detector +swim");
      run(0, "swap", "heartbeat", "--address=" + address, "--group=orders");
      assertThat(
              run(1, "member", BIND, MEMORY_ONLY, "--seed=" + address, "--group=quotes").errors())
          .contains("quotes");

      founder.destroy();
      assertThat(founder.waitFor()).isZero();
    } finally {
      founder.destroyForcibly();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--check", "--found"})
  void refusesADataDirectoryOnTmpfs(String option) throws Exception {
    Path directory = Path.of("/dev/shm/baton-test-" + UUID.randomUUID());
    ProcessBuilder builder =
        CommandProcess.createJvm(
            BatonCommand.class.getName(),
            "member",
            BIND,
            NO_SECURITY,
            "--group=orders",
            "--data-directory=" + directory,
            option);
    builder.environment().remove("BATON_ALLOW_VOLATILE_DATA_DIRECTORY");

    CommandResult result = CommandProcess.runToExit(builder);

    assertThat(result.exitCode()).isPositive();
    assertThat(result.errors()).contains("is on tmpfs", "allow-volatile-data-directory");
    assertThat(directory).doesNotExist();
    builder.command().removeLast();
    builder.command().addAll(List.of("--check", "--allow-volatile-data-directory"));
    CommandProcess.runToExit(builder).assertExitCode(0);
  }

  @Test
  void isLiveDuringTheWarmUpWhichSigtermEndsCleanly() throws Exception {
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Process founder = startFounder("--warm-up", "--http-bind=" + port);
    try {
      while (!hasWarmUpDirectory()) {
        assertThat(founder.waitFor(Duration.ofMillis(10))).as("has exited").isFalse();
      }
      var probe =
          (HttpURLConnection)
              URI.create("http://127.0.0.1:" + port + "/livez").toURL().openConnection();
      assertThat(probe.getResponseCode()).isEqualTo(200);

      founder.destroy();

      assertThat(founder.waitFor()).isZero();
      assertThat(hasWarmUpDirectory()).isFalse();
    } finally {
      founder.destroyForcibly();
    }
  }

  @Test
  void foundsOnlyAfterTheAuthorizationAndRefusesSendsWhileAlone() throws Exception {
    String directory = temporaryDirectory.resolve("data").toString();
    String[] arguments = {
      "member", BIND, "--group=orders", "--found", "--data-directory=" + directory
    };
    assertThat(run(1, arguments).errors()).contains("baton authorize-founding " + directory);

    CommandResult.execute(List.of("authorize-founding", directory)).assertExitCode(0);
    ProcessBuilder builder = CommandProcess.createJvm(BatonCommand.class.getName());
    builder.command().addAll(List.of(arguments));
    builder.command().addAll(List.of(NO_SECURITY, "--json"));
    Process founder = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try {
      String address =
          JsonMapper.shared().readTree(founder.inputReader().readLine()).get("address").asString();
      assertThat(run(1, "send", "text", "--address=" + address, "--group=orders").output())
          .contains("needs two disks");
    } finally {
      founder.destroyForcibly().waitFor();
    }
  }

  @Test
  void namesTheCauseOfBadOptions() {
    assertThat(run(2, "member", BIND, "--found").errors()).contains("--data-directory");
    assertThat(run(2, "member", BIND, MEMORY_ONLY, "--group=orders").errors())
        .contains("--found and --seed");
    assertThat(run(2, "member", BIND, MEMORY_ONLY, "--found").errors())
        .contains("--group or BATON_GROUP");
    assertThat(run(2, "member", BIND, MEMORY_ONLY, "--found", "--rate=-1").errors())
        .contains("--rate -1.0");
    assertThat(run(2, "member", BIND, MEMORY_ONLY, "--found", "--rate=1", "--socket=s").errors())
        .contains("--rate conflicts with --socket");
    String founder = "member --found --group=orders " + BIND + " " + MEMORY_ONLY;
    assertThat(run(2, (founder + " --socket-users=0").split(" ")).errors())
        .contains("--socket-users needs --socket");
    assertThat(run(2, (founder + " --socket=s --socket-users=no-such-user").split(" ")).errors())
        .contains("unknown user 'no-such-user'");
    assertThat(
            CommandResult.execute(List.of("member", BIND, MEMORY_ONLY, "--found", "--group=orders"))
                .errors())
        .contains("--credentials", NO_SECURITY);
  }

  private Process startFounder(String... options) throws IOException {
    return CommandProcess.createFounder(temporaryDirectory, options)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private boolean hasWarmUpDirectory() throws IOException {
    try (var paths = Files.newDirectoryStream(temporaryDirectory, "baton-warm-up*")) {
      return paths.iterator().hasNext();
    }
  }

  private static CommandResult run(int expectedExitCode, String... arguments) {
    return CommandResult.execute(
            Stream.concat(Stream.of(arguments), Stream.of(NO_SECURITY)).toList())
        .assertExitCode(expectedExitCode);
  }
}
