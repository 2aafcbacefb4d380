package org.baton.core.member.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.baton.core.timing.TimingConfig;

/**
 * Limits the chunks that each of the downloads from one source has in flight.
 *
 * <p>More chunks than the path holds wait in the queue of a link, and delay the live traffic there.
 * An adaptive window therefore shrinks while even the fastest chunk of a period is late. A thread
 * that waits for a core delays only some chunks, so the window grows to cover those waits.
 */
public final class ChunkWindow {
  private static final long PERIOD_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  /** The requests in this time after a period still find the queue of the previous window. */
  private static final long SETTLING_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos();

  private static final int MIN_SAMPLE_COUNT = 8;

  /** The tolerated delay in queues. On a longer path it is half of the round trip. */
  private static final long MIN_TARGET_NANOS = MILLISECONDS.toNanos(5);

  private final boolean isAdaptive;
  private int chunkCount;
  private long baseLatencyNanos = Long.MAX_VALUE;
  private long periodLatencyNanos = Long.MAX_VALUE;
  private long periodStartNanos = Long.MIN_VALUE;
  private int sampleCount;

  private ChunkWindow(int chunkCount, boolean isAdaptive) {
    this.chunkCount = chunkCount;
    this.isAdaptive = isAdaptive;
  }

  /** It starts with one chunk, which measures the empty path. */
  public static ChunkWindow createAdaptive() {
    return new ChunkWindow(1, true);
  }

  /** Returns a window for another source, which starts with this one's size. */
  public ChunkWindow copySize() {
    return new ChunkWindow(chunkCount, isAdaptive);
  }

  static ChunkWindow createFixed(int chunkCount) {
    return new ChunkWindow(chunkCount, false);
  }

  int getChunkCount() {
    return chunkCount;
  }

  /** Takes each chunk of the full size. */
  void recordChunk(long requestNanos, long nowNanos) {
    if (!isAdaptive || requestNanos < periodStartNanos) {
      return;
    }
    periodStartNanos = periodStartNanos == Long.MIN_VALUE ? requestNanos : periodStartNanos;
    periodLatencyNanos = Math.min(periodLatencyNanos, nowNanos - requestNanos);
    baseLatencyNanos = Math.min(baseLatencyNanos, periodLatencyNanos);
    if (++sampleCount >= Math.min(2 * chunkCount, MIN_SAMPLE_COUNT)
        && nowNanos - periodStartNanos >= PERIOD_NANOS) {
      long queueNanos = periodLatencyNanos - baseLatencyNanos;
      long targetNanos = Math.max(baseLatencyNanos / 2, MIN_TARGET_NANOS);
      if (queueNanos > targetNanos) {
        chunkCount = Math.max(chunkCount / 2, 1);
      } else if (queueNanos < targetNanos / 2) {
        chunkCount = Math.min(2 * chunkCount, Download.MAX_WINDOW_CHUNKS);
      }
      periodStartNanos = nowNanos + SETTLING_NANOS;
      periodLatencyNanos = Long.MAX_VALUE;
      sampleCount = 0;
    }
  }
}
