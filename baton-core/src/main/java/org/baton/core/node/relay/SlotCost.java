package org.baton.core.node.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Measures for how long a slot occupies the proposer's protocol thread, which is the busiest one,
 * or the cores that its followers share. Both are elapsed times, so they include waits for a core.
 * The first also includes half of the CPU time of its followers, who run in parallel.
 */
final class SlotCost {
  /** A slot, a vote and a decision each take a system call. */
  private static final long MIN_NANOS_PER_CHILD = MICROSECONDS.toNanos(37);

  /** Longer intervals would approach the timeouts of the log. */
  static final long MAX_NANOS = MILLISECONDS.toNanos(22);

  /** An estimate moves towards each sample by this fraction of itself, and so tracks the median. */
  private static final int STEP_DIVISOR = 16;

  private long minNanos = MIN_NANOS_PER_CHILD;
  private long threadNanos;
  private long wakeUpNanos;
  private long slotThreadNanos;
  private boolean isSlotTurn;

  long getNanos() {
    return Math.max(minNanos, Math.max(threadNanos, wakeUpNanos));
  }

  void setChildCount(int childCount) {
    minNanos = Math.min(Math.max(childCount, 1) * MIN_NANOS_PER_CHILD, MAX_NANOS);
  }

  /** Only such turns count, because a longer interval would not reduce the work of the others. */
  void markSlotTurn() {
    isSlotTurn = true;
  }

  void recordTurn(long elapsedNanos) {
    slotThreadNanos += isSlotTurn ? elapsedNanos : 0;
    isSlotTurn = false;
  }

  /**
   * The slot costs all followers {@code followerCpuNanos}. The median one waits {@code
   * wakeUpDelayNanos}, for half of the work of those that share its core.
   */
  void recordProposal(long followerCpuNanos, long wakeUpDelayNanos) {
    wakeUpNanos = updateEstimate(wakeUpNanos, 2 * wakeUpDelayNanos);
    threadNanos = updateEstimate(threadNanos, slotThreadNanos + followerCpuNanos / 2);
    slotThreadNanos = 0;
    markSlotTurn();
  }

  private long updateEstimate(long estimateNanos, long sampleNanos) {
    long stepNanos = Math.max(estimateNanos, minNanos) / STEP_DIVISOR;
    long nextNanos = Math.clamp(sampleNanos, estimateNanos - stepNanos, estimateNanos + stepNanos);
    return Math.min(nextNanos, MAX_NANOS);
  }
}
