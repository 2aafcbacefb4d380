package org.baton.simulator.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.baton.core.platform.Network;
import org.baton.simulator.platform.Frame;

/**
 * Recognizes control frames of a kind that nobody has sent lately. That finds each step of a
 * recovery or a join without knowing any protocol's messages.
 */
final class RareFrameFilter {
  /**
   * The envelope, which names the listener, and the first byte of the message, which is its tag.
   */
  private static final int KIND_BYTES = 15;

  /** Longer than the period of any routine frame. */
  private static final long RARE_AFTER_NANOS = MILLISECONDS.toNanos(150);

  private final long[] lastSentNanos = new long[1024];

  boolean recordAndTest(Frame frame, long nowNanos) {
    if (frame.priority() != Network.Priority.CONTROL) {
      return false;
    }
    int kind = 0;
    for (int index = 0; index < Math.min(KIND_BYTES, frame.header().length); index++) {
      kind = 31 * kind + frame.header()[index];
    }
    int bucket = (kind * 0x9E3779B9) >>> 22;
    boolean isRare = nowNanos - lastSentNanos[bucket] > RARE_AFTER_NANOS;
    lastSentNanos[bucket] = nowNanos;
    return isRare;
  }
}
