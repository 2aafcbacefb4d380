package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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

  @Test
  void outOfMemoryErrorInTakeSnapshotDoesNotEndTheProcess(@TempDir Path directory)
      throws Exception {
    String home = System.getProperty("baton.home");
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + home + "/bin/jvm.options",
            "@" + home + "/bin/member.options",
            OversizedFirstSnapshot.class.getName(),
            directory.toString());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));

    CommandResult result = CommandProcess.runToExit(builder);

    assertThat(result.assertExitCode(0).errors()).contains("OutOfMemoryError");
  }
}
