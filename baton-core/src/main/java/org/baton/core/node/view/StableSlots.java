package org.baton.core.node.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.baton.api.Peer;
import org.baton.core.service.Flow;
import org.baton.core.service.GroupLog;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.ObservedMember;
import org.baton.core.service.Status;
import org.baton.core.service.Statuses;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Quorums;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;

/**
 * Decides which slots a lagging node may skip. After the crash of any minority, one survivor can
 * still deliver every message without a gap. See model/skip.pml.
 */
final class StableSlots {
  private final GroupLog log;
  private final Statuses statuses;
  private final Flow flow;
  private final NodeMembers ownMembers;

  StableSlots(ModuleContext context) {
    this.log = context.require(GroupLog.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    this.ownMembers = context.require(NodeMembers.SERVICE);
    this.flow = context.require(Flow.SERVICE);
  }

  /**
   * Returns the last slot that half of the voters have consumed, which is durable. A slot that
   * every node has executed is stable too, because none will skip it.
   */
  long computeStableSlot(Membership membership) {
    long[] consumedSlots = streamConsumedSlots(membership.voters()).toArray();
    long executedSlot = findMinExecutedSlot(membership.nodes());
    return Math.max(
        log.getStableSlot(), Math.max(Quorums.findValueReachedByHalf(consumedSlots), executedSlot));
  }

  /** Returns the last slot that all members have consumed. It is 0 while a joiner has no state. */
  long findMinConsumedSlot(Membership membership) {
    return streamConsumedSlots(membership.listMembers()).min().orElse(0);
  }

  private LongStream streamConsumedSlots(List<Peer> members) {
    return members.stream()
        .map(member -> statuses.findLastReport(member.id()))
        .mapToLong(member -> member.map(it -> it.report().consumedSlot()).orElse(0L));
  }

  /** Returns the last slot that all of {@code nodes} have executed. */
  long findMinExecutedSlot(List<Node> nodes) {
    return nodes.stream()
        .map(node -> statuses.findLastStatus(node.toPeer()))
        .mapToLong(status -> status.map(Status::executedSlot).orElse(0L))
        .min()
        .orElse(0);
  }

  /**
   * Tells whether half of the voters that remain without {@code removedIds} have no gap to fill.
   */
  boolean keepsState(Membership membership, Set<Long> removedIds) {
    List<Peer> voters =
        membership.voters().stream().filter(it -> !removedIds.contains(it.id())).toList();
    long laggardCount =
        voters.stream()
            .flatMap(voter -> statuses.findLastReport(voter.id()).stream())
            .filter(this::isLagging)
            .count();
    return !Quorums.isMajority(laggardCount, voters.size());
  }

  /**
   * Returns {@code leavers} without one that must stay, because a leaver or a laggard may need its
   * history, and knows no member that has joined after the epoch in which it is.
   *
   * @param voters the responsive voters, which include {@code leavers}
   */
  List<ObservedMember> keepLastSource(
      List<ObservedMember> leavers, List<ObservedMember> voters, GroupState state) {
    if (leavers.isEmpty()) {
      return leavers;
    }
    // A gap can start in any epoch. Only the archives hand their history on.
    long settledEpoch =
        state.durability().isEmpty()
                && voters.stream().anyMatch(it -> it.report().hasDroppedSlots())
            ? 0
            : ownMembers.getDelegateReport().details().settledEpoch();
    long minEpoch =
        voters.stream()
            .filter(it -> it.isLeaving() || isLagging(it))
            .mapToLong(it -> it.nodeStatus().epoch())
            .reduce(settledEpoch, Math::min);
    List<ObservedMember> candidates = voters.stream().filter(it -> !isLagging(it)).toList();
    long maxEntryEpoch =
        Math.max(
            minEpoch, candidates.stream().mapToLong(StableSlots::getEntryEpoch).min().orElse(0));
    List<ObservedMember> sources =
        candidates.stream().filter(it -> getEntryEpoch(it) <= maxEntryEpoch).toList();
    List<ObservedMember> selected = new ArrayList<>(leavers);
    if (leavers.containsAll(sources)) {
      leavers.reversed().stream().filter(sources::contains).findFirst().ifPresent(selected::remove);
    }
    return selected;
  }

  private static long getEntryEpoch(ObservedMember member) {
    return member.report().details().entryEpoch();
  }

  /** A status may be older than the stable slot, so a short lag does not count. */
  private boolean isLagging(ObservedMember member) {
    return member.report().hasDroppedSlots()
        || flow.getLag(member.nodeStatus().executedSlot(), member.receivedNanos()).nanos()
            > TimingConfig.DEFAULT.getGracePeriodNanos();
  }
}
