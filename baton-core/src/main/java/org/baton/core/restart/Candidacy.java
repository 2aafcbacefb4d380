package org.baton.core.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.core.archive.MemberRecord;
import org.baton.core.archive.RecordKeeper;
import org.jspecify.annotations.Nullable;

/**
 * The attempt of the member with the longest archive to win the next generation. Its ballot is the
 * first phase of Paxos. The second phase is the commit of the generation's first view.
 */
final class Candidacy {
  /**
   * How long a quorum waits for the other directories. They may hold later messages, and they
   * expose a directory that was restored from an old copy.
   */
  private static final long GRACE_NANOS = SECONDS.toNanos(2);

  /** A forced generation outranks any that the missing members may have reached on their own. */
  private static final long FORCED_GENERATION_STEP = 1000;

  /** What the candidate does next. */
  enum Step {
    WAIT,
    COLLECT_PROMISES,
    FOUND,
    FOUND_BY_FORCE
  }

  private final Peer self;
  private final RecordKeeper records;
  private MemberRecord.@Nullable Ballot ballot;
  private OptionalLong quorumNanos = OptionalLong.empty();
  private OptionalLong forcedNanos = OptionalLong.empty();

  Candidacy(Peer self, RecordKeeper records) {
    this.self = self;
    this.records = records;
  }

  /** Returns the ballot to ask others for, once this member has synced its own promise. */
  Optional<MemberRecord.Ballot> getBallot() {
    return records.getSynced().map(MemberRecord::promise).filter(promise -> promise.equals(ballot));
  }

  void force(long nowNanos) {
    ballot = null;
    forcedNanos = OptionalLong.of(nowNanos);
  }

  void withdraw() {
    ballot = null;
    quorumNanos = OptionalLong.empty();
    forcedNanos = OptionalLong.empty();
  }

  /** Tells whether a restart has been both possible and necessary for long enough. */
  boolean isRestartDue(Census census, long nowNanos) {
    if (!census.hasQuorum(_ -> true) || census.hasSurvivingMajority()) {
      quorumNanos = OptionalLong.empty();
      return false;
    }
    quorumNanos = OptionalLong.of(quorumNanos.orElse(nowNanos));
    PendingRestart summary = census.summarize();
    return (summary.missingVoters().isEmpty() && summary.missingArchives().isEmpty())
        || nowNanos - quorumNanos.getAsLong() >= GRACE_NANOS;
  }

  /** Runs on a waiting member. */
  Step advance(Census census, long nowNanos) {
    if (!isRestartDue(census, nowNanos) && forcedNanos.isEmpty()) {
      return Step.WAIT;
    }
    MemberRecord.Ballot own = raiseBallot(census);
    Predicate<Standing> hasPromised =
        standing -> standing.phase() == Standing.Phase.WAITING && standing.promise().equals(own);
    if (getBallot().isEmpty()) {
      return Step.COLLECT_PROMISES;
    }
    if (census.hasQuorum(hasPromised)) {
      return Step.FOUND;
    }
    boolean isForceDue =
        forcedNanos.isPresent()
            && nowNanos - forcedNanos.getAsLong() >= GRACE_NANOS
            && census.listMembers(hasPromised.negate()).isEmpty();
    return isForceDue ? Step.FOUND_BY_FORCE : Step.COLLECT_PROMISES;
  }

  /** Keeps the ballot unless another member has used its generation, or a later one. */
  private MemberRecord.Ballot raiseBallot(Census census) {
    MemberRecord.Ballot current = ballot;
    long fenced =
        Math.max(
            census.getFencedGeneration(), records.getLatest().orElseThrow().getFencedGeneration());
    if (current != null
        && fenced <= current.generation()
        && census
            .listMembers(
                it ->
                    it.getFencedGeneration() == current.generation()
                        && !it.promise().equals(current))
            .isEmpty()) {
      return current;
    }
    ballot =
        new MemberRecord.Ballot(
            fenced + (forcedNanos.isPresent() ? FORCED_GENERATION_STEP : 1), self.id());
    records.promise(ballot);
    return ballot;
  }
}
