package org.baton.core.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/**
 * How far a node may be behind the majority. The timeout follows the usual time from a slot to its
 * decision, because the nodes of a loaded or distant group differ by more.
 */
final class RelayTimeout {
  private static final long MAX_LATENCY_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();

  /**
   * The estimate before the first sample is pessimistic, because a large group may be congested.
   */
  private static final long INITIAL_NANOS_PER_MEMBER = MICROSECONDS.toNanos(100);

  private final Clock clock;
  private final long timerSlackNanos;
  private long minNanos;
  private long latencyNanos;
  private long sampledIndex;
  private long sampleStartNanos;

  /** A timer of a node may expire one {@code batchInterval} late. */
  RelayTimeout(Clock clock, Duration batchInterval) {
    this.timerSlackNanos = batchInterval.toNanos();
    this.clock = clock;
  }

  void configure(LogSettings settings, Roster roster) {
    if (minNanos == 0) {
      latencyNanos = roster.getMembers().size() * INITIAL_NANOS_PER_MEMBER;
    }
    minNanos = settings.minRelayTimeoutNanos() + timerSlackNanos;
  }

  /** Returns the interval of reports and checks. */
  long getResolutionNanos() {
    return minNanos / 4;
  }

  /** Forgets a slot of an earlier round. */
  void discardSample() {
    sampledIndex = 0;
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

  /** A sample is limited to a few timeouts, so one stall does not delay the next check much. */
  void recordDecision(long slotIndex) {
    if (sampledIndex != 0 && slotIndex >= sampledIndex) {
      sampledIndex = 0;
      long sampleNanos = Math.min(clock.getNanos() - sampleStartNanos, 3 * getNanos());
      latencyNanos += (Math.min(sampleNanos, MAX_LATENCY_NANOS) - latencyNanos) / 4;
    }
  }
}
