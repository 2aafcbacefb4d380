package org.baton.core.member.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** An endless download crosses a link with one queue for 10 s. */
final class ChunkWindowTest {
  private static final long DURATION_NANOS = SECONDS.toNanos(10);

  private record Chunk(long requestNanos, long arrivalNanos) {}

  private record Result(double linkUtilization, double meanQueueMillis) {}

  @Test
  void adaptiveWindowFillsTheLinkWithAShortQueue() {
    Result adaptive = runDownload(ChunkWindow.createAdaptive(), 2, 6, 0);
    Result fixed = runDownload(FileTransfer.Priority.FOREGROUND.createWindow(), 2, 6, 0);

    assertThat(adaptive.linkUtilization()).isGreaterThan(0.9);
    assertThat(adaptive.meanQueueMillis()).isLessThan(fixed.meanQueueMillis() / 3);
  }

  @Test
  void longRoundTripOpensTheWindow() {
    ChunkWindow window = ChunkWindow.createAdaptive();

    runDownload(window, 150, 2, 0);

    assertThat(window.getChunkCount()).isEqualTo(Download.MAX_WINDOW_CHUNKS);
  }

  @Test
  void pausesOfTheReceiverDoNotShrinkTheWindow() {
    Result adaptive = runDownload(ChunkWindow.createAdaptive(), 2, 2, 30);
    Result fixed = runDownload(FileTransfer.Priority.FOREGROUND.createWindow(), 2, 2, 30);

    assertThat(adaptive.linkUtilization()).isGreaterThan(0.9 * fixed.linkUtilization());
  }

  /** The receiver pauses for the first {@code pauseMillis} of every 50 ms. */
  private static Result runDownload(
      ChunkWindow window, long roundTripMillis, long chunkMillis, long pauseMillis) {
    long cycleNanos = MILLISECONDS.toNanos(50);
    var chunks = new ArrayDeque<Chunk>();
    long idleNanos = 0;
    long queueNanos = 0;
    long chunkCount = 0;
    for (long nowNanos = 0; nowNanos < DURATION_NANOS; ) {
      for (; chunks.size() < window.getChunkCount(); chunkCount++) {
        queueNanos += Math.max(idleNanos - nowNanos, 0);
        idleNanos = Math.max(idleNanos, nowNanos) + MILLISECONDS.toNanos(chunkMillis);
        chunks.add(new Chunk(nowNanos, idleNanos + MILLISECONDS.toNanos(roundTripMillis)));
      }
      Chunk chunk = chunks.remove();
      nowNanos = Math.max(nowNanos, chunk.arrivalNanos());
      nowNanos += Math.max(MILLISECONDS.toNanos(pauseMillis) - nowNanos % cycleNanos, 0);
      window.recordChunk(chunk.requestNanos(), nowNanos);
    }
    return new Result(
        (double) MILLISECONDS.toNanos(chunkCount * chunkMillis) / DURATION_NANOS,
        queueNanos / 1e6 / chunkCount);
  }
}
