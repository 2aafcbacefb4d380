package org.baton.core.credit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.baton.core.state.Command.Credit;

/**
 * The cost that all senders together may have beyond the pace: what the pace passes in one target
 * delay. Whichever resource is the bottleneck, its queue is therefore about that long. See
 * journal/decisions/flow-control.md.
 */
public final class Window {
  /** The window of an idle group, whose capacity is unknown. */
  public static final long MIN_COST = 1 << 20;

  /** The shortest target delay. A queue of this length covers a takeover or a collection. */
  public static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(140);

  static final long MIN_COST_PER_VOTER = 8 << 10;

  static final long TICKS_PER_WINDOW = 1000;

  /** The time constant with which an unfilled window forgets its peak. */
  private static final long PEAK_DECAY_NANOS = SECONDS.toNanos(2);

  /** The durable point travels to the members, and their reports return, each through a relay. */
  private static final int REPORT_ROUND_TRIP_COUNT = 3;

  private final CostLedger executed = new CostLedger();

  /** Has no costs. Its age is the applications' part of the lag. */
  private final CostLedger durable = new CostLedger();

  private long durableIndex;
  private double idleCost = MIN_COST;

  /** Below {@link #idleCost} only if the applications need over a target delay even for that. */
  private double floorCost = MIN_COST;

  /** The longest lag that has lowered the floor since it was last at {@link #idleCost}, or 0. */
  private long floorLagNanos;

  /** The lag that the network explains. */
  private long reportNanos;

  /** The released cost, decayed with the target delay as its time constant. */
  private double recentCost;

  private double peakCost;
  private long paceTicks;
  private long maxCost = Long.MAX_VALUE;
  private long updateNanos;
  private long releaseNanos;
  private long holdEndNanos = Long.MIN_VALUE;
  private long idleCostPerVoter = MIN_COST_PER_VOTER;

  /** With longer slots, the window needs more and grows more slowly. */
  public void setMembersPerCore(int membersPerCore) {
    idleCostPerVoter = MIN_COST_PER_VOTER * membersPerCore;
  }

  public void setVoterCount(int voterCount) {
    idleCost = (double) Math.max(MIN_COST, voterCount * idleCostPerVoter);
  }

  /** Every node must be able to hold the whole window. */
  public void setMaxCost(long cost) {
    maxCost = cost;
  }

  /** The window does not shrink before {@code endNanos}, unless its floor or its maximum does. */
  public void holdUntil(long endNanos) {
    holdEndNanos = endNanos;
  }

  /**
   * Restores the floor if the network explains the lag that has lowered it. The target delay
   * follows a rise of the round trip only after seconds.
   */
  public void recordRoundTrip(long roundTripNanos) {
    reportNanos = REPORT_ROUND_TRIP_COUNT * roundTripNanos;
    if (floorLagNanos > 0 && floorLagNanos < reportNanos) {
      floorCost = idleCost;
      floorLagNanos = 0;
    }
  }

  /** Returns the longest lag that does not show slow or stalled applications. */
  public long getLagLimitNanos(long targetDelayNanos) {
    return Math.max(targetDelayNanos, reportNanos);
  }

  public void recordDurable(long index, long nowNanos) {
    if (index > durableIndex) {
      durable.addRange(durableIndex + 1, index, 0, nowNanos);
      durableIndex = index;
    }
  }

  public void recordExecuted(long firstIndex, long lastIndex, long byteCount, long nowNanos) {
    long cost = CostLedger.computeCost(lastIndex - firstIndex + 1, byteCount);
    executed.addRange(firstIndex, lastIndex, cost, nowNanos);
  }

  /**
   * Returns the cost that the pace has passed since the last call. {@code isFilled} tells whether
   * the demand exceeds the window, so that the rate is a limit.
   */
  public long updateCost(long paceIndex, boolean isFilled, long targetDelayNanos, long nowNanos) {
    double elapsedNanos = (double) (nowNanos - updateNanos);
    // A stall says nothing about the capacity, so only its beginning shrinks a filled window.
    long activeNanos =
        Math.clamp(releaseNanos + targetDelayNanos / 3 - updateNanos, 0, nowNanos - updateNanos);
    double peakDecay =
        nowNanos < holdEndNanos
            ? 1
            : StrictMath.exp(
                isFilled || getLagNanos(nowNanos) > targetDelayNanos
                    ? (double) -activeNanos / targetDelayNanos
                    : -Math.min(elapsedNanos, (double) targetDelayNanos) / PEAK_DECAY_NANOS);
    double decay = StrictMath.exp(-elapsedNanos / targetDelayNanos);
    // A late batch that is released at once shows the rate of its whole wait.
    double weight = (double) targetDelayNanos / Math.max(getLagNanos(nowNanos), targetDelayNanos);
    long releasedCost = advancePace(paceIndex, nowNanos);
    recentCost = decay * recentCost + weight * releasedCost;
    peakCost = Math.max(recentCost, peakDecay * peakCost);

    long lagNanos = durable.getAge(nowNanos);
    if (lagNanos > getLagLimitNanos(targetDelayNanos) && releasedCost > 0) {
      floorCost = Math.clamp(recentCost, (double) CostLedger.computeCost(1, 0), floorCost);
      floorLagNanos = Math.max(floorLagNanos, lagNanos);
    } else if (lagNanos < targetDelayNanos / 2) {
      floorCost = Math.min(floorCost / decay, idleCost);
      floorLagNanos = floorCost < idleCost ? floorLagNanos : 0;
    }
    return releasedCost;
  }

  /** Like {@link #updateCost}, while the rate says nothing about the capacity. */
  public long advancePace(long paceIndex, long nowNanos) {
    long releasedCost = executed.releaseUpTo(paceIndex);
    durable.releaseUpTo(paceIndex);
    paceTicks += Math.min(TICKS_PER_WINDOW * releasedCost / getCost(), TICKS_PER_WINDOW);
    releaseNanos = releasedCost > 0 ? nowNanos : releaseNanos;
    updateNanos = nowNanos;
    return releasedCost;
  }

  public long getIdleCost() {
    return (long) idleCost;
  }

  public long getPaceTicks() {
    return paceTicks;
  }

  public void followCredit(Credit credit) {
    paceTicks = credit.paceTicks();
    if (credit.window() > idleCost) {
      peakCost = (double) credit.window();
      recentCost = credit.isThrottled() ? peakCost : recentCost;
    }
  }

  public long getCost() {
    return Math.min((long) Math.max(peakCost, floorCost), maxCost);
  }

  /** Returns the cost of the executed messages beyond the pace. */
  public long getBacklogCost() {
    return executed.getTotalCost();
  }

  /** Returns the time since the execution of the first message beyond the pace, or 0. */
  public long getLagNanos(long nowNanos) {
    return executed.getAge(nowNanos);
  }
}
