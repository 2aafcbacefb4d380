package org.baton.scenario.workload;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.baton.scenario.format.Scenario;

/**
 * The send times of one sender: a Poisson process whose rate is constant within short intervals.
 * Times count from the start of the scenario, and never depend on how fast the group is.
 */
public final class ArrivalProcess {
  /** Bounds how late a sender takes over the share of a removed one. */
  private static final long MAX_INTERVAL_NANOS = 100_000_000;

  private final Workload workload;
  private final int memberIndex;
  private final double fraction;
  private final Bursts bursts;
  private final SplittableRandom random;

  private volatile double rateFactor = 1;
  private double timeNanos;
  private long intervalEndNanos;
  private double messagesPerNano;
  private Scenario.RateSegment segment;
  // The expected number of messages until the next arrival. It carries over between intervals.
  private double remainingMessages;

  private BitSet shareView = new BitSet();
  private long shareEndNanos;
  private double share;

  ArrivalProcess(Workload workload, int memberIndex, double fraction, Bursts bursts, long seed) {
    this.workload = workload;
    this.memberIndex = memberIndex;
    this.fraction = fraction;
    this.bursts = bursts;
    random = new SplittableRandom(seed);
    remainingMessages = random.nextExponential();
    segment = workload.getSegment(0);
  }

  /** Multiplies the scenario's rate from the next interval on. Any thread may call this. */
  public void scaleRate(double factor) {
    rateFactor = factor;
  }

  /** Drops the arrivals before {@code startNanos}, for a member that joins late. */
  public void skipTo(long startNanos) {
    intervalEndNanos = Math.max(0, startNanos);
    timeNanos = (double) intervalEndNanos;
  }

  /**
   * Moves to the next arrival and returns true, or to the end of the interval and returns false.
   *
   * @param view the indexes that share the load; pass a new object when they change
   */
  public boolean advance(BitSet view) {
    if (timeNanos >= (double) intervalEndNanos) {
      startInterval(view);
    }
    double availableMessages = ((double) intervalEndNanos - timeNanos) * messagesPerNano;
    if (remainingMessages >= availableMessages) {
      remainingMessages -= availableMessages;
      timeNanos = (double) intervalEndNanos;
      return false;
    }
    timeNanos += remainingMessages / messagesPerNano;
    remainingMessages = random.nextExponential();
    return true;
  }

  public long getTimeNanos() {
    return (long) timeNanos;
  }

  /** Returns the size distribution of the current arrival. */
  public Scenario.Size getSize() {
    return segment.size();
  }

  private void startInterval(BitSet view) {
    long startNanos = intervalEndNanos;
    if (startNanos >= shareEndNanos || !view.equals(shareView)) {
      segment = workload.getSegment(startNanos);
      share = workload.computeShare(memberIndex, view, startNanos);
      shareEndNanos = workload.findNextChange(startNanos);
      shareView = view;
    }
    messagesPerNano =
        rateFactor
            * segment.messagesPerSecond()
            / 1e9
            * share
            * fraction
            * bursts.advanceTo(startNanos);
    intervalEndNanos =
        Math.min(
            startNanos + MAX_INTERVAL_NANOS, Math.min(shareEndNanos, bursts.getPhaseEndNanos()));
  }
}
