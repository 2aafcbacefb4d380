package org.baton.core.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.core.admission.PendingJoiners;
import org.baton.core.block.Lanes;
import org.baton.core.flow.Flow;
import org.baton.core.log.GroupLog;
import org.baton.core.log.RepeatedCommand;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Joiner;
import org.baton.core.state.Membership;
import org.baton.core.state.Removal;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;

/** The leader's duties: checkpoints, role changes and view changes, all as ordered commands. */
final class Leadership {
  private static final long CHECKPOINT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long RESTORE_DELAY_NANOS = SECONDS.toNanos(3);
  private static final long URGENT_RESTORE_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** Joins and leaves wait for this long after a view change, so that they share the next one. */
  private static final long BATCH_NANOS_PER_MEMBER = MILLISECONDS.toNanos(2);

  private final Peer self;
  private final GroupLog log;
  private final Lanes lanes;
  private final Flow flow;
  private final HealthTable health;
  private final LagPolicy lagPolicy;

  private final OverloadPolicy overloadPolicy;
  private final EvictionPolicy evictionPolicy;
  private final ModuleFaultPolicy moduleFaultPolicy;
  private final OperatorEviction operatorEviction;
  private final PendingJoiners joiners;
  private final ViewChanger viewChanger;
  private final RepeatedCommand roleChange;
  private List<Removal> lagRemovals = List.of();
  private long nextCheckpointNanos;
  private long epochStartNanos;
  private long rolesChangedNanos;

