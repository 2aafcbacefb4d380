package org.baton.core.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.log.GroupLog;
import org.baton.core.state.Command;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Round;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this member forces a recovery. Coordinators go first, in order, because their links
 * are warm; any voter follows if they are all gone.
 */
final class RecoveryTrigger {
  /** The stall after which a proposer or a candidate that has missed a ping is replaced. */
  private static final long VERIFIED_FAILURE_NANOS = MILLISECONDS.toNanos(30);

  private static final long STALL_NANOS = MILLISECONDS.toNanos(600);
  private static final long STALL_NANOS_PER_MEMBER = MILLISECONDS.toNanos(1);
  private static final long STANDBY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final long LAST_RESORT_NANOS = SECONDS.toNanos(3);

  /**
   * A coordinator's frames count for this long after the last decision or beacon. Only those two
   * show that it can also receive.
   */
  private static final long BEACON_GRACE_NANOS = MILLISECONDS.toNanos(500);

  /**
   * A voter pings the coordinators for this long before its candidacy, whose handshakes can occupy
   * it for seconds. Standbys send it nothing otherwise.
   */
  private static final long VERIFICATION_NANOS = MILLISECONDS.toNanos(600);

  private final Peer self;
  private final Channel<HealthMessage> channel;
  private final GroupLog log;
  private final Transport transport;
  private final HealthTable health;
  private final PredecessorProbe probe;
  private @Nullable CandidateOrder candidateOrder;
  private long coordinatorsChangedNanos;
  private long noMemberSealedNanos;
  private long lastBeaconNanos;

