package org.baton.core.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/**
 * How long a relay may stay silent before its fallback path is used. The timeout follows the usual
 * time from a slot to its decision. A fixed one would start every fallback on every slot of a group
 * that is merely slow, and that traffic would slow it further.
 */
final class RelayTimeout {
  private static final long MAX_LATENCY_NANOS = SECONDS.toNanos(1);

  /**
   * The estimate before the first sample is pessimistic, because a large group may be congested.
   */
  private static final long INITIAL_NANOS_PER_MEMBER = MICROSECONDS.toNanos(100);

  private final Clock clock;
  private long minNanos;
  private long latencyNanos;
  private long sampledIndex;
  private long sampleStartNanos;

  RelayTimeout(Clock clock) {
    this.clock = clock;
  }

  void configure(LogSettings settings, Roster roster) {
    minNanos = settings.minRelayTimeoutNanos();
    sampledIndex = 0;
    latencyNanos = roster.getMembers().size() * INITIAL_NANOS_PER_MEMBER;
  }

  long getNanos() {
    return minNanos + 2 * latencyNanos;
  }

  /** One slot at a time is measured. */
  void recordSlot(long slotIndex) {
    if (sampledIndex == 0) {
      sampledIndex = slotIndex;
      sampleStartNanos = clock.getNanos();
    }
  }

  /** A sample is limited to a few timeouts, so one stall does not delay the next fallback much. */
  void recordDecision(long slotIndex) {
    if (sampledIndex != 0 && slotIndex >= sampledIndex) {
      sampledIndex = 0;
      long sampleNanos = Math.min(clock.getNanos() - sampleStartNanos, 3 * getNanos());
      latencyNanos += (Math.min(sampleNanos, MAX_LATENCY_NANOS) - latencyNanos) / 4;
    }
  }
}
