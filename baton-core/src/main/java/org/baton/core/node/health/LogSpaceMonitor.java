package org.baton.core.node.health;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.service.Flow;
import org.baton.core.service.GroupLog;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.Status;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/**
 * On a coordinator, limits the ordering to the shared memory that the nodes report as free.
 *
 * <p>The group stops waiting for an <b>overdue</b> node, whose memory no eviction has freed or
 * which lags far, unless the majority needs it. That node then falls behind, and is evicted.
 */
final class LogSpaceMonitor {
  private static final long MAX_WAIT_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();
  private static final long MAX_LAG_NANOS = 2 * TimingConfig.DEFAULT.getMaxHealthySilenceNanos();

  /**
   * What a new coordinator assumes of a node until its first status: a part of its spare memory.
   */
  private static final long INITIAL_BYTES = 2 << 20;

  /**
   * {@code freeNanos} is when the node last had free memory. {@code lateNanos} sums the recent
   * times in which it was late, because the limit itself keeps the lag of a slow node short.
   */
  private record Report(
      long expiryNanos, long freeNanos, long receivedNanos, long lateNanos, boolean isOverdue) {}

  private final Clock clock;
  private final GroupLog log;
  private final Flow flow;
  private final PeerLiveness liveness;
  private final Map<Long, Report> reports = new LinkedHashMap<>();
  private boolean isCoordinator;

  LogSpaceMonitor(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
  }

  void recordStatus(Peer node, Status status, Roster roster) {
    if (status.orderableBytes() == Long.MAX_VALUE || !roster.isVoter(node.id())) {
      removeLimit(node.id());
      return;
    }
    long nowNanos = clock.getNanos();
    Report previous = reports.get(node.id());
    long freeNanos =
        previous == null || status.orderableBytes() > 0 ? nowNanos : previous.freeNanos();
    long lagNanos = flow.getLag(status.executedSlot(), nowNanos).nanos();
    long lateNanos = previous == null ? 0 : computeLateNanos(previous, lagNanos, nowNanos);
    boolean isOverdue =
        nowNanos - freeNanos > MAX_WAIT_NANOS || Math.max(lagNanos, lateNanos) > MAX_LAG_NANOS;
    reports.put(
        node.id(),
        new Report(nowNanos + MAX_WAIT_NANOS, freeNanos, nowNanos, lateNanos, isOverdue));
    log.limitOrdering(
        node.id(),
        status.executedSlot(),
        isOverdue && hasMajorityWithoutOverdueNodes(roster)
            ? Long.MAX_VALUE
            : status.orderableBytes());
  }

  /** Keeps limits only for the nodes that report to this one, or are about to. */
  void updateLimits(Roster roster) {
    boolean wasCoordinator = isCoordinator;
    isCoordinator = roster.getCoordinators().contains(roster.getSelf());
    long nowNanos = clock.getNanos();
    for (Map.Entry<Long, Report> entry : List.copyOf(reports.entrySet())) {
      if (!isCoordinator
          || !roster.isVoter(entry.getKey())
          || nowNanos > entry.getValue().expiryNanos()) {
        removeLimit(entry.getKey());
      }
    }
    if (isCoordinator && !wasCoordinator) {
      long expiryNanos = nowNanos + liveness.getTiming().getStallTimeoutNanos();
      for (Peer node : roster.getVoters()) {
        if (roster.getWeight(node) > 1 && roster.isEligible(node)) {
          reports.put(node.id(), new Report(expiryNanos, nowNanos, nowNanos, 0, false));
          log.limitOrdering(node.id(), log.getDecidedIndex(), INITIAL_BYTES);
        }
      }
    }
  }

  /** A pause counts for no more than one stall timeout. */
  private long computeLateNanos(Report previous, long lagNanos, long nowNanos) {
    TimingConfig timing = TimingConfig.DEFAULT;
    long elapsedNanos =
        Math.min(nowNanos - previous.receivedNanos(), timing.getStallTimeoutNanos());
    long maxLagNanos =
        Math.min(liveness.getTiming().getStallTimeoutNanos(), timing.getGracePeriodNanos());
    long changeNanos = lagNanos > maxLagNanos ? elapsedNanos : -elapsedNanos / 2;
    return Math.clamp(previous.lateNanos() + changeNanos, 0, MAX_WAIT_NANOS);
  }

  private void removeLimit(long nodeId) {
    if (reports.remove(nodeId) != null) {
      log.limitOrdering(nodeId, 0, Long.MAX_VALUE);
    }
  }

  private boolean hasMajorityWithoutOverdueNodes(Roster roster) {
    int weight = 0;
    for (Peer node : liveness.listResponsiveNodes()) {
      Report report = reports.get(node.id());
      weight += report != null && report.isOverdue() ? 0 : roster.getWeight(node);
    }
    return 2 * weight > roster.getTotalWeight();
  }
}
