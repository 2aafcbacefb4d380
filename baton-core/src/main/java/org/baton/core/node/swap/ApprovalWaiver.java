package org.baton.core.node.swap;

import java.util.List;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.service.Flow;
import org.baton.core.service.Statuses;
import org.baton.core.state.Deployment;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.PendingSwap;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;

/** Lets the leader end a phase of a swap without the approvals of a slow minority. */
final class ApprovalWaiver {
  /** Counts from the majority's approval. Both phases together leave a member 1 s to refuse. */
  private static final long GRACE_PERIOD_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  /** The trial does not wait for nodes that execute the log this much later. */
  private static final long MAX_AWAITED_LAG_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  private static final long NEVER = Long.MAX_VALUE;

  private final Flow flow;
  private final Statuses statuses;
  private long deadlineNanos = NEVER;

  private long trialId;
  private boolean hasSlowMember;

  ApprovalWaiver(ModuleContext context) {
    this.flow = context.require(Flow.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
  }

  void reset() {
    deadlineNanos = NEVER;
    trialId = 0;
    hasSlowMember = false;
  }

  /** Returns the voters for which the leader now approves. It must have passed the phase itself. */
  Set<Long> selectWaivedIds(
      PendingSwap swap, GroupState state, Roster routingRoster, long nowNanos) {
    Membership membership = state.membership();
    List<Peer> missing = swap.listMissingVoters(membership.voters());
    if (swap.trialId() != trialId) {
      trialId = swap.trialId();
      deadlineNanos = NEVER;
    }
    boolean isMinority = 2 * missing.size() < membership.voters().size();

    deadlineNanos = isMinority ? Math.min(deadlineNanos, nowNanos + GRACE_PERIOD_NANOS) : NEVER;
    if (isMinority && swap.isInTrial() && missing.stream().allMatch(this::hasReportedLag)) {
      return DurableView.collectIds(missing);
    }
    if (nowNanos < deadlineNanos || awaitsArchives(swap, state)) {
      return Set.of();
    }
    // If nobody is slow, a minority that does not pass the trial shows a fault of the module.
    hasSlowMember |= !swap.isInTrial() || !routingRoster.getDemotedMembers().isEmpty();
    Set<Long> missingIds = DurableView.collectIds(missing);
    boolean hasEveryNodePassed =
        membership.nodes().stream()
            .noneMatch(
                node -> !node.voterIds().isEmpty() && missingIds.containsAll(node.voterIds()));
    return hasSlowMember || hasEveryNodePassed ? missingIds : Set.of();
  }

  /** A member that is only paused has not reported a lag, and keeps its grace period. */
  private boolean hasReportedLag(Peer voter) {
    return statuses
        .findLastReport(voter.id())
        .filter(
            it ->
                flow.getLag(it.nodeStatus().executedSlot(), it.receivedNanos()).nanos()
                    > MAX_AWAITED_LAG_NANOS)
        .isPresent();
  }

  /** After the commit, delivery would wait until a majority of the archives has the jars. */
  private static boolean awaitsArchives(PendingSwap swap, GroupState state) {
    if (swap.isInTrial() || Deployment.collectJarHashes(swap.modules()).isEmpty()) {
      return false;
    }
    List<Peer> archiveMembers =
        state.durability().map(Durability::getArchiveMembers).orElse(List.of());
    return !archiveMembers.isEmpty()
        && 2 * swap.listMissingVoters(archiveMembers).size() >= archiveMembers.size();
  }
}
