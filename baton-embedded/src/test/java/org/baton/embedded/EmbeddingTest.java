package org.baton.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application in its own JVM, with the packaged jar. */
class EmbeddingTest {
  private static final String JAR = System.getProperty("baton.jar");
  private static final String CLASSES = "target/gateway";

  @TempDir private Path directory;

  @BeforeAll
  static void compileApplication() {
    int exitCode =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(
                System.out,
                System.err,
                "--module-path",
                joinPaths(JAR, "target/lib"),
                "-d",
                CLASSES,
                "src/test/gateway/module-info.java",
                "src/test/gateway/org/example/Gateway.java");
    assertThat(exitCode).isZero();
  }

  @Test
  void runsBesideNetty41() throws Exception {
    assertApplicationRuns(
        "--class-path",
        joinPaths("target/old-netty/*", CLASSES, JAR, "target/lib/*"),
        "org.example.Gateway");
  }

  @Test
  void runsOnTheModulePath() throws Exception {
    assertApplicationRuns(
        "--module-path",
        joinPaths(CLASSES, JAR, "target/lib"),
        "--module",
        "org.example/org.example.Gateway");
  }

  private void assertApplicationRuns(String... arguments) throws Exception {
    Path output = directory.resolve("output");
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + System.getProperty("baton.home") + "/bin/jvm.options");
    builder.command().addAll(List.of(arguments));
    builder.command().add(directory.toString());
    Process process = builder.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    process.waitFor(Duration.ofMinutes(5));
    int exitCode = process.destroyForcibly().waitFor();

    assertThat(Files.readString(output))
        .contains("Accepted", "state=COMPLETED", "# TYPE baton_", "Epoll true", "OpenSsl true")
        // The log queue's thread takes the name of the caller's, with a suffix.
        .containsPattern("\\[main/log] WARN .*a line of Netty");
    assertThat(exitCode).isZero();
  }

  private static String joinPaths(String... paths) {
    return String.join(File.pathSeparator, paths);
  }
}
