package org.baton.core.node.flow;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.credit.Window;
import org.baton.core.state.Command.Credit;
import org.baton.core.timing.TimingConfig;

/** Turns the voters' reports into credits. Every node follows the pace, because any may lead. */
final class CreditController {
  /** In an overload, a sender queues what its share carries in this time. */
  private static final long MAX_QUEUE_DELAY_NANOS = SECONDS.toNanos(3);

  /** After this many target delays with a filled window, the window shows the capacity. */
  private static final int SETTLING_DELAY_COUNT = 2;

  /** Blocked callbacks are detected only while the pace counts as stalled. */
  private static final long MAX_STALL_NANOS = SECONDS.toNanos(1);

  private static final long DISTURBANCE_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private record Demand(long cost, boolean isWaiting, long reportNanos) {}

  private final Pace pace = new Pace();
  private final Window window = new Window();
  private final Map<Long, Demand> demands = new HashMap<>();
  private final TargetDelay targetDelay = new TargetDelay();
  private final ReleasePacer pacer = new ReleasePacer();
  private int voterCount = 1;
  private long orderedIndex;
  private long creditNanos;
  private long paceAdvanceNanos;
  private long saturationNanos;

  // The share of the last credit of a predecessor, and the time until which it bounds the next
  // ones.
  private long inheritedShare;
  private long inheritanceEndNanos;

  void setMembersPerCore(int membersPerCore) {
    pace.setMembersPerCore(membersPerCore);
    window.setMembersPerCore(membersPerCore);
  }

  void setVoters(List<Peer> voters) {
    voterCount = voters.size();
    pace.setVoters(voters);
    window.setVoterCount(voterCount);
  }

  void setAwaitedVoters(Set<Long> memberIds) {
    pace.setAwaitedVoters(memberIds);
  }

  void setSnapshotTakers(Set<Long> memberIds) {
    pace.setSnapshotTakers(memberIds);
  }

  void setMaxWindow(long cost) {
    window.setMaxCost(cost);
  }

  /**
   * A takeover, a view change or a swap lowers the rate for a moment. A window that followed it
   * would need several cycles to grow again, and a probe would halve it once more.
   */
  void recordDisturbance(long nowNanos) {
    window.holdUntil(nowNanos + DISTURBANCE_NANOS);
    targetDelay.discardMeasurement(window.getCost());
  }

  void recordExecuted(long firstIndex, long lastIndex, long byteCount, long nowNanos) {
    orderedIndex = lastIndex;
    window.recordExecuted(firstIndex, lastIndex, byteCount, nowNanos);
  }

  /** See {@link Window#recordRoundTrip}. */
  void recordRoundTrip(long roundTripNanos) {
    window.recordRoundTrip(roundTripNanos);
  }

  void recordDurable(long index, long nowNanos) {
    window.recordDurable(index, nowNanos);
  }

  void recordReport(FlowReport report, long nowNanos) {
    pace.recordConsumed(report.memberId(), report.consumedIndex(), orderedIndex, nowNanos);
    demands.put(report.memberId(), new Demand(report.demand(), report.isWaiting(), nowNanos));
  }

  /** Continues from a credit that another leader, or an earlier delegate, has computed. */
  void followCredit(Credit credit, long nowNanos) {
    pace.advanceTo(credit.paceIndex());
    window.updateCost(pace.getIndex(), credit.isThrottled(), credit.targetDelayNanos(), nowNanos);
    window.followCredit(credit);
    pacer.skipTo(pace.getIndex());
    targetDelay.followCredit(credit);
    creditNanos = nowNanos;
    saturationNanos = credit.isOverloaded() ? Long.MAX_VALUE / 2 : 0;
    inheritedShare = Math.max(credit.share(), credit.window() / voterCount);
    inheritanceEndNanos = credit.isThrottled() ? Long.MAX_VALUE : 0;
  }

  Credit computeCredit(long minRoundTripNanos, long nowNanos) {
    targetDelay.recordRoundTrip(minRoundTripNanos);
    long targetDelayNanos = targetDelay.getNanos();
    long elapsedNanos = nowNanos - creditNanos;
    demands.values().removeIf(it -> nowNanos - it.reportNanos() > targetDelayNanos);
    long[] costs = demands.values().stream().mapToLong(Demand::cost).sorted().toArray();
    long totalCost = Arrays.stream(costs).sum();
    long previousIndex = pace.getIndex();
    pace.updateIndex(nowNanos);
    paceAdvanceNanos = pace.getIndex() > previousIndex ? nowNanos : paceAdvanceNanos;
    long passedCost =
        targetDelay.isProbing()
            ? window.advancePace(pace.getIndex(), nowNanos)
            : window.updateCost(
                pace.getIndex(), totalCost > window.getCost(), targetDelayNanos, nowNanos);

    boolean isStalled =
        Math.min(window.getLagNanos(nowNanos), nowNanos - paceAdvanceNanos)
            > Math.min(window.getLagLimitNanos(targetDelayNanos), MAX_STALL_NANOS);
    Credit.Load load = isStalled ? Credit.Load.STALLED : classifyDemand(totalCost);
    saturationNanos =
        switch (load) {
          case LIGHT, HEAVY -> 0;
          case SATURATED, STALLED ->
              saturationNanos + (nowNanos - paceAdvanceNanos < targetDelayNanos ? elapsedNanos : 0);
        };
    targetDelay.recordInterval(elapsedNanos, totalCost, passedCost, load, window.getCost());
    creditNanos = nowNanos;
    long share = isStalled ? 0 : computeShare(costs, window.getCost());
    inheritanceEndNanos = Math.min(inheritanceEndNanos, nowNanos + targetDelayNanos);
    if (nowNanos < inheritanceEndNanos && costs.length < voterCount) {
      // The demands are still on their way here, and each sender would take the whole window.
      share = Math.min(share, inheritedShare);
    }
    long probeShare = computeShare(costs, targetDelay.getOpenCost(window.getCost()));
    long maxQueuedCost =
        saturationNanos > SETTLING_DELAY_COUNT * targetDelayNanos
            ? share * Math.ceilDiv(MAX_QUEUE_DELAY_NANOS, targetDelayNanos)
            : Long.MAX_VALUE;
    long allowance = 2 * window.getCost() / voterCount;
    long releasedIndex =
        pacer.advanceIndex(
            pace.getIndex(),
            load == Credit.Load.SATURATED,
            (double) elapsedNanos / targetDelayNanos);
    return new Credit(
        releasedIndex,
        window.getPaceTicks(),
        targetDelayNanos,
        window.getCost(),
        Math.min(share, probeShare),
        allowance,
        maxQueuedCost,
        load);
  }

  private Credit.Load classifyDemand(long totalCost) {
    if (totalCost > window.getCost()) {
      return Credit.Load.SATURATED;
    }
    return 2 * totalCost > Math.min(window.getCost(), window.getIdleCost())
            || demands.values().stream().anyMatch(Demand::isWaiting)
        ? Credit.Load.HEAVY
        : Credit.Load.LIGHT;
  }

  /** Returns the max-min fair share. The largest demand gets whatever the others leave. */
  private static long computeShare(long[] sortedCosts, long windowCost) {
    long remainingCost = windowCost;
    int remainingCount = Math.max(sortedCosts.length, 1);
    for (long cost : sortedCosts) {
      if (remainingCount > 1 && cost * remainingCount < remainingCost) {
        remainingCost -= cost;
        remainingCount--;
      }
    }
    return remainingCost / remainingCount;
  }
}
