package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.baton.core.block.SealedRun;
import org.junit.jupiter.api.Test;

final class RunBufferTest {
  private final RunBuffer buffer = new RunBuffer(1, 0);
  private long nowNanos;

  @Test
  void repeatedBurstsReuseTheirChunks() {
    sendBursts(20, 10);

    assertThat(buffer.getAllocatedChunkCount()).isEqualTo(10);
  }

  @Test
  void dropsTheChunksOfAnEarlierBurst() {
    sendBursts(1, 10);
    sendBursts(10, 1);
    sendBursts(1, 10);

    assertThat(buffer.getAllocatedChunkCount())
        .as("two chunks remain from the first burst")
        .isEqualTo(18);
  }

  private void sendBursts(int burstCount, int chunksPerBurst) {
    for (int burstIndex = 0; burstIndex < burstCount; burstIndex++) {
      for (int chunkIndex = 0; chunkIndex < chunksPerBurst; chunkIndex++) {
        buffer.appendMessage(
            null, ByteBuffer.allocate(SealedRun.MAX_BYTES - SealedRun.LENGTH_BYTES));
        assertThat(buffer.pollRun(SealedRun.MAX_BYTES)).isNotNull();
      }
      buffer.releaseRuns(Long.MAX_VALUE);
      nowNanos += MILLISECONDS.toNanos(100);
      buffer.trimFreeChunks(nowNanos);
    }
  }
}
