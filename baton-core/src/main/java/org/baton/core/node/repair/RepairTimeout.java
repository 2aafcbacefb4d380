package org.baton.core.node.repair;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import org.baton.core.timing.TimingConfig;
import org.baton.spi.service.Clock;

/**
 * The time after which missing data counts as lost: twice the longest recent wait for data that was
 * only late. Repair therefore stays fast on a quiet network, and adds no load to a congested one.
 */
public final class RepairTimeout {
  private static final long BASE_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos() / 2;

  /** Routes get longer with the group. */
  private static final long NANOS_PER_NODE = MICROSECONDS.toNanos(75);

  private static final long MAX_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private final Clock clock;
  private long minNanos = BASE_NANOS;
  private long peakNanos;
  private long peakTimeNanos;

  public RepairTimeout(Clock clock) {
    this.clock = clock;
  }

  public void setNodeCount(int nodeCount) {
    minNanos = BASE_NANOS + nodeCount * NANOS_PER_NODE;
  }

  long getMinNanos() {
    return minNanos;
  }

  /** A peak halves in the time of the longest timeout. */
  public long getNanos() {
    double halfLifeCount = (double) (clock.getNanos() - peakTimeNanos) / MAX_NANOS;
    return Math.max(minNanos, (long) (peakNanos * StrictMath.pow(0.5, halfLifeCount)));
  }

  /** Waits that end together, as after a pause, at most double the timeout. */
  public void recordWait(long waitNanos) {
    if (2 * waitNanos > minNanos && clock.getNanos() - peakTimeNanos >= minNanos) {
      long currentNanos = getNanos();
      if (2 * waitNanos > currentNanos) {
        peakNanos = Math.min(2 * Math.min(waitNanos, currentNanos), MAX_NANOS);
        peakTimeNanos = clock.getNanos();
      }
    }
  }
}
