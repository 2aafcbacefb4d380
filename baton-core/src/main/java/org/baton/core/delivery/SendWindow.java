package org.baton.core.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits a sender's unordered bytes to what the group ordered for it in the last 400 ms, plus a
 * floor. The backlog of the whole group therefore stays near 400 ms at any capacity, and a view
 * change never queues behind more than that.
 */
final class SendWindow {
  private static final double HORIZON_NANOS = MILLISECONDS.toNanos(400);
  private static final int GROUP_FLOOR_BYTES = 24 << 20;
  private static final int MIN_FLOOR_BYTES = 32 << 10;
  private static final int MAX_FLOOR_BYTES = 2 << 20;

  private long floorBytes = MAX_FLOOR_BYTES;
  private long inFlightBytes;
  private double recentBytes;
  private long recentBytesNanos;

  void setMemberCount(int memberCount) {
    floorBytes = Math.clamp(GROUP_FLOOR_BYTES / memberCount, MIN_FLOOR_BYTES, MAX_FLOOR_BYTES);
  }

  long getAvailableBytes(long nowNanos) {
    return floorBytes + (long) getRecentBytes(nowNanos) - inFlightBytes;
  }

  void recordSent(int byteCount) {
    inFlightBytes += byteCount;
  }

  void recordAccepted(int byteCount, long nowNanos) {
    inFlightBytes -= byteCount;
    recentBytes = getRecentBytes(nowNanos) + byteCount;
    recentBytesNanos = nowNanos;
  }

  private double getRecentBytes(long nowNanos) {
    return recentBytes * HORIZON_NANOS / (HORIZON_NANOS + (nowNanos - recentBytesNanos));
  }
}