  Leadership(
      ModuleContext context,
      Peer self,
      HealthTable health,
      LagPolicy lagPolicy,
      PendingJoiners joiners) {
    this.self = self;
    this.log = context.require(GroupLog.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.health = health;
    this.lagPolicy = lagPolicy;

    this.overloadPolicy = new OverloadPolicy(health.getEntries(), lagPolicy);
    this.evictionPolicy = new EvictionPolicy(health, self);
    this.moduleFaultPolicy = new ModuleFaultPolicy(context, health);
    this.operatorEviction = new OperatorEviction(health);
    this.joiners = joiners;
    this.viewChanger = new ViewChanger(context, health);
    this.roleChange = new RepeatedCommand(context);
  }

  void onRosterChanged(boolean epochChanged, long nowNanos) {
    rolesChangedNanos = nowNanos;
    roleChange.reset();
    lagRemovals = List.of();
    if (epochChanged) {
      epochStartNanos = nowNanos;
    }
  }

  OperatorEviction getOperatorEviction() {
    return operatorEviction;
  }

  /** Runs on the first responsive coordinator. A standby only demotes those ahead of it. */
  void run(GroupState state, Roster roster, long nowNanos) {
    moduleFaultPolicy.reportFaultyInstallations(state.deployment(), roster);
    changeRoles(state, roster, nowNanos);
    if (!roster.getLeader().equals(self)) {
      return;
    }
    if (nowNanos >= nextCheckpointNanos) {
      nextCheckpointNanos = nowNanos + CHECKPOINT_INTERVAL_NANOS;
      submitCheckpoint(roster, nowNanos);
    }
    if (health.hasMajorityContact() && !evictionPolicy.isOwnLinkFaulty(nowNanos)) {
      changeView(state, roster, nowNanos);
    }
  }

  private void submitCheckpoint(Roster roster, long nowNanos) {

    LagPolicy.Assessment lag = lagPolicy.assess(roster, nowNanos, lanes.getStatistics());
    lagRemovals = lag.removals();
    log.submit(new Command.Checkpoint(lag.stableSlot(), health.listSilences(roster)));
  }

  private void changeRoles(GroupState state, Roster roster, long nowNanos) {
    Membership membership = state.membership();
    Set<Long> ineligibleIds = moduleFaultPolicy.listIneligibleIds(state.deployment(), roster);
    List<Long> demoted =
        evictionPolicy.isOwnLinkFaulty(nowNanos)
            ? List.of(self.id())
            : health.listVerifiedDemotions(roster);
    if (demoted.isEmpty()) {
      demoted =
          health.listIds(it -> ineligibleIds.contains(it.peer.id()) && roster.isEligible(it.peer));
    }
    if (demoted.isEmpty()) {
      demoted =
          overloadPolicy.selectDemotions(roster, membership.roles().demoted().size(), nowNanos);
    }
    // Standbys and relays are scarce while many members are demoted.
    boolean urgent =
        roster.getCoordinators().size()
                < Math.min(Membership.COORDINATOR_COUNT, roster.getVoters().size())
            || 2 * membership.roles().demoted().size() > roster.getVoters().size();
    long delayNanos = urgent ? URGENT_RESTORE_DELAY_NANOS : RESTORE_DELAY_NANOS;
    List<Long> restored = new ArrayList<>();
    for (Peer member : membership.roles().demoted()) {
      HealthTable.Entry entry = requireNonNull(health.find(member.id()));
      if (entry.getFreshStatus(nowNanos) != null
          && nowNanos - entry.responsiveSinceNanos > delayNanos
          && !ineligibleIds.contains(member.id())
          && lagPolicy.canTakeRoles(entry)
          && (urgent || !requireNonNull(entry.status).overloaded())) {
        restored.add(member.id());
      }
    }
    if (!demoted.isEmpty()
        || (!restored.isEmpty() && nowNanos - rolesChangedNanos > delayNanos / 3)) {
      roleChange.submit(new Command.ChangeRoles(membership.epoch(), self.id(), demoted, restored));
    }
  }

  private void changeView(GroupState state, Roster roster, long nowNanos) {
    List<Removal> removals = new ArrayList<>(evictionPolicy.listFailedMembers(nowNanos));
    removals.addAll(lagRemovals);
    removals.addAll(flow.listLagRemovals());
    operatorEviction.findRemoval(roster, nowNanos).ifPresent(removals::add);
    long batchNanos = roster.getMembers().size() * BATCH_NANOS_PER_MEMBER;
    if (removals.isEmpty() && nowNanos - epochStartNanos < batchNanos) {
      return;
    }
    Set<Long> removedIds = removals.stream().map(Removal::memberId).collect(Collectors.toSet());
    List<Long> readyLearnerIds = new ArrayList<>();
    List<Peer> leavers = new ArrayList<>();
    int responsiveCount = 0;
    int voterCount = 0;
    for (HealthTable.Entry entry : health.getEntries()) {
      long memberId = entry.peer.id();
      Status status = entry.getFreshStatus(nowNanos);
      if (removedIds.contains(memberId)) {
        continue;
      }
      if (roster.isVoter(memberId)) {
        voterCount++;
        responsiveCount += status != null ? 1 : 0;
        if (status != null && status.leaving()) {
          leavers.add(entry.peer);
        }
      } else if (status != null && status.leaving()) {
        removals.add(new Removal(memberId, true, "it left"));
      } else if (status != null
          && status.ready()
          && hasJustReported(entry, roster, nowNanos)
          && lagPolicy.isPromotable(entry, nowNanos)) {
        readyLearnerIds.add(memberId);
      }
    }
    if (2 * responsiveCount <= voterCount) {
      return;
    }
    // The voters that stay must keep a responsive majority. The leader leaves last.
    leavers.sort(Comparator.comparing(self::equals));
    for (Peer leaver : leavers) {
      if (2 * (responsiveCount - 1) > voterCount - 1) {
        responsiveCount--;
        voterCount--;
        removals.add(new Removal(leaver.id(), true, "it left"));
      }
    }
    List<Long> promoted = selectPromotions(readyLearnerIds, removedIds, roster);
    List<Joiner> admitted = joiners.listAdmissible(state.membership());
    viewChanger.run(
        new Command.ChangeView(state.getEpoch(), admitted, promoted, removals),
        state,
        roster,
        nowNanos);
  }

  /** Promoting a learner that has crashed can cost the group its majority. */
  private static boolean hasJustReported(HealthTable.Entry entry, Roster roster, long nowNanos) {
    return nowNanos - entry.statusNanos < 2 * StatusReporter.getIntervalNanos(roster);
  }

  /**
   * Keeps every voter able to catch up from any other: all have reached the epoch that admitted the
   * newest. Otherwise a majority could survive in which nobody holds the slots that one of them
   * lacks.
   */
  private List<Long> selectPromotions(List<Long> learnerIds, Set<Long> removedIds, Roster roster) {
    if (learnerIds.isEmpty()) {
      return List.of();
    }
    long minEpoch = Long.MAX_VALUE;
    long maxEntryEpoch = 0;
    List<Long> memberIds =
        health.listIds(e -> roster.isVoter(e.peer.id()) && !removedIds.contains(e.peer.id()));
    memberIds.addAll(learnerIds);
    List<Long> promoted = new ArrayList<>();
    for (long memberId : memberIds) {
      Status status = requireNonNull(health.find(memberId)).status;
      if (status == null) {
        return List.of();
      }
      if (!roster.isVoter(memberId)) {
        if (status.entryEpoch() > minEpoch || status.epoch() < maxEntryEpoch) {
          continue;
        }
        promoted.add(memberId);
      }
      minEpoch = Math.min(minEpoch, status.epoch());
      maxEntryEpoch = Math.max(maxEntryEpoch, status.entryEpoch());
    }
    return promoted;
  }
}
