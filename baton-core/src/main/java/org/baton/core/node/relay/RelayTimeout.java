package org.baton.core.node.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.ResponseTimes;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;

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

  private final PeerLiveness liveness;
  private final ResponseTimes responses;
  private final long timerSlackNanos;
  private long minNanos;
  private long initialNanos;

  /** A timer of a node may expire one {@code batchInterval} late. */
  RelayTimeout(ModuleContext context, Duration batchInterval) {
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
    return minNanos + MEDIAN_FACTOR * Math.max(medianNanos, liveness.getMinRoundTripNanos());
  }

  /** Returns the interval of reports and checks. */
  long getResolutionNanos() {
    return minNanos / 4;
  }
}
