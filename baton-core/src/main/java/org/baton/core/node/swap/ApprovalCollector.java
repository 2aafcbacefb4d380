package org.baton.core.node.swap;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.baton.api.ModuleComparison;
import org.baton.api.Peer;
import org.baton.core.state.Command;
import org.baton.core.state.Membership;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.RankSet;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.RelayedChannel;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Takes the approvals of a swap's phase to the leader, which orders them together. Each ordered
 * approval changes the group's state, and so interrupts the deliveries of every member. Nodes
 * repeat theirs until they are ordered, so a new leader needs nothing from its predecessor.
 */
final class ApprovalCollector {
  /** How long approvals wait for the missing ones. */
  static final long PARTIAL_INTERVAL_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  record Approval(String swapId, long trialId, List<Long> memberIds) {}

  private record Transmission(Peer leader, Approval approval) {}

  private final Clock clock;
  private final RelayedChannel<Approval> channel;
  private final Runnable onComplete;
  private final Set<Long> approvedIds = new LinkedHashSet<>();

  private @Nullable PendingSwap swap;
  private int voterCount;
  private long partialDeadlineNanos = Long.MAX_VALUE;
  private @Nullable Transmission lastTransmission;
  private long lastTransmissionNanos;

  ApprovalCollector(ModuleContext context, Runnable onComplete) {
    this.clock = context.require(Clock.SERVICE);
    this.channel =
        new RelayedChannel<>(
            context, ChannelIds.SWAP_APPROVALS, Approval.class, (_, it) -> onApproval(it));
    this.onComplete = onComplete;
  }

  void reset() {
    swap = null;
  }

  /** Drops the approvals of an earlier phase. */
  void updateSwap(PendingSwap latest, Membership membership) {
    if (!isCurrentPhase(latest.getId(), latest.trialId())) {
      approvedIds.clear();
      partialDeadlineNanos = Long.MAX_VALUE;
    }
    swap = latest;
    voterCount = membership.voters().size();
    approvedIds.addAll(latest.approvals());
  }

  void sendApproval(PendingSwap current, List<Long> memberIds, Peer leader) {
    var transmission =
        new Transmission(leader, new Approval(current.getId(), current.trialId(), memberIds));
    if (!memberIds.isEmpty()
        && (!transmission.equals(lastTransmission)
            || clock.getNanos() - lastTransmissionNanos
                >= ReplacementModule.RESUBMIT_INTERVAL_NANOS)) {
      lastTransmission = transmission;
      lastTransmissionNanos = clock.getNanos();
      channel.send(leader, transmission.approval());
    }
  }

  void addApprovals(Collection<Long> memberIds) {
    if (approvedIds.addAll(memberIds)) {
      partialDeadlineNanos =
          Math.min(partialDeadlineNanos, clock.getNanos() + PARTIAL_INTERVAL_NANOS);
    }
  }

  /** Returns {@code current} as it will be once the collected approvals are ordered. */
  PendingSwap withCollectedApprovals(PendingSwap current) {
    return current.withApprovals(approvedIds);
  }

  /** Returns the command that the leader must submit, or null. */
  @Nullable Command findDueCommand(
      PendingSwap current, Membership membership, List<ModuleComparison> comparisons) {
    List<Peer> voters = membership.voters();
    int[] ranks =
        IntStream.range(0, voters.size())
            .filter(rank -> approvedIds.contains(voters.get(rank).id()))
            .toArray();
    if (ranks.length < voters.size()) {
      if (approvedIds.size() == current.approvals().size()) {
        partialDeadlineNanos = Long.MAX_VALUE;
      }
      if (clock.getNanos() < partialDeadlineNanos) {
        return null;
      }
      partialDeadlineNanos = clock.getNanos() + PARTIAL_INTERVAL_NANOS;
    }
    return new Command.ApproveSwap(
        current.getId(), current.trialId(), membership.epoch(), RankSet.of(ranks), comparisons);
  }

  private void onApproval(Approval approval) {
    if (isCurrentPhase(approval.swapId(), approval.trialId())) {
      addApprovals(approval.memberIds());
      if (approvedIds.size() >= voterCount) {
        onComplete.run();
      }
    }
  }

  private boolean isCurrentPhase(String swapId, long trialId) {
    return swap != null && swap.getId().equals(swapId) && swap.trialId() == trialId;
  }
}