  RecoveryTrigger(
      ModuleContext context, Peer self, Channel<HealthMessage> channel, HealthTable health) {
    this.self = self;
    this.channel = channel;
    this.log = context.require(GroupLog.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.health = health;
    // Not every frame is an answer, because a voter that cannot receive still sends pings.
    this.probe =
        new PredecessorProbe(
            self,
            voters -> channel.send(voters, new HealthMessage.Ping()),
            voter -> requireNonNull(health.find(voter.id())).statusNanos);
  }

  void onRosterChanged(long nowNanos) {
    coordinatorsChangedNanos = nowNanos;
    candidateOrder = null;
  }

  void recordBeacon(long nowNanos) {
    lastBeaconNanos = nowNanos;
  }

  /** {@code standbyIndex} counts the responsive coordinators ahead of this one. */
  void runAsCoordinator(Roster roster, int standbyIndex, long nowNanos) {
    GroupLog.Progress progress = log.getProgress();
    long standbyDelayNanos =
        STANDBY_DELAY_NANOS + roster.getMembers().size() * STALL_NANOS_PER_MEMBER;
    long stallNanos = getStallNanos(progress, nowNanos) - standbyIndex * standbyDelayNanos;
    if (getStallNanos(progress, nowNanos) > health.getPingTimeoutNanos()
        && progress.responsibleId() != self.id()) {
      health.verifyResponsive(progress.responsibleId());
    }
    boolean turnIsLost = health.isUnresponsive(progress.responsibleId());
    long sealedTerm = findSealedTerm(progress, nowNanos);
    if (sealedTerm < 0) {
      noMemberSealedNanos = nowNanos;
    }
    boolean stalled =
        stallNanos > (turnIsLost ? VERIFIED_FAILURE_NANOS : getStallTimeoutNanos(roster));
    boolean mustUnseal = standbyIndex == 0 && nowNanos - noMemberSealedNanos > STALL_NANOS;
    // Two coordinators that can only send would otherwise supersede each other indefinitely, and
    // each new round postpones the candidates that can win.
    boolean yields =
        !health.hasMajorityContact() && progress.lastRecoveryNanos() > progress.lastProgressNanos();
    if ((stalled || mustUnseal || progress.isLeaderWithoutRound()) && !yields) {
      List<Long> demoted = health.listDemotionCandidates(roster);
      log.recover(new Command.Recover(self.id(), demoted), Math.max(sealedTerm, 0));
    }
  }

  void runAsVoter(Roster roster, long nowNanos) {
    GroupLog.Progress progress = log.getProgress();
    long stallNanos = getStallNanos(progress, nowNanos);
    if (stallNanos <= StatusReporter.STALL_NANOS) {
      return;
    }
    if (candidateOrder == null) {
      candidateOrder = new CandidateOrder(roster);
    }
    // A small group misses its beacon sooner, so its first three tiers start at STALL_NANOS.
    long baseTimeoutNanos = Math.min(getBeaconDueNanos(roster), STALL_NANOS);
    long timeoutNanos =
        Math.max(baseTimeoutNanos + candidateOrder.getDelayNanos(self), STALL_NANOS);
    long orphanedSinceNanos = nowNanos - stallNanos;
    for (Peer coordinator : roster.getCoordinators()) {
      orphanedSinceNanos = Math.max(orphanedSinceNanos, getContactNanos(coordinator, progress));
    }
    if (nowNanos - orphanedSinceNanos > timeoutNanos - VERIFICATION_NANOS) {
      channel.send(roster.getCoordinators(), new HealthMessage.Ping());
    }
    long probeStartNanos =
        orphanedSinceNanos + baseTimeoutNanos + candidateOrder.getPacingStartNanos();
    long lastResortNanos =
        LAST_RESORT_NANOS + roster.getRank(self.id()) * candidateOrder.getIntervalNanos();
    if (nowNanos - orphanedSinceNanos > timeoutNanos
        || (nowNanos > probeStartNanos
            && probe.run(candidateOrder.getPacedVoters(), probeStartNanos, nowNanos))) {
      recoverWithout(roster.getCoordinators().stream());
    } else if (stallNanos > Math.max(timeoutNanos, lastResortNanos)) {
      recoverWithout(
          roster.getCoordinators().stream()
              .filter(it -> nowNanos - getContactNanos(it, progress) > timeoutNanos));
    }
  }

  private void recoverWithout(Stream<Peer> coordinators) {
    log.recover(new Command.Recover(self.id(), coordinators.map(Peer::id).toList()), 0);
  }

  /** Returns the time from which {@code coordinator} counts as silent. */
  private long getContactNanos(Peer coordinator, GroupLog.Progress progress) {
    long graceEndNanos =
        Math.max(progress.lastProgressNanos(), lastBeaconNanos) + BEACON_GRACE_NANOS;
    long heardNanos = Math.min(transport.getLastHeardNanos(coordinator), graceEndNanos);
    return Math.max(heardNanos, coordinatorsChangedNanos);
  }

  /** Returns the stall by which this member has asked the coordinators for a beacon. */
  private static long getBeaconDueNanos(Roster roster) {
    return StatusReporter.STALL_NANOS + StatusReporter.getIntervalNanos(roster);
  }

  /**
   * Returns the longest time until {@link #runAsVoter} must run again. The report interval of a
   * large group spans several tiers, which would otherwise start together.
   */
  long getMaxVoterTickNanos(Roster roster, long nowNanos) {
    return getStallNanos(log.getProgress(), nowNanos) > getBeaconDueNanos(roster)
        ? CandidateOrder.TIER_INTERVAL_NANOS
        : Long.MAX_VALUE;
  }

  /**
   * Returns the highest term of a member that has promised a round which never opened, or -1. Such
   * a member cannot vote until a later round opens.
   */
  private long findSealedTerm(GroupLog.Progress progress, long nowNanos) {
    Round decided = progress.decidedRound();
    long term = -1;
    for (HealthTable.Entry entry : health.getEntries()) {
      Status status = entry.getFreshStatus(nowNanos);
      if (status != null
          && status.promisedRound().epoch() == decided.epoch()
          && status.promisedRound().isAfter(decided)) {
        term = Math.max(term, status.promisedRound().term());
      }
    }
    return term;
  }

  /** A recovery adds load, so a congested group waits longer before it starts one. */
  private long getStallTimeoutNanos(Roster roster) {
    return STALL_NANOS
        + roster.getMembers().size() * STALL_NANOS_PER_MEMBER
        + 2 * health.getPingTimeoutNanos();
  }

  private static long getStallNanos(GroupLog.Progress progress, long nowNanos) {
    return nowNanos - Math.max(progress.lastProgressNanos(), progress.lastRecoveryNanos());
  }
}
