package org.baton.cli;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.baton.api.Baton;
import org.baton.api.MemberConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpMemoryTest {
  /** Exits with 0 at the first delivery. */
  static final class Gateway {
    private Gateway() {}

    static void main() throws Exception {
      MemberConfig config =
          MemberConfig.builder("orders", "127.0.0.1:0")
              .memoryOnly()
              .disableSecurity()
              .disableSharedMemory()
              .sendBufferBytes(4 << 20)
              .build();
      Baton.warmUp(config, () -> _ -> Runtime.getRuntime().halt(0), () -> ByteBuffer.allocate(100));
    }
  }

  @Test
  void warmUpStartsInTheDirectMemoryThatTheMemberNeeds(@TempDir Path directory) throws Exception {
    CommandProcess.runToExit(
            CommandProcess.createJvm(
                "-XX:MaxDirectMemorySize=80m",
                "-Djava.io.tmpdir=" + directory,
                Gateway.class.getName()))
        .assertExitCode(0);
  }
}
