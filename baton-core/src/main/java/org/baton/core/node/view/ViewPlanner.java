package org.baton.core.node.view;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.ArchiveMember;
import org.baton.api.Peer;
import org.baton.core.node.failover.DrainedNodes;
import org.baton.core.service.Archives;
import org.baton.core.service.Flow;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.ObservedMember;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.PendingJoiners;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.Joiner;
import org.baton.core.state.Membership;
import org.baton.core.state.Removal;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** Collects the removals, promotions and admissions that the leader currently requires. */
final class ViewPlanner {
  private final Clock clock;
  private final PeerLiveness liveness;
  private final Statuses statuses;
  private final Flow flow;
  private final Archives archives;
  private final NodeMembers ownMembers;
  private final PendingJoiners joiners;
  private final OperatorEviction operatorEviction;
  private final EvictionPolicy evictionPolicy;
  private final StableSlots stableSlots;
  private final LearnerPolicy learnerPolicy;
  private final ViewChanger viewChanger;
  private final RepeatedCommand resignation;
  private final RemovalGuard removalGuard;

  private @Nullable GroupState reviewedState;
  private long reviewNanos;
  private long epochStartNanos;
  private long leaderSinceNanos;

  ViewPlanner(
      ModuleContext context,
      LocalMember local,
      PendingJoiners joiners,
      OperatorEviction operatorEviction,
      StableSlots stableSlots) {
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.ownMembers = context.require(NodeMembers.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.removalGuard = new RemovalGuard(liveness, local.platform()::nanoTime);
    this.joiners = joiners;
    this.operatorEviction = operatorEviction;
    this.evictionPolicy = new EvictionPolicy(context, local.member());
    this.stableSlots = stableSlots;
    this.learnerPolicy = new LearnerPolicy(context, stableSlots);
    this.viewChanger = new ViewChanger(context);
    this.resignation = new RepeatedCommand(context);
  }

  void recordEpochStart() {
    epochStartNanos = clock.getNanos();
  }

  void recordLeadershipStart() {
    leaderSinceNanos = clock.getNanos();
    removalGuard.setRequests(List.of());
  }

  void changeView(GroupState state, Roster roster) {
    if (!liveness.hasMajority()) {
      return;
    }
    Membership membership = state.membership();
    EvictionPolicy.Assessment assessment =
        evictionPolicy.assessMembers(membership, roster, clock.getNanos() - leaderSinceNanos);
    List<Removal> leaves = listLeaveRequests(state);
    List<Removal> evictions = listEvictionRequests(membership);
    removalGuard.setRequests(
        selectRemovalsOf(
            membership.voters(), Stream.concat(evictions.stream(), leaves.stream()).toList()));
    Map<Long, Removal> removals = new LinkedHashMap<>();
    selectRemovalsOf(membership.listMembers(), assessment.removals())
        .forEach(it -> removals.putIfAbsent(it.memberId(), it));
    removalGuard.addSafeRemovals(evictions, removals);
    if (removals.isEmpty()) {
      resignIfFaulty(assessment, state.getEpoch(), roster);
      // Joins and leaves wait after a view change, so that they share the next one.
      long batchNanos = roster.getMembers().size() * liveness.getTiming().getBatchDelayNanos();
      if (clock.getNanos() - epochStartNanos < batchNanos) {
        return;
      }
    } else if (!liveness.hasMajorityWithout(List.copyOf(removals.keySet()))) {
      return;
    }
    if (!removals.isEmpty() && awaitsPreparedRemoval(state, roster, removals.keySet())) {
      return;
    }
    if (!leaves.isEmpty()
        && DrainedNodes.listNodes(state, roster, statuses).stream().noneMatch(roster::isEligible)) {
      addLeaves(membership, leaves, removals);
    }
    var change =
        new Command.ChangeView(
            state.getEpoch(),
            joiners.listAdmissible(membership).stream().filter(it -> !hasSilentNode(it)).toList(),
            learnerPolicy.selectPromotions(membership, removals.keySet()),
            List.copyOf(removals.values()));
    if (!change.isEmpty()
        || (!viewChanger.tryPrepare(listImpendingRemovals(state, roster), state)
            && pollReviewDue(state))) {
      viewChanger.run(change, state);
    }
  }

  /** A further node would postpone a prepared removal that no tolerated pause explains. */
  private List<Removal> listImpendingRemovals(GroupState state, Roster roster) {
    List<Removal> removals = evictionPolicy.listImpendingRemovals(state.membership(), roster);
    Optional<DurableView> prepared = state.durability().flatMap(Durability::getPreparedView);
    if (prepared.isEmpty()) {
      return removals;
    }
    Set<Long> preparedIds = DurableView.collectIds(prepared.get().voters());
    List<Removal> preparedRemovals =
        removals.stream().filter(it -> !preparedIds.contains(it.memberId())).toList();
    long minNanos =
        TimingConfig.DEFAULT.toleratedPauseNanos() + TimingConfig.DEFAULT.getStallTimeoutNanos();
    return state.membership().listNodesOf(listMembers(preparedRemovals, state)).stream()
            .anyMatch(node -> liveness.getUnansweredNanos(node) >= minNanos)
        ? preparedRemovals
        : removals;
  }

  private static List<Peer> listMembers(List<Removal> removals, GroupState state) {
    return removals.stream()
        .flatMap(it -> state.membership().findMember(it.memberId()).stream())
        .toList();
  }

  /**
   * Choosing the archive members takes several passes over all members. While the group is stable
   * that depends only on the statuses, so it runs at their rate, and not at every tick.
   */
  private boolean pollReviewDue(GroupState state) {
    boolean isStable =
        state.equals(reviewedState)
            && state.durability().filter(it -> it.prepared() || !it.established()).isEmpty()
            && !flow.isWaitingForArchives()
            && liveness.listSilentNodes().isEmpty();
    if (isStable
        && clock.getNanos() - reviewNanos < liveness.getTiming().getHeartbeatIntervalNanos()) {
      return false;
    }
    reviewedState = state;
    reviewNanos = clock.getNanos();
    return true;
  }

  /**
   * Tells whether the prepared view also omits a node that is about to be evicted. Waiting for that
   * is shorter than preparing a view with the node, and then another without it.
   */
  private boolean awaitsPreparedRemoval(GroupState state, Roster roster, Set<Long> removedIds) {
    return state.durability().flatMap(Durability::getPreparedView).stream()
        .map(view -> DurableView.collectIds(view.voters()))
        .anyMatch(
            preparedIds ->
                roster.getVoters().stream()
                    .filter(evictionPolicy::isEvictionImminent)
                    .flatMap(
                        node ->
                            state
                                .membership()
                                .findNode(node.id())
                                .orElseThrow()
                                .voterIds()
                                .stream())
                    .anyMatch(id -> !preparedIds.contains(id) && !removedIds.contains(id)));
  }

  /** The leavers stay while most of the others have a gap to fill. */
  private void addLeaves(Membership membership, List<Removal> leaves, Map<Long, Removal> removals) {
    Map<Long, Removal> extended = new LinkedHashMap<>(removals);
    removalGuard.addSafeRemovals(leaves, extended);
    if (!leaves.isEmpty() && stableSlots.keepsState(membership, extended.keySet())) {
      removals.putAll(extended);
    }
  }

  /** Such a joiner could be evicted with its node before it has given up on that node. */
  private boolean hasSilentNode(Joiner joiner) {
    return liveness.listSilentNodes().stream().anyMatch(node -> node.id() == joiner.nodeId());
  }

  /** A new leader first observes for itself, which also limits the rate of resignations. */
  private void resignIfFaulty(EvictionPolicy.Assessment assessment, long epoch, Roster roster) {
    long selfId = roster.getSelf().id();
    if (assessment.isLeaderFaulty()
        && clock.getNanos() - leaderSinceNanos
            >= liveness.getTiming().getMaxHealthySilenceNanos()) {
      resignation.submit(new Command.ChangeRoles(epoch, selfId, List.of(selfId), List.of()));
    }
  }

  /** Returns the evictions of members that may be running. */
  private List<Removal> listEvictionRequests(Membership membership) {
    List<Removal> requests = new ArrayList<>(flow.listLagRemovals());
    requests.addAll(learnerPolicy.listRemovals(membership));
    operatorEviction.findRemoval().ifPresent(requests::add);
    return selectRemovalsOf(membership.listMembers(), requests);
  }

  /** A status may still name a member that has been removed. */
  private static List<Removal> selectRemovalsOf(List<Peer> members, List<Removal> removals) {
    if (removals.isEmpty()) {
      return removals;
    }
    Set<Long> memberIds = DurableView.collectIds(members);
    return removals.stream().filter(it -> memberIds.contains(it.memberId())).toList();
  }

  private boolean hasLeavingVoter(Membership membership) {
    for (Peer voter : membership.voters()) {
      if (statuses.findFreshReport(voter.id()).filter(ObservedMember::isLeaving).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * If all leave, one stays as the only voter. It has a complete archive, because a leaver's
   * application may be unable to take a snapshot. If possible, it is the leader's delegate.
   */
  private List<Removal> listLeaveRequests(GroupState state) {
    if (!hasLeavingVoter(state.membership())) {
      return List.of();
    }
    long delegateId = ownMembers.getDelegateId();
    Set<Long> syncedIds = archives.listMemberIds(ArchiveMember.State.SYNCED::equals);
    List<ObservedMember> voters =
        state.membership().voters().stream()
            .flatMap(it -> statuses.findFreshReport(it.id()).stream())
            .toList();
    List<ObservedMember> leavers =
        voters.stream()
            .filter(ObservedMember::isLeaving)
            .sorted(
                Comparator.comparing(
                    (ObservedMember it) -> it.report().memberId(),
                    Comparator.<Long, Boolean>comparing(syncedIds::contains)
                        .thenComparing(id -> id == delegateId)))
            .limit(Math.max(voters.size() - 1, 0))
            .toList();
    return stableSlots.keepLastSource(leavers, voters, state).stream()
        .map(it -> new Removal(it.report().memberId(), true, "it left"))
        .toList();
  }
}
