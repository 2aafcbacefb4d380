package org.baton.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A {@code baton member} process that outlives the command that started it.
 *
 * @param token a random value on its command line, which tells it from a later process with the
 *     same {@code pid}. A start time cannot: on Linux it shifts when the clock is set.
 */
record MemberProcess(String name, long pid, String token) {
  private static final String MAIN_CLASS = "org.baton.cli.BatonCommand";
  private static final String TOKEN_OPTION = "-Dbaton.process.token=";

  static MemberProcess start(
      String name, List<String> jvmOptions, List<String> options, ClusterDirectory directory)
      throws IOException {
    String token = UUID.randomUUID().toString();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // First, because the operating system may report only the start of a long command line.
    command.add(TOKEN_OPTION + token);
    command.addAll(jvmOptions);
    String classPath = System.getProperty("java.class.path");
    command.addAll(List.of("-cp", System.getProperty("baton.member.class.path", classPath)));
    command.addAll(List.of(MAIN_CLASS, "member", "--json", "--name", name));
    command.addAll(options);
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(directory.getOutputFile(name).toFile())
            .redirectError(directory.getLogFile(name).toFile())
            .start();
    process.getOutputStream().close();
    return new MemberProcess(name, process.pid(), token);
  }

  /** Returns empty if the process has ended. */
  Optional<ProcessHandle> findHandle() {
    return ProcessHandle.of(pid)
        .filter(
            process ->
                process.info().commandLine().orElse("").contains(TOKEN_OPTION + token + " "));
  }
}
