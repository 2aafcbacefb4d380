package org.baton.core.node.failover;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.Status;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.Membership;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Round;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Decides whom this node observes, and when it opens a round.
 *
 * <p>A coordinator observes all nodes. Another node does so only as a <b>candidate</b>: the log has
 * stalled, and it reaches a neighbor but no predecessor in the {@link CandidateOrder}. Either opens
 * a round only while it reaches a majority, so a node that cannot win disturbs nobody. Nor does a
 * node that lags: its round would be decided, but it could not execute the opening slot.
 */
final class RecoveryTrigger {
  private static final long NEVER = Long.MAX_VALUE / 2;

  /** A stall of this length only causes a probe, so it need not grow with the round trip. */
  private static final long SUSPICION_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos() / 2;

  private enum Scope {
    WITNESSED_NODES,
    NEIGHBORS,
    ALL_NODES
  }

  private final Clock clock;
  private final Group group;
  private final GroupLog log;
  private final Transport transport;
  private final PeerLiveness liveness;
  private final Statuses statuses;
  private final Timer timer;
  private @Nullable Roster roster;
  private @Nullable CandidateOrder candidateOrder;
  private Scope scope = Scope.WITNESSED_NODES;
  private long scopeStartNanos;
  private long connectedSinceNanos = NEVER;
  private long deferringSinceNanos = NEVER;
  private long majoritySinceNanos = NEVER;
  private long sealedSinceNanos = NEVER;
  private long lastProbeNanos;
  private long lastMajorityProbeNanos;

  /** The last ordered message when this node last tried to open a round. */
  private long recoveryIndex = -1;

  private long recoveryEpoch;
  private long recoveryNanos;

  /** The highest executed slot in any status, and when it was first seen. */
  private long reportedSlot;

  private long reportedNanos;

  RecoveryTrigger(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    this.timer = new Timer(context, this::checkLog);
  }

  void updateRoster(Roster newRoster) {
    roster = newRoster;
    candidateOrder = new CandidateOrder(newRoster);
    setScope(candidateOrder.isCoordinator() ? Scope.ALL_NODES : Scope.WITNESSED_NODES);
    timer.schedule(0);
  }

  void stop() {
    timer.cancel();
  }

  private void setScope(Scope newScope) {
    scope = newScope;
    scopeStartNanos = clock.getNanos();
    connectedSinceNanos = NEVER;
    if (scope == Scope.ALL_NODES) {
      liveness.setSubjects(getRoster().getMembers());
      return;
    }
    majoritySinceNanos = NEVER;
    List<Peer> subjects = new ArrayList<>(getCandidateOrder().listWitnessedNodes());
    if (scope == Scope.NEIGHBORS) {
      subjects.addAll(getCandidateOrder().listNeighbors());
    }
    liveness.setSubjects(subjects);
  }

  private void checkLog() {
    GroupLog.Progress progress = log.getProgress();
    TimingConfig timing = liveness.getTiming();
    long stallNanos = clock.getNanos() - progress.lastProgressNanos();
    if (!getCandidateOrder().isCoordinator()) {
      Scope requiredScope = selectScope(stallNanos, timing);
      if (requiredScope != scope) {
        setScope(requiredScope);
      }
    }
    long tickNanos = timing.getNanosUntilTick(clock.getNanos());
    if (scope == Scope.ALL_NODES) {
      timer.schedule(stallNanos < SUSPICION_NANOS ? SUSPICION_NANOS - stallNanos : tickNanos);
      recoverIfStalled(progress, timing);
    } else {
      timer.schedule(Math.max(timing.getStallTimeoutNanos() - stallNanos, tickNanos));
    }
  }

