package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import org.baton.api.Application;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.Snapshot;
import org.baton.runtime.BatonRuntime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application that embeds a member, in a JVM with the documented options. */
class MemberOptionsTest {
  static final class OversizedFirstSnapshot implements Application {
    private int snapshotBytes = Integer.MAX_VALUE;

    public static void main(String[] arguments) {
      MemberConfig config =
          MemberConfig.builder("orders", "127.0.0.1:0")
              .dataDirectory(Path.of(arguments[0]))
              .disableSecurity()
              .build();
      try (Member member = BatonRuntime.foundTemporaryGroup(config, new OversizedFirstSnapshot())) {
        member.whenJoined().join();
      }
    }

    @Override
    public void onMessage(Message message) {}

    @Override
    public Snapshot takeSnapshot() {
      int byteCount = snapshotBytes;
      snapshotBytes = 1;
      byte[] state = new byte[byteCount];
      return output -> output.write(state);
    }
  }

  private static CommandResult runJava(String... arguments) throws Exception {
    String home = System.getProperty("baton.home");
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + home + "/bin/jvm.options",
            "@" + home + "/bin/member.options");
    Collections.addAll(builder.command(), arguments);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return CommandProcess.runToExit(builder).assertExitCode(0);
  }

  @Test
  void outOfMemoryErrorInTakeSnapshotDoesNotEndTheProcess(@TempDir Path directory)
      throws Exception {
    CommandResult result = runJava(OversizedFirstSnapshot.class.getName(), directory.toString());

    assertThat(result.errors()).contains("OutOfMemoryError");
  }

  /** With {@code -Xcomp}, this command compiles as much code as a delegate, and has no timeout. */
  @Test
  void compiledCodeOfADelegatesSizeCausesNoFullCollection(@TempDir Path directory)
      throws Exception {
    CommandResult result =
        runJava(
            "-XX:TieredStopAtLevel=1",
            "-Xcomp",
            "-Xlog:gc",
            "-XX:+PrintCodeCache",
            BatonCommand.class.getName(),
            "credentials",
            "create",
            directory.resolve("credentials").toString(),
            "--group=orders");

    assertThat(result.output())
        .contains("Using Serial")
        .doesNotContain("Pause Full")
        .as("at least 8,000 KiB of code, which exceeds the default threshold")
        .containsPattern("max_used=([89]|\\d{2,})\\d{3}Kb");
  }
}
