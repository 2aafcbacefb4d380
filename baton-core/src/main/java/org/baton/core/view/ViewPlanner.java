package org.baton.core.view;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.baton.api.ArchiveMember;
import org.baton.api.Peer;
import org.baton.core.admission.PendingJoiners;
import org.baton.core.archive.Archives;
import org.baton.core.flow.Flow;
import org.baton.core.health.ObservedMember;
import org.baton.core.health.Statuses;
import org.baton.core.liveness.PeerLiveness;
import org.baton.core.log.RepeatedCommand;
import org.baton.core.node.NodeMembers;
import org.baton.core.state.Command;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.Joiner;
import org.baton.core.state.Membership;
import org.baton.core.state.Removal;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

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
  private final LearnerPolicy learnerPolicy;
  private final ViewChanger viewChanger;
  private final RepeatedCommand resignation;
  private final LongSupplier platformClock;

  /** By member id, the platform time at which this node learned that the voter leaves. */
  private final Map<Long, Long> leaveRequestNanos = new HashMap<>();

  private long epochStartNanos;
  private long leaderSinceNanos;

  ViewPlanner(
      ModuleContext context,
      LocalMember local,
      PendingJoiners joiners,
      OperatorEviction operatorEviction) {
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.ownMembers = context.require(NodeMembers.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.platformClock = local.platform()::nanoTime;
    this.joiners = joiners;
    this.operatorEviction = operatorEviction;
    this.evictionPolicy = new EvictionPolicy(context);
    this.learnerPolicy = new LearnerPolicy(context);
    this.viewChanger = new ViewChanger(context);
    this.resignation = new RepeatedCommand(context);
  }

  void recordEpochStart() {
    epochStartNanos = clock.getNanos();
  }

  void recordLeadershipStart() {
    leaderSinceNanos = clock.getNanos();
  }

  void changeView(GroupState state, Roster roster) {
    if (!liveness.hasMajority()) {
      return;
    }
    Membership membership = state.membership();
    EvictionPolicy.Assessment assessment = evictionPolicy.assessMembers(membership, roster);
    Map<Long, Removal> removals = collectEvictions(assessment.removals(), membership);
    if (removals.isEmpty()) {
      if (assessment.isLeaderFaulty()) {
        resign(state.getEpoch(), roster.getSelf().id());
      }
      // Joins and leaves wait after a view change, so that they share the next one.
      long batchNanos = roster.getMembers().size() * liveness.getTiming().getBatchDelayNanos();
      if (clock.getNanos() - epochStartNanos < batchNanos) {
        return;
      }
    } else if (!liveness.hasMajorityWithout(List.copyOf(removals.keySet()))) {
      return;
    }
    addLeavers(membership, removals);
    var change =
        new Command.ChangeView(
            state.getEpoch(),
            joiners.listAdmissible(membership).stream().filter(it -> !hasSilentNode(it)).toList(),
            learnerPolicy.selectPromotions(membership, removals.keySet()),
            List.copyOf(removals.values()));
    if (!change.isEmpty()
        || !viewChanger.tryPrepare(
            evictionPolicy.listImpendingRemovals(membership, roster), state)) {
      viewChanger.run(change, state);
    }
  }

  /** Such a joiner could be evicted with its node before it has given up on that node. */
  private boolean hasSilentNode(Joiner joiner) {
    return liveness.listSilentNodes().stream().anyMatch(node -> node.id() == joiner.nodeId());
  }

  /** A new leader first observes for itself, which also limits the rate of resignations. */
  private void resign(long epoch, long selfId) {
    if (clock.getNanos() - leaderSinceNanos >= liveness.getTiming().getMaxHealthySilenceNanos()) {
      resignation.submit(new Command.ChangeRoles(epoch, selfId, List.of(selfId), List.of()));
    }
  }

  /** Returns the removals by member id. A status may still name a member that has been removed. */
  private Map<Long, Removal> collectEvictions(List<Removal> failures, Membership membership) {
    Map<Long, Removal> removals = new LinkedHashMap<>();
    Consumer<Removal> collector = removal -> removals.putIfAbsent(removal.memberId(), removal);
    failures.forEach(collector);
    flow.listLagRemovals().forEach(collector);
    learnerPolicy.listRemovals(membership).forEach(collector);
    operatorEviction.findRemoval().ifPresent(collector);
    if (!removals.isEmpty()) {
      removals.keySet().retainAll(DurableView.collectIds(membership.listMembers()));
    }
    return removals;
  }

  /**
   * The voters that stay must keep a responsive majority. If all leave, the last one has a complete
   * archive, because a leaver's application may be unable to take a snapshot. If possible, it is
   * the leader's delegate.
   */
  private void addLeavers(Membership membership, Map<Long, Removal> removals) {
    long delegateId = ownMembers.getDelegateId();
    Set<Long> syncedIds = archives.listMemberIds(ArchiveMember.State.SYNCED::equals);
    List<Long> leaverIds =
        membership.voters().stream()
            .map(Peer::id)
            .filter(
                id -> statuses.findFreshReport(id).filter(ObservedMember::isLeaving).isPresent())
            .sorted(
                Comparator.<Long, Boolean>comparing(syncedIds::contains)
                    .thenComparing(id -> id == delegateId))
            .toList();
    leaveRequestNanos.keySet().retainAll(Set.copyOf(leaverIds));
    for (long leaverId : leaverIds) {
      List<Long> removedIds = new ArrayList<>(removals.keySet());
      removedIds.add(leaverId);
      // A voter that crashed silently before the request may still count as responsive.
      long requestNanos =
          leaveRequestNanos.computeIfAbsent(leaverId, _ -> platformClock.getAsLong());
      if (liveness.hasMajorityWithoutSince(removedIds, requestNanos)) {
        removals.putIfAbsent(leaverId, new Removal(leaverId, true, "it left"));
      }
    }
  }
}
