package org.baton.core.credit;

import java.util.ArrayDeque;
import org.baton.core.block.SealedRun;
import org.baton.core.state.Command.Credit;

/** Applies the leader's credit to one sender. Not thread-safe. */
public final class SendCredit {
  /** Applies until a new member has executed a credit. */
  public static final Credit INITIAL_CREDIT =
      new Credit(
          0,
          0,
          Window.MIN_DELAY_NANOS,
          Window.MIN_COST,
          Window.MIN_COST,
          Window.MIN_COST_PER_VOTER,
          Long.MAX_VALUE,
          Credit.Load.LIGHT);

  /** A sender may queue this many messages, whatever their cost. */
  private static final int MIN_QUEUED_COUNT = 64;

  /** A run that so many windows have overtaken waits for its own node, not for the group. */
  private static final long OVERDUE_TICKS = 2 * Window.TICKS_PER_WINDOW;

  /** The time constant of {@link #peakSentCost}. It outlasts the pauses of a starved host. */
  private static final long PEAK_DECAY_TICKS = 8 * Window.TICKS_PER_WINDOW;

  /**
   * The sender's backlog when it sent the run that starts with {@code firstSequence}, and the part
   * of it that was not queued.
   */
  private record BacklogSample(long firstSequence, long cost, long sentCost) {}

  /** By sequence number, unlike {@link #accepted}. */
  private final CostLedger unaccepted = new CostLedger();

  private final CostLedger accepted = new CostLedger();
  private final ArrayDeque<BacklogSample> unconfirmedBacklogs = new ArrayDeque<>();
  private Credit credit = INITIAL_CREDIT;
  private long queuedCount;
  private long queuedCost;

  private long lastDemand;
  private long reportedDemand;
  private long countedDemand;

  /** At most the backlog at the sending of the last run that is known to be ordered. */
  private long confirmedDemand;

  /** What this sender has sent while the pace passed about the last window. */
  private double recentCost;

  /** The most that this sender recently had beyond the pace, of runs that were then ordered. */
  private double peakSentCost;

  /** The last credit came directly from the leader, and not through the log. */
  private boolean isNodeLate;

  private boolean isLeaseOverdue;

  /**
   * A demand reaches the leader, and returns in a credit, within about two further credits. Until
   * then the share does not reflect it, and all senders could spend the same spare window.
   *
   * <p>After an outage or a pause, however, any number of credits can predate the demand. So it
   * also counts only once a run is ordered that was sent while it existed: the credits from that
   * run's slot on are newer than the demand.
   */
  public void applyCredit(Credit newCredit, long releasedSequence) {
    unaccepted.releaseUpTo(releasedSequence);
    long tickCount = Math.max(newCredit.paceTicks() - credit.paceTicks(), 0);
    recentCost *= StrictMath.exp((double) -tickCount / Window.TICKS_PER_WINDOW);
    peakSentCost *= StrictMath.exp((double) -tickCount / PEAK_DECAY_TICKS);
    confirmDemand(releasedSequence);
    isNodeLate = releasedSequence > 0;
    credit = newCredit;
    long demand = getDemand();
    confirmedDemand = Math.min(confirmedDemand, getBacklogCost());
    countedDemand = Math.min(Math.min(reportedDemand, demand), confirmedDemand);
    reportedDemand = Math.min(lastDemand, demand);
    lastDemand = demand;
    accepted.releaseUpTo(credit.paceIndex());
  }

  /**
   * While no majority answers, the queue does not grow. After the outage, every new message would
   * wait behind it.
   */
  public void setLeaseOverdue(boolean isOverdue) {
    isLeaseOverdue = isOverdue;
  }

  public Credit getCredit() {
    return credit;
  }

  public void recordQueued(int byteCount) {
    queuedCount++;
    queuedCost += CostLedger.computeCost(1, byteCount);
  }

