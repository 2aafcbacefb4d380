package org.baton.core.node.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import org.baton.core.service.PeerLiveness;
import org.baton.core.state.Command.Credit;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/**
 * How far a node may be behind the majority. The nodes of a distant or saturated group differ by
 * more, but a slow node must not be able to raise the timeout. See journal/decisions/leaves.md.
 */
final class RelayTimeout {
  /**
   * The estimate before the first sample is pessimistic, because a large group may be congested.
   */
  private static final long INITIAL_NANOS_PER_MEMBER = MICROSECONDS.toNanos(100);

  /** A node that limits the group's rate is late by a whole target delay of the flow control. */
  private static final int TARGET_DELAY_DIVISOR = 3;

  /** The estimate follows a lower sample at once, and a higher one by this fraction. */
  private static final int RISE_DIVISOR = 16;

  private final Clock clock;
  private final PeerLiveness liveness;
  private final long timerSlackNanos;
  private long minNanos;
  private long queueNanos;

  /** About the shortest recent time from a slot to its decision. */
  private long latencyNanos;

  private long lowestLatencyOfRoundNanos = Long.MAX_VALUE;
  private long sampledIndex;
  private long sampleStartNanos;

  /** A timer of a node may expire one {@code batchInterval} late. */
  RelayTimeout(ModuleContext context, Duration batchInterval) {
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.timerSlackNanos = batchInterval.toNanos();
  }

  void configure(LogSettings settings, Roster roster) {
    if (minNanos == 0) {
      latencyNanos = roster.getMembers().size() * INITIAL_NANOS_PER_MEMBER;
    }
    minNanos = settings.minRelayTimeoutNanos() + timerSlackNanos;
  }

  long getNanos() {
    return minNanos + 2 * latencyNanos + queueNanos;
  }

  /** Returns the timeout for the leader, which lengthens every decision once it is slow. */
  long getLeaderNanos() {
    // A slot that arrives together with its decision is no sample of the round trip.
    long roundTripNanos =
        Math.max(
            Math.min(latencyNanos, lowestLatencyOfRoundNanos), liveness.getMinRoundTripNanos());
    return minNanos + 2 * roundTripNanos + queueNanos;
  }

  /** Returns the interval of reports and checks. */
  long getResolutionNanos() {
    return minNanos / 4;
  }

  void recordCredit(Credit credit) {
    queueNanos = credit.isThrottled() ? credit.targetDelayNanos() / TARGET_DELAY_DIVISOR : 0;
  }

  boolean areSendersThrottled() {
    return queueNanos > 0;
  }

  /** One slot at a time is measured. */
  void recordSlot(long slotIndex) {
    if (sampledIndex == 0) {
      sampledIndex = slotIndex;
      sampleStartNanos = clock.getNanos();
    }
  }

  void recordDecision(long slotIndex) {
    if (sampledIndex != 0 && slotIndex >= sampledIndex) {
      sampledIndex = 0;
      long sampleNanos =
          Math.min(clock.getNanos() - sampleStartNanos, TimingConfig.DEFAULT.toleratedPauseNanos());
      latencyNanos =
          Math.min(sampleNanos, latencyNanos + (sampleNanos - latencyNanos) / RISE_DIVISOR);
      lowestLatencyOfRoundNanos = Math.min(lowestLatencyOfRoundNanos, sampleNanos);
    }
  }

  /** Forgets the samples of an earlier round. */
  void discardSample() {
    lowestLatencyOfRoundNanos = Long.MAX_VALUE;
    sampledIndex = 0;
  }
}
