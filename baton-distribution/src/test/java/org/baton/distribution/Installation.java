package org.baton.distribution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.baton.api.Baton;

/** The distribution archive, extracted to {@code directory}. Commands run in that directory. */
record Installation(Path directory) {
  private static final String NAME = "baton-" + Baton.getVersion();

  static Installation extractTo(Path directory) throws IOException, InterruptedException {
    Files.createDirectories(directory);
    runProcess(
        0,
        new ProcessBuilder("tar", "-xf", "target/" + NAME + ".tar.gz", "-C", directory.toString()));
    var installation = new Installation(directory);
    Files.createSymbolicLink(directory.resolve("baton"), installation.resolve("bin/baton"));
    return installation;
  }

  /** Returns the extracted file with the path {@code name} in the archive. */
  Path resolve(String name) {
    return directory.resolve(NAME).resolve(name);
  }

  /** The command runs through a symbolic link, and without the developer's Baton settings. */
  ProcessBuilder createCommand(String... arguments) {
    var builder = new ProcessBuilder(directory.resolve("baton").toString());
    builder.command().addAll(List.of(arguments));
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("BATON_"));
    environment.put("BATON_ALLOW_VOLATILE_DATA_DIRECTORY", "true");
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.put("BATON_CACHE_DIRECTORY", directory.resolve("cache").toString());
    environment.put("BATON_CLUSTER_DIRECTORY", directory.resolve("cluster").toString());
    return builder.directory(directory.toFile());
  }

  String runCommand(String... arguments) throws IOException, InterruptedException {
    return runProcess(0, createCommand(arguments));
  }

  /** Returns the standard output and the standard error of the process. */
  static String runProcess(int expectedExitCode, ProcessBuilder builder)
      throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor())
        .as("the exit code of %s, which printed: %s", builder.command(), output)
        .isEqualTo(expectedExitCode);
    return output;
  }
}
