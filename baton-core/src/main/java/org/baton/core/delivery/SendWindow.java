package org.baton.core.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.baton.core.block.SealedRun;

/**
 * Limits a sender's unordered bytes to what the group ordered for it in the last 400 ms, plus a
 * floor. The floors of all senders add up to another 200 ms of the group's traffic. Its backlog
 * therefore stays near 600 ms at any capacity. See journal/backlog-control.md.
 */
final class SendWindow {
  private static final double HORIZON_NANOS = MILLISECONDS.toNanos(400);
  private static final long TARGET_LATENCY_NANOS = MILLISECONDS.toNanos(600);
  private static final int MIN_GROUP_FLOOR_BYTES = 1 << 20;
  private static final int MAX_GROUP_FLOOR_BYTES = 24 << 20;
  private static final int MIN_FLOOR_BYTES = 4 << 10;
  private static final int MAX_FLOOR_BYTES = 2 << 20;

  /** Approximates the bytes that were added within the horizon. */
  private static final class RecentBytes {
    private double byteCount;
    private long updateNanos;

    /** The added bytes decay too, because they are the progress of the whole interval. */
    void add(long addedCount, long nowNanos) {
      byteCount += (double) addedCount;
      byteCount = get(nowNanos);
      updateNanos = nowNanos;
    }

    double get(long nowNanos) {
      return byteCount * HORIZON_NANOS / (HORIZON_NANOS + (nowNanos - updateNanos));
    }
  }

  private final RecentBytes ownBytes = new RecentBytes();
  private final RecentBytes groupBytes = new RecentBytes();
  private int memberCount = 1;
  private long inFlightBytes;

  void setMemberCount(int newMemberCount) {
    memberCount = newMemberCount;
  }

  long getAvailableBytes(long nowNanos) {
    return getWindowBytes(nowNanos) - inFlightBytes;
  }

  /** A run may have a quarter of the window, so that a full window does not cause tiny runs. */
  int getMaxRunBytes(long nowNanos) {
    long byteCount = Math.max(getAvailableBytes(nowNanos), getWindowBytes(nowNanos) / 4);
    return (int) Math.min(byteCount, SealedRun.MAX_BYTES);
  }

  void recordSent(int byteCount) {
    inFlightBytes += byteCount;
  }

  /** Takes the runs that were ordered together. Late ones count for less, which drains queues. */
  void recordOrdered(long byteCount, long latencyNanos, long nowNanos) {
    inFlightBytes -= byteCount;
    ownBytes.add(
        byteCount * TARGET_LATENCY_NANOS / Math.max(latencyNanos, TARGET_LATENCY_NANOS), nowNanos);
  }

  void recordOrderedByGroup(long byteCount, long nowNanos) {
    groupBytes.add(byteCount, nowNanos);
  }

  private long getWindowBytes(long nowNanos) {
    int groupFloorBytes =
        Math.clamp(
            (long) groupBytes.get(nowNanos) / 2, MIN_GROUP_FLOOR_BYTES, MAX_GROUP_FLOOR_BYTES);
    return Math.clamp(groupFloorBytes / memberCount, MIN_FLOOR_BYTES, MAX_FLOOR_BYTES)
        + (long) ownBytes.get(nowNanos);
  }
}
