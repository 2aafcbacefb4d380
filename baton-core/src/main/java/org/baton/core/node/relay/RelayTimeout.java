package org.baton.core.node.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.ResponseTimes;
import org.baton.core.state.Command.Credit;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/**
 * How far a node may be behind the majority. The nodes of a distant or saturated group differ by
 * more, which the median response time shows, and a minority of slow nodes cannot raise that.
 */
final class RelayTimeout {
  /**
   * The estimate before the first sample is pessimistic, because a large group may be congested.
   */
  private static final long INITIAL_NANOS_PER_MEMBER = MICROSECONDS.toNanos(100);

  private static final int MEDIAN_FACTOR = 3;

  /** A node that limits the group's rate is late by a whole target delay of the flow control. */
  private static final int TARGET_DELAY_DIVISOR = 3;

  /** The time to a decision follows a lower sample at once, and a higher one by this fraction. */
  private static final int RISE_DIVISOR = 16;

  private final Clock clock;
  private final PeerLiveness liveness;
  private final ResponseTimes responses;
  private final long timerSlackNanos;
  private long minNanos;
  private long initialNanos;
  private long queueNanos;
  private long decisionNanos;
  private long sampledIndex;
  private long sampleStartNanos;

  /** A timer of a node may expire one {@code batchInterval} late. */
  RelayTimeout(ModuleContext context, Duration batchInterval) {
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.responses = context.require(ResponseTimes.SERVICE);
    this.timerSlackNanos = batchInterval.toNanos();
  }

  void configure(LogSettings settings, Roster roster) {
    minNanos = settings.minRelayTimeoutNanos() + timerSlackNanos;
    initialNanos = roster.getMembers().size() * INITIAL_NANOS_PER_MEMBER;
  }

  long getNanos() {
    long medianNanos = responses.getMedianNanos() > 0 ? responses.getMedianNanos() : initialNanos;
    long responseNanos = MEDIAN_FACTOR * Math.max(medianNanos, liveness.getMinRoundTripNanos());
    return minNanos + Math.max(responseNanos, queueNanos);
  }

  /** Saturated links carry bursts, between which the median is low, so they need more time. */
  void recordCredit(Credit credit) {
    queueNanos =
        credit.isThrottled()
            ? credit.targetDelayNanos() / TARGET_DELAY_DIVISOR + 2 * decisionNanos
            : 0;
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
      decisionNanos =
          Math.min(sampleNanos, decisionNanos + (sampleNanos - decisionNanos) / RISE_DIVISOR);
    }
  }

  /** Forgets the slot of an earlier round. */
  void discardSample() {
    sampledIndex = 0;
  }

  /** Returns the interval of reports and checks. */
  long getResolutionNanos() {
    return minNanos / 4;
  }
}