  private Scope selectScope(long stallNanos, TimingConfig timing) {
    if (stallNanos
        < timing.getStallTimeoutNanos() + getCandidateOrder().getTierDelayNanos(timing)) {
      deferringSinceNanos = NEVER;
      return Scope.WITNESSED_NODES;
    }
    if (getCandidateOrder().hasTurn(stallNanos, timing)
        || getCandidateOrder().hasEarlyTurn(clock.getNanos() - deferringSinceNanos, timing)
        || (scope == Scope.ALL_NODES && liveness.hasMajority())) {
      return Scope.ALL_NODES;
    }
    List<Peer> responsiveNodes = liveness.listResponsiveNodes();
    if (responsiveNodes.stream().anyMatch(getCandidateOrder()::isPredecessor)) {
      deferringSinceNanos = Math.min(deferringSinceNanos, clock.getNanos());
      connectedSinceNanos = NEVER;
      scopeStartNanos = clock.getNanos();
      return scope == Scope.WITNESSED_NODES ? scope : Scope.NEIGHBORS;
    }
    if (scope == Scope.WITNESSED_NODES
        || (responsiveNodes.size() == 1 && !liveness.hasMajority())) {
      return Scope.NEIGHBORS;
    }
    // The predecessors get as long again as the first answer took, whatever the network's delay.
    connectedSinceNanos = Math.min(connectedSinceNanos, clock.getNanos());
    long waitNanos = Math.min(connectedSinceNanos - scopeStartNanos, timing.toleratedPauseNanos());
    return clock.getNanos() - connectedSinceNanos >= waitNanos ? Scope.ALL_NODES : scope;
  }

  private void recoverIfStalled(GroupLog.Progress progress, TimingConfig timing) {
    long nowNanos = clock.getNanos();
    if (!liveness.hasMajority() || progress.isLagging()) {
      majoritySinceNanos = NEVER;
      return;
    }
    majoritySinceNanos = Math.min(majoritySinceNanos, nowNanos);
    long activityNanos = Math.max(findProgressNanos(progress), progress.lastRecoveryNanos());
    long stallNanos = nowNanos - Math.max(activityNanos, majoritySinceNanos);
    long sealedTerm = findSealedTerm(progress.decidedRound());
    sealedSinceNanos = sealedTerm > 0 ? Math.min(sealedSinceNanos, nowNanos) : NEVER;
    if (progress.isLeaderWithoutRound()
        || nowNanos - sealedSinceNanos > timing.getRecoveryTimeoutNanos()
        || (stallNanos >= SUSPICION_NANOS && stallNanos >= getTimeoutNanos(progress, timing))) {
      recoveryIndex = group.getOrderedIndex();
      recoveryEpoch = progress.promisedRound().epoch();
      recoveryNanos = nowNanos;
      log.recover(new Command.Recover(getRoster().getSelf().id(), listDemotions()), sealedTerm);
    }
  }

  /**
   * Returns when this node last learned of a new decision. A failed leader's last decisions may
   * arrive much later by repair, although the statuses of other nodes have already shown them.
   */
  private long findProgressNanos(GroupLog.Progress progress) {
    if (liveness.getUnansweredNanos(getRoster().getLeader()) < getGapTimeoutNanos()) {
      return progress.lastProgressNanos();
    }
    if (isLeaderSuspectedByOthers() || isRecoveryVoid(progress)) {
      return Math.min(
          progress.lastProgressNanos(), transport.getLastHeardNanos(getRoster().getLeader()));
    }
    for (Status status : statuses.getFreshStatuses().values()) {
      if (status.executedSlot() > reportedSlot) {
        reportedSlot = status.executedSlot();
        reportedNanos = clock.getNanos();
      }
    }
    return log.getDecidedIndex() <= reportedSlot && liveness.isOverdue(getRoster().getLeader())
        ? Math.min(progress.lastProgressNanos(), reportedNanos)
        : progress.lastProgressNanos();
  }

  /** This node's round has decided a view change of the leader, which voids the opening slot. */
  private boolean isRecoveryVoid(GroupLog.Progress progress) {
    return progress.promisedRound().epoch() == recoveryEpoch + 1
        && transport.getLastHeardNanos(getRoster().getLeader()) < recoveryNanos;
  }

  /** The cause of the leader's silence is then not just its link to this node. */
  private boolean isLeaderSuspectedByOthers() {
    Peer leader = getRoster().getLeader();
    return liveness.isSuspected(leader)
        && statuses.getFreshStatuses().entrySet().stream()
            .filter(it -> !it.getKey().equals(getRoster().getSelf()))
            .anyMatch(it -> it.getValue().suspectIds().contains(leader.id()));
  }

