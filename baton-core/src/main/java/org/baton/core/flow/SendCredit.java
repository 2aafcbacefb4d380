package org.baton.core.flow;

import org.baton.core.state.Command.Credit;

/** Applies the leader's credit to one sender. Not thread-safe. */
public final class SendCredit {
  /** Applies until a new member has executed a credit. */
  static final Credit INITIAL_CREDIT =
      new Credit(
          0,
          TargetDelay.MIN_NANOS,
          Window.MIN_COST,
          Window.MIN_COST_PER_VOTER,
          Long.MAX_VALUE,
          Credit.Load.LIGHT);

  /** A sender may queue this many messages, whatever their cost. */
  private static final int MIN_QUEUED_COUNT = 64;

  private final CostLedger accepted = new CostLedger();
  private Credit credit = INITIAL_CREDIT;
  private long queuedCount;
  private long queuedCost;
  private long unacceptedCost;
  private long lastDemand;
  private long reportedDemand;
  private long countedDemand;

  /**
   * A demand reaches the leader, and returns in a credit, within about two further credits. Until
   * then the share does not reflect it, and all senders could spend the same spare window.
   */
  public void applyCredit(Credit newCredit) {
    credit = newCredit;
    long demand = getDemand();
    countedDemand = Math.min(reportedDemand, demand);
    reportedDemand = Math.min(lastDemand, demand);
    lastDemand = demand;
    accepted.releaseUpTo(credit.paceIndex());
  }

  public void recordQueued(int byteCount) {
    queuedCount++;
    queuedCost += CostLedger.computeCost(1, byteCount);
  }

  public void recordSent(int messageCount, int byteCount) {
    long cost = CostLedger.computeCost(messageCount, byteCount);
    queuedCount -= messageCount;
    queuedCost -= cost;
    unacceptedCost += cost;
  }

  /** Sent messages of {@code cost} are among those from {@code firstIndex} to {@code lastIndex}. */
  public void recordAccepted(long cost, long firstIndex, long lastIndex) {
    unacceptedCost -= cost;
    accepted.addRange(firstIndex, lastIndex, cost, 0);
    accepted.releaseUpTo(credit.paceIndex());
  }

  /** Returns the cost that may be sent now. A positive value allows at least one message. */
  public long getAvailableCost() {
    long limit = Math.min(credit.share(), 2 * countedDemand + credit.allowance());
    return Math.max(limit, 1) - unacceptedCost - accepted.getTotalCost();
  }

  public long getDemand() {
    return queuedCost + unacceptedCost + accepted.getTotalCost();
  }

  public boolean isQueueFull() {
    return queuedCost >= credit.maxQueuedCost() && queuedCount >= MIN_QUEUED_COUNT;
  }

  public boolean isPaceStalled() {
    return credit.load() == Credit.Load.STALLED;
  }
}