  public void recordSent(SealedRun run) {
    long cost = CostLedger.computeCost(run.getMessageCount(), run.getByteCount());
    queuedCount -= run.getMessageCount();
    queuedCost -= cost;
    recentCost += (double) cost;
    unaccepted.addRange(run.getFirstSequence(), run.getLastSequence(), cost, credit.paceTicks());
    unconfirmedBacklogs.add(
        new BacklogSample(run.getFirstSequence(), getBacklogCost(), getSentCost()));
  }

  /** The queued message with {@code sequence} has joined the last sent run. */
  public void recordExtension(long sequence, int byteCount) {
    long cost = CostLedger.computeCost(1, byteCount);
    queuedCount--;
    queuedCost -= cost;
    recentCost += (double) cost;
    unaccepted.extendLastRange(sequence, cost);
  }

  /** The newly accepted messages are among those from {@code firstIndex} to {@code lastIndex}. */
  public void recordAccepted(long sequence, long firstIndex, long lastIndex) {
    accepted.addRange(firstIndex, lastIndex, unaccepted.releaseUpTo(sequence), 0);
    accepted.releaseUpTo(credit.paceIndex());
    confirmDemand(sequence);
  }

  /** The messages up to {@code orderedSequence} are ordered, and need not be durable. */
  public void confirmDemand(long orderedSequence) {
    while (!unconfirmedBacklogs.isEmpty()
        && unconfirmedBacklogs.element().firstSequence() <= orderedSequence) {
      BacklogSample sample = unconfirmedBacklogs.remove();
      confirmedDemand = sample.cost();
      peakSentCost = Math.max(peakSentCost, (double) sample.sentCost());
    }
  }

  /**
   * Returns the cost that may be sent now. A positive value allows at least one message.
   *
   * <p>The {@linkplain #getDemand demand} of a late sender covers one window's time, and its
   * release may take several. So its limit follows what it has had beyond the pace, which at most
   * doubles with each release.
   */
  public long getAvailableCost() {
    long baseCost = isLate() ? Math.max(countedDemand, (long) peakSentCost) : countedDemand;
    long limit = Math.min(credit.share(), 2 * baseCost + credit.allowance());
    return Math.max(limit, 1) - getSentCost();
  }

  /**
   * Like {@link #getAvailableCost}, for messages that wait only for acceptance, not for the pace.
   * All senders together have the window of an idle group. More could congest the links, and the
   * current window follows the blocked callbacks.
   */
  public long getExemptCost() {
    long limit = Math.max((long) (getEqualFraction() * Window.MIN_COST), Window.MIN_COST_PER_VOTER);
    return Math.max(getAvailableCost(), limit - unaccepted.getTotalCost());
  }

  /**
   * A late sender turns its share over more slowly than the window. It claims only what it uses,
   * because the rest would be lost to the other senders.
   */
  public long getDemand() {
    return isLate() ? Math.min((long) Math.ceil(recentCost), getBacklogCost()) : getBacklogCost();
  }

  private boolean isLate() {
    return isNodeLate || unaccepted.getAge(credit.paceTicks()) > OVERDUE_TICKS;
  }

  /**
   * Tells whether the voters would stay within {@code groupCost} if each had this sender's backlog
   * and {@code addedCost}.
   */
  public boolean isWithinEqualShareOf(double groupCost, long addedCost) {
    return getBacklogCost() + addedCost <= getEqualFraction() * groupCost;
  }

  private double getEqualFraction() {
    // The allowance is twice an equal share of the window.
    return credit.allowance() / (2.0 * credit.window());
  }

  private long getBacklogCost() {
    return queuedCost + getSentCost();
  }

  private long getSentCost() {
    return unaccepted.getTotalCost() + accepted.getTotalCost();
  }

  public boolean isQueueFull() {
    return isQueueFullWith(0, 0);
  }

  public boolean isQueueFullWith(long addedCount, long addedCost) {
    return (isLeaseOverdue || queuedCost + addedCost >= credit.maxQueuedCost())
        && queuedCount + addedCount >= MIN_QUEUED_COUNT;
  }

  public boolean isPaceStalled() {
    return credit.load() == Credit.Load.STALLED;
  }
}
