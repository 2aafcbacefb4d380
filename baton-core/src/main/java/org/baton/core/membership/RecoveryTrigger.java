package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.log.GroupLog;
import org.baton.core.state.Command;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Round;
import org.baton.spi.service.Transport;

/**
 * Decides when this member forces a recovery. Coordinators go first, in order, because their links
 * are warm; any voter follows if they are all gone.
 */
final class RecoveryTrigger {
  /** Lets an order module with its own elections go first. */
  private static final long VERIFIED_FAILURE_NANOS = MILLISECONDS.toNanos(30);

  private static final long STALL_NANOS = MILLISECONDS.toNanos(600);
  private static final long STALL_NANOS_PER_MEMBER = MILLISECONDS.toNanos(1);
  private static final long STANDBY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final long ORPHAN_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long CANDIDATE_NANOS_PER_VOTER = MICROSECONDS.toNanos(250);
  private static final int MAX_TIERED_LINKS = 4096;
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;
  private static final long LAST_RESORT_NANOS = SECONDS.toNanos(3);

  /**
   * Candidates allowed beyond the paced rate. Each one halves the probability that a random
   * minority includes all that start early enough for a removal within 5 s.
   */
  private static final int CANDIDATE_BURST_SIZE = 8;

  /**
   * A coordinator's frames count for this long after the last decision or beacon. Only those two
   * show that it can also receive.
   */
  private static final long BEACON_GRACE_NANOS = MILLISECONDS.toNanos(500);

  private final Peer self;
  private final GroupLog log;
  private final Transport transport;
  private final HealthTable health;
  private long coordinatorsChangedNanos;
  private long noMemberSealedNanos;
  private long lastBeaconNanos;

  RecoveryTrigger(ModuleContext context, Peer self, HealthTable health) {
    this.self = self;
    this.log = context.require(GroupLog.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.health = health;
  }

  void onRosterChanged(long nowNanos) {
    coordinatorsChangedNanos = nowNanos;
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
    if ((stalled || mustUnseal) && !yields) {
      List<Long> demoted = health.listDemotionCandidates(roster);
      boolean orderStalled =
          stalled
              && sealedTerm < 0
              && stallNanos < 2 * getStallTimeoutNanos(roster)
              && health.wasHealthySince(progress.lastProgressNanos(), roster);
      log.recover(new Command.Recover(self.id(), demoted, orderStalled), Math.max(sealedTerm, 0));
    }
  }

  void runAsVoter(Roster roster, long nowNanos) {
    GroupLog.Progress progress = log.getProgress();
    long stallNanos = getStallNanos(progress, nowNanos);
    if (stallNanos <= STALL_NANOS) {
      return;
    }
    int rank = roster.getRank(self.id());
    long timeoutNanos = STALL_NANOS + getCandidacyDelayNanos(roster, rank);
    if (stallNanos <= timeoutNanos) {
      return;
    }
    long graceEndNanos =
        Math.max(progress.lastProgressNanos(), lastBeaconNanos) + BEACON_GRACE_NANOS;
    List<Long> silentIds = new ArrayList<>();
    for (Peer coordinator : roster.getCoordinators()) {
      long heardNanos = Math.min(transport.getLastHeardNanos(coordinator), graceEndNanos);
      if (nowNanos - Math.max(heardNanos, coordinatorsChangedNanos) > timeoutNanos) {
        silentIds.add(coordinator.id());
      }
    }
    if (silentIds.size() == roster.getCoordinators().size()
        || stallNanos > LAST_RESORT_NANOS + rank * getCandidateIntervalNanos(roster)) {
      log.recover(new Command.Recover(self.id(), silentIds, false), 0);
    }
  }

  /**
   * A candidate connects to every member, so their number must grow slowly in a large group. The
   * first ranks start in tiers of doubling size. The others follow one at a time. Demoted ranks do
   * not count in the tiers, or each failover would take longer than the last. See
   * journal/eviction.md.
   */
  static long getCandidacyDelayNanos(Roster roster, int rank) {
    int voterCount = roster.getVoters().size();
    int tieredCount = Math.max(MAX_TIERED_LINKS / voterCount, 1);
    int eligibleRank =
        (int) roster.getVoters().stream().limit(rank).filter(roster::isEligible).count();
    if (eligibleRank < tieredCount && (rank < tieredCount || roster.isEligible(roster.getSelf()))) {
      return countBits(eligibleRank) * ORPHAN_DELAY_NANOS;
    }
    int index = getCandidateIndex(rank, voterCount);
    long pacedNanos = (index - CANDIDATE_BURST_SIZE) * getCandidateIntervalNanos(roster);
    return countBits(tieredCount) * ORPHAN_DELAY_NANOS
        + Math.max(index * ORPHAN_DELAY_NANOS, pacedNanos);
  }

  /**
   * Returns the index of {@code rank} in a permutation that descends from the last rank by a fixed
   * stride, modulo {@code voterCount}. The golden ratio makes it leave any range of failed ranks
   * within a few steps. A stride coprime to {@code voterCount} does the same for every n-th rank.
   */
  static int getCandidateIndex(int rank, int voterCount) {
    BigInteger modulus = BigInteger.valueOf(voterCount);
    BigInteger stride = BigInteger.valueOf(Math.round(voterCount / GOLDEN_RATIO));
    while (!stride.gcd(modulus).equals(BigInteger.ONE)) {
      stride = stride.subtract(BigInteger.ONE);
    }
    return Math.floorMod(
        (voterCount - 1 - rank) * stride.modInverse(modulus).longValue(), voterCount);
  }

  private static long getCandidateIntervalNanos(Roster roster) {
    return Math.max(ORPHAN_DELAY_NANOS, roster.getVoters().size() * CANDIDATE_NANOS_PER_VOTER);
  }

  private static int countBits(int value) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value);
  }

  /**
   * Returns the longest time until {@link #runAsVoter} must run again. The report interval of a
   * large group spans several tiers, which would otherwise start together.
   */
  long getMaxVoterTickNanos(Roster roster, long nowNanos) {
    long beaconDueNanos = StatusReporter.STALL_NANOS + StatusReporter.getIntervalNanos(roster);
    return getStallNanos(log.getProgress(), nowNanos) > beaconDueNanos
        ? ORPHAN_DELAY_NANOS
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
