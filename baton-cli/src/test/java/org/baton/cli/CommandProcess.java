package org.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.baton.api.Baton;

/** Runs the baton command in its own JVM. */
final class CommandProcess {
  private CommandProcess() {}

  /** Returns the command of a founder of the group "orders", without a disk or security. */
  static ProcessBuilder createFounder(Path temporaryDirectory, String... options) {
    Path foundingDirectory = createFoundingDirectory();
    ProcessBuilder builder =
        createJvm(
            "-Djava.io.tmpdir=" + temporaryDirectory,
            BatonCommand.class.getName(),
            "member",
            "--found",
            "--founding-directory=" + foundingDirectory,
            "--bind=127.0.0.1:0",
            "--memory-only",
            "--disable-security");
    builder.command().addAll(List.of(options));
    builder.environment().put("BATON_GROUP", "orders");
    return builder;
  }

  /** Uses the build directory, because some tests pass an unusable temporary directory. */
  private static Path createFoundingDirectory() {
    Path directory = Path.of("target", "founding", UUID.randomUUID().toString()).toAbsolutePath();
    Baton.authorizeFounding(directory);
    return directory;
  }

  /** Returns a {@code java} command with this JVM's class path. */
  static ProcessBuilder createJvm(String... arguments) {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + System.getProperty("baton.home") + "/bin/jvm.options");
    builder.command().addAll(List.of(arguments));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  /** Kills a process that still runs after 100 s. Its output must fit a pipe. */
  static CommandResult runToExit(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.start();
    if (!process.waitFor(Duration.ofSeconds(100))) {
      process.toHandle().destroyForcibly();
    }
    return new CommandResult(
        process.waitFor(),
        new String(process.getInputStream().readAllBytes(), UTF_8),
        new String(process.getErrorStream().readAllBytes(), UTF_8));
  }
}
