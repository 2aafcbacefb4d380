package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.core.assembly.StackMember;
import org.baton.core.member.join.StartMode;
import org.baton.core.memory.NodeRegion;
import org.baton.runtime.loader.JarModuleLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungDiskTest {
  /**
   * Like a file channel whose write hangs: an interrupt closes it, and that waits for the write.
   */
  private static final class HungChannel extends AbstractInterruptibleChannel {
    final CompletableFuture<Boolean> writeStarted = new CompletableFuture<>();
    final CompletableFuture<Boolean> writeReturned = new CompletableFuture<>();

    void blockInWrite() {
      begin();
      writeStarted.complete(true);
      writeReturned.join();
    }

    @Override
    protected void implCloseChannel() {
      writeReturned.join();
    }
  }

  @Test
  void memberLeavesWhileAWriteHangs(@TempDir Path directory) {
    var channel = new HungChannel();
    MemberConfig config =
        MemberConfig.builder("test", "127.0.0.1:0")
            .disableSecurity()
            .dataDirectory(directory)
            .build();
    try (Member member =
        RuntimeMember.start(
            config,
            NodeRegion.DEFAULT_LOG_BYTES,
            JarModuleLoader::new,
            (self, platform) -> {
              platform.getBackgroundExecutor().execute(channel::blockInWrite);
              return StackMember.start(self, config, _ -> {}, platform, StartMode.FOUND);
            })) {
      member.whenJoined().join();
      channel.writeStarted.join();

      assertThat(member.leave()).succeedsWithin(Duration.ofSeconds(30));
    } finally {
      channel.writeReturned.complete(true);
    }
  }
}
