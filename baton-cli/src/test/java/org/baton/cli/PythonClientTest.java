package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs the tests in {@code clients/python} and {@code clients/c} against daemons from this build.
 */
class PythonClientTest {
  private static final Path HOME = Path.of(System.getProperty("baton.home"));

  /** Only ends a hang. The tests have their own timeout for each step. */
  private static final Duration TIMEOUT = Duration.ofMinutes(20);

  static List<Path> listTestFiles() throws IOException {
    try (Stream<Path> files = Files.walk(HOME.resolve("clients"), 2)) {
      return files
          .filter(it -> it.getFileName().toString().matches("test_.*\\.py"))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listTestFiles")
  void pythonTestsPass(Path testFile, @TempDir Path directory) throws Exception {
    Path log = directory.resolve("output.log");
    List<String> batonCommand =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + HOME.resolve("bin/jvm.options"),
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "--class-path=" + System.getProperty("java.class.path"),
            BatonCommand.class.getName());
    ProcessBuilder builder =
        new ProcessBuilder("python3", "-B", "-m", "unittest", testFile.getFileName().toString())
            .directory(testFile.getParent().toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("BATON_COMMAND", new JsonMapper().writeValueAsString(batonCommand));

    Process python = builder.start();
    try {
      boolean hasExited = python.waitFor(TIMEOUT);
      String output = Files.readString(log);
      assertThat(hasExited).as("unittest exits within %s:%n%s", TIMEOUT, output).isTrue();
      assertThat(python.exitValue()).as("exit code of unittest:%n%s", output).isZero();
      assertThat(output).doesNotContain("Ran 0 tests");
    } finally {
      python.descendants().forEach(ProcessHandle::destroyForcibly);
      python.destroyForcibly();
    }
  }
}