  /** Each round that fails to open doubles the timeout, because a recovery adds load. */
  private long getTimeoutNanos(GroupLog.Progress progress, TimingConfig timing) {
    long predecessorCount =
        getCandidateOrder().listPredecessors().stream()
            .filter(this::isAnswering)
            .limit(Membership.COORDINATOR_COUNT)
            .count();
    long delayNanos = predecessorCount * timing.getStallTimeoutNanos();
    Peer responsible = getRoster().findMember(progress.responsibleId());
    if (responsible == null || verifyFailure(responsible, timing)) {
      return Math.max(delayNanos, getGapTimeoutNanos());
    }
    long pendingTermCount = progress.promisedRound().term() - progress.decidedRound().term();
    if (pendingTermCount == 0
        && responsible.equals(getRoster().getSelf())
        && group.getOrderedIndex() == recoveryIndex) {
      // Its last round ordered nothing, perhaps because its blocks reach nobody. Standbys go first.
      delayNanos += Membership.COORDINATOR_COUNT * timing.getStallTimeoutNanos();
    }
    return delayNanos
        + Backoff.computeDelayNanos(
            timing.getRecoveryTimeoutNanos(),
            timing.getMaxHealthySilenceNanos(),
            Math.clamp(pendingTermCount - 1, 0, Integer.MAX_VALUE));
  }

  /**
   * Tells whether the node that the log waits for {@link #hasFailed}. Sends the probes for that if
   * the periodic ones would come later.
   */
  private boolean verifyFailure(Peer responsible, TimingConfig timing) {
    if (hasFailed(responsible)) {
      if (!liveness.isOverdue(responsible)) {
        // A suspicion precedes the stall's timeout, which must not wait for the next tick.
        timer.schedule(timing.getBatchDelayNanos());
      }
      return true;
    }
    if (transport.getLastHeardNanos(responsible) > clock.getNanos() - SUSPICION_NANOS) {
      return false;
    }
    long unansweredNanos = liveness.getUnansweredNanos(responsible);
    if (unansweredNanos == 0 && isProbeDue(lastProbeNanos)) {
      lastProbeNanos = clock.getNanos();
      liveness.probeNow(List.of(responsible));
    } else if (2 * unansweredNanos >= getGapTimeoutNanos()
        && liveness.getSilenceNanos(responsible) == 0
        && isProbeDue(lastMajorityProbeNanos)) {
      // The answers arrive before the first probe is overdue.
      lastMajorityProbeNanos = clock.getNanos();
      liveness.probeNow(getRoster().getMembers());
    }
    if (unansweredNanos > 0) {
      timer.schedule(2 * timing.getBatchDelayNanos());
    }
    return false;
  }

  private boolean isProbeDue(long previousNanos) {
    return clock.getNanos() - previousNanos > liveness.getTiming().getResponseTimeoutNanos();
  }

  /** A node without a link to this one is not yet silent, but must not become a standby. */
  private List<Long> listDemotions() {
    return Stream.concat(
            getCandidateOrder().listPredecessors().stream().filter(node -> !isAnswering(node)),
            liveness.listSilentNodes().stream())
        .filter(getRoster()::isEligible)
        .map(Peer::id)
        .distinct()
        .toList();
  }

  private boolean isAnswering(Peer node) {
    return liveness.isResponsive(node) && !liveness.isOverdue(node) && !hasFailed(node);
  }

  /** It has ignored a probe, although a majority has answered a later one. */
  private boolean hasFailed(Peer node) {
    return liveness.isDown(node)
        || (liveness.getSilenceNanos(node) > 0
            && (liveness.isOverdue(node) || liveness.isSuspected(node)));
  }

  private long getGapTimeoutNanos() {
    return liveness.getTiming().getGapTimeoutNanos(liveness.getMinRoundTripNanos());
  }

  /**
   * On the leader, returns the highest term of a node that has promised a round which never opened,
   * or 0. Such a node cannot vote until a later round opens.
   */
  private long findSealedTerm(Round decidedRound) {
    if (!getRoster().getLeader().equals(getRoster().getSelf())) {
      return 0;
    }
    return statuses.getFreshStatuses().values().stream()
        .map(Status::promisedRound)
        .filter(round -> round.epoch() == decidedRound.epoch() && round.isAfter(decidedRound))
        .mapToLong(Round::term)
        .max()
        .orElse(0);
  }

  private Roster getRoster() {
    return requireNonNull(roster);
  }

  private CandidateOrder getCandidateOrder() {
    return requireNonNull(candidateOrder);
  }
}
