package org.baton.core.system;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.baton.spi.service.Clock;

/**
 * A timeout that grows when it expires needlessly, and otherwise decays to its minimum. Retries
 * therefore stay fast on a quiet network, and do not add to the load of a congested one.
 */
public final class AdaptiveTimeout {
  private static final long GROWTH_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final double DECAY_NANOS = SECONDS.toNanos(2);

  private final Clock clock;
  private final long minNanos;
  private final long minNanosPerMember;
  private final long maxNanos;
  private long floorNanos;
  private long peakNanos;
  private long peakTimeNanos;

  /** The minimum is {@code minMillis}, plus {@code microsPerMember} for each member. */
  public AdaptiveTimeout(Clock clock, long minMillis, long microsPerMember, long maxMillis) {
    this.clock = clock;
    this.minNanos = MILLISECONDS.toNanos(minMillis);
    this.minNanosPerMember = MICROSECONDS.toNanos(microsPerMember);
    this.maxNanos = MILLISECONDS.toNanos(maxMillis);
    this.floorNanos = minNanos;
  }

  public void setMemberCount(int memberCount) {
    floorNanos = Math.min(minNanos + memberCount * minNanosPerMember, maxNanos);
  }

  public long getNanos() {
    double decay = DECAY_NANOS / (DECAY_NANOS + (clock.getNanos() - peakTimeNanos));
    return Math.max(floorNanos, (long) (peakNanos * decay));
  }

  /** Reports that a timeout below {@code nanos} would now be too short. It at most doubles. */
  public void raiseTo(long nanos) {
    if (nanos > getNanos()) {
      peakNanos = Math.min(Math.min(nanos, 2 * getNanos()), maxNanos);
      peakTimeNanos = clock.getNanos();
    }
  }

  /** Reports a needless expiry. Reports that arrive together count as one. */
  public void recordSpuriousExpiry() {
    long nowNanos = clock.getNanos();
    if (nowNanos - peakTimeNanos >= GROWTH_INTERVAL_NANOS) {
      peakNanos = Math.min(getNanos() * 3 / 2, maxNanos);
      peakTimeNanos = nowNanos;
    }
  }
}
