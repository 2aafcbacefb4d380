package org.baton.core.member.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.core.member.archive.RecordKeeper;
import org.baton.core.member.join.PollTiming;
import org.baton.core.member.join.RequestThrottle;
import org.baton.core.member.restart.RestartMessage.Proposal;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.DurableView;
import org.baton.core.state.Generation;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.MemberRecord;
import org.baton.spi.service.Channel;
import org.jspecify.annotations.Nullable;

/**
 * One member's attempt to win the next generation, as an instance of Paxos. Its ballot fences a
 * {@link RestartQuorum}. Its proposal then makes their history as durable as a delivered message,
 * and outranks every earlier attempt, so that the history may be replayed.
 */
final class Candidacy {
  /**
   * How long a quorum waits for the other directories, and a forced restart for any. They expose a
   * second fault, or an old copy from the time when its member was alone.
   */
  private static final long GRACE_NANOS = SECONDS.toNanos(2);

  /** Forced restarts that cannot reach each other must not pick the same generation. */
  private static final int FORCED_STEP_RANGE = 1_000_000;

  /** Limits the concurrent copies, because their source spools each file that it sends. */
  private static final int MAX_SUBSTITUTE_COUNT = 4;

  private static final int MAX_BACKOFF_DOUBLING_COUNT = 6;

  /** A generation that this member may start. {@code record} is the highest that it knows. */
  record Decision(Restart restart, ArchiveReplay replay, ViewRecord record) {}

  private final Peer self;
  private final RecordKeeper records;
  private final HistoryCopier copier;
  private final Channel<RestartMessage> channel;

  /** A status that follows a proposal or a stop counts as its answer. */
  private final RequestThrottle<RestartStatus> throttle = new RequestThrottle<>();

  private int lostBallotCount;
  private long nextBallotNanos = Long.MIN_VALUE;
  private MemberRecord.@Nullable Ballot ballot;
  private @Nullable Proposal proposal;
  private OptionalLong quorumNanos = OptionalLong.empty();
  private OptionalLong forcedNanos = OptionalLong.empty();
  private long proposalNanos;
  private boolean hasProposalTimedOut;
  private Optional<String> unmetRequirement = Optional.empty();

  Candidacy(
      Peer self, RecordKeeper records, HistoryCopier copier, Channel<RestartMessage> channel) {
    this.self = self;
    this.records = records;
    this.copier = copier;
    this.channel = channel;
  }

  /** Returns the ballot to ask others for, once this member has synced its own promise. */
  Optional<MemberRecord.Ballot> getBallot() {
    return records.getSynced().map(MemberRecord::promise).filter(promise -> promise.equals(ballot));
  }

  Optional<String> getUnmetRequirement() {
    return unmetRequirement;
  }

  void recordStatus(Peer source, long nowNanos) {
    throttle.recordAnswer(source, nowNanos);
  }

  void force(long nowNanos) {
    withdraw();
    forcedNanos = OptionalLong.of(nowNanos);
  }

  void withdraw() {
    ballot = null;
    proposal = null;
    quorumNanos = OptionalLong.empty();
    forcedNanos = OptionalLong.empty();
    hasProposalTimedOut = false;
    unmetRequirement = Optional.empty();
  }

  /** Tells whether a restart has been both possible and necessary for long enough. */
  boolean isRestartDue(RestartQuorum answering, long nowNanos) {
    unmetRequirement = answering.findUnmetRequirement();
    if (unmetRequirement.isPresent() || answering.table().hasSurvivingMajority()) {
      quorumNanos = OptionalLong.empty();
      return false;
    }
    quorumNanos = OptionalLong.of(quorumNanos.orElse(nowNanos));
    return answering.isUnanimous() || nowNanos - quorumNanos.getAsLong() >= GRACE_NANOS;
  }

  /** Takes the next step, on a waiting member. */
  Optional<Decision> advance(RestartQuorum answering, long nowNanos) {
    RestartStatusTable table = answering.table();
    if (proposal != null && forcedNanos.isPresent() && nowNanos - proposalNanos >= GRACE_NANOS) {
      // Directories that answer may be unable to store it. The forced restart needs a new ballot.
      hasProposalTimedOut = true;
      ballot = null;
      proposal = null;
    }
    if (proposal != null) {
      return advanceProposal(proposal, table, nowNanos);
    }
    if (!isRestartDue(answering, nowNanos) && forcedNanos.isEmpty()) {
      return Optional.empty();
    }
    sendThrottled(
        table.selectEntries(RestartStatus::isStalled), new RestartMessage.Stop(), table, nowNanos);
    updateBallot(table, nowNanos);
    MemberRecord.Ballot own = getBallot().orElse(null);
    if (own == null) {
      return Optional.empty();
    }
    RestartQuorum fenced =
        new RestartQuorum(table, it -> it.hasAnswered(own), answering.silentSeeds());
    Optional<String> unmetByPromises = fenced.findUnmetRequirement();
    if (unmetByPromises.isEmpty() && !hasProposalTimedOut) {
      proposalNanos = nowNanos;
      proposal = createProposal(table, own);
      return advanceProposal(proposal, table, nowNanos);
    }
    List<Peer> pending = table.listMembers(fenced.hasAnswered().negate());
    if (unmetRequirement.isEmpty() && unmetByPromises.isPresent()) {
      unmetRequirement =
          Optional.of("the restart is not yet promised by " + RestartQuorum.formatNames(pending));
    }
    boolean isForceDue =
        forcedNanos.isPresent()
            && nowNanos - forcedNanos.getAsLong() >= GRACE_NANOS
            && pending.isEmpty();
    return isForceDue ? advanceForcedRestart(own, fenced) : Optional.empty();
  }

  /**
   * Records {@code offered} unless this directory has promised a later generation. A directory that
   * has lost its identities answers for them again from then on, because it has caught up.
   */
  void acceptProposal(Proposal offered) {
    ViewRecord record = offered.record();
    if (!records.canAccept(record)) {
      return;
    }
    List<Long> assignedIds =
        new ArrayList<>(offered.assignedIds().getOrDefault(self.id(), List.of()));
    if (proposal != null) {
      // If the replay fails, this lets the next attempt prefer another directory.
      assignedIds.add(self.id());
    }
    List<Long> ownIds = new ArrayList<>(assignedIds);
    records.getLatest().map(MemberRecord::memberIds).ifPresent(ownIds::addAll);
    if (!offered.hasArchiveMember(ownIds) || copier.copyTail(offered.history())) {
      records.recordView(record, assignedIds);
    }
    if (offered.substituteIds().contains(self.id())) {
      copier.copyTail(offered.history());
    }
  }

  /** Starts again with a new ballot if the end of the available history has changed. */
  private Optional<Decision> advanceProposal(
      Proposal original, RestartStatusTable table, long nowNanos) {
    ViewRecord record = original.record();
    long generation = record.version().generation();
    ArchivePosition end = original.history().end();
    PooledHistory history =
        table
            .findHistory()
            .filter(
                it ->
                    it.generation().equals(original.history().generation()) && it.end().equals(end))
            .orElse(null);
    if (history == null || table.getFencedGeneration() > generation) {
      abandonBallot(table, nowNanos);
      return Optional.empty();
    }
    Proposal current =
        new Proposal(
            record,
            history,
            new DirectoryMatching(table).assignIds(record),
            selectSubstitutes(original, history, table));
    sendThrottled(selectRecipients(current, table), current, table, nowNanos);
    acceptProposal(current);

    List<List<Long>> accepting = table.listDirectories(it -> it.hasRecorded(record));
    Optional<ArchiveReplay> replay =
        table.listMembers(it -> it.hasRecorded(record)).contains(self)
            ? copier.prepareReplay(history)
            : Optional.empty();
    List<List<Long>> holders =
        table.listDirectories(it -> it.hasRecorded(record) && history.isHeldBy(it.inventory()));
    if (replay.isPresent()
        && (current.isCommittedBy(accepting) || current.isCommittedByHolders(holders))) {
      Restart restart = new Restart(generation, end.lastIndex(), false, List.of());
      return Optional.of(new Decision(restart, replay.get(), record));
    }
    List<Peer> missing =
        Stream.concat(record.listVoters().stream(), record.listArchiveMembers().stream())
            .distinct()
            .filter(it -> accepting.stream().noneMatch(ids -> ids.contains(it.id())))
            .toList();
    unmetRequirement =
        Optional.of(
            "the restart is not yet stored by "
                + RestartQuorum.formatNames(missing.isEmpty() ? List.of(self) : missing));
    return Optional.empty();
  }

  /** Returns the next voters to copy {@code history}, if too few archive members can store it. */
  private static List<Long> selectSubstitutes(
      Proposal current, PooledHistory history, RestartStatusTable table) {
    if (current.hasArchiveMajorities(
        table.listDirectories(it -> !it.copyFailed() || history.isHeldBy(it.inventory())))) {
      return List.of();
    }
    return table
        .selectEntries(
            it ->
                it.getMemberIds().stream().anyMatch(current.record()::hasVoter)
                    && !current.hasArchiveMember(it.getMemberIds())
                    && !history.isHeldBy(it.inventory()))
        .sorted(Comparator.comparing(it -> it.status().copyFailed()))
        .limit(MAX_SUBSTITUTE_COUNT)
        .map(it -> it.member().id())
        .toList();
  }

  /** Asks for no copy if the others suffice, because it uses the space for the next snapshot. */
  private Stream<RestartStatusTable.Entry> selectRecipients(
      Proposal current, RestartStatusTable table) {
    Predicate<RestartStatus> isReady =
        it ->
            !it.isStalled()
                && !it.getMemberIds().isEmpty()
                && (!current.hasArchiveMember(it.getMemberIds())
                    || current.history().isHeldBy(it.inventory()));
    boolean needsCopies = !current.isCommittedBy(table.listDirectories(isReady));
    return table
        .selectEntries(it -> needsCopies || isReady.test(it))
        .filter(
            it ->
                !it.status().hasRecorded(current.record())
                    || current.substituteIds().contains(it.member().id())
                    || current.assignedIds().containsKey(it.member().id()));
  }

  /** A recipient whose status has changed may be ready for its next step. */
  private void sendThrottled(
      Stream<RestartStatusTable.Entry> recipients,
      RestartMessage message,
      RestartStatusTable table,
      long nowNanos) {
    PollTiming timing = table.computeTiming();
    throttle.removeExpired(timing, nowNanos);
    List<Peer> destinations = new ArrayList<>();
    for (RestartStatusTable.Entry entry : recipients.toList()) {
      if (!entry.member().equals(self)
          && throttle.tryAcquire(
              entry.member(), entry.status().withoutConclusions(), timing, nowNanos)) {
        destinations.add(entry.member());
      }
    }
    channel.send(destinations, message);
  }

  private Optional<Decision> advanceForcedRestart(MemberRecord.Ballot own, RestartQuorum fenced) {
    Optional<PooledHistory> history = fenced.table().findHistory();
    Optional<ArchiveReplay> replay = history.flatMap(copier::prepareReplay);
    if (replay.isEmpty()) {
      return Optional.empty();
    }
    Restart restart =
        new Restart(
            own.generation(),
            history.orElseThrow().end().lastIndex(),
            true,
            fenced.listMissingArchives());
    return records.beginForcedRestart(restart)
        ? Optional.of(new Decision(restart, replay.get(), fenced.table().getRecord()))
        : Optional.empty();
  }

  /** Repeats the views of the highest record under the ballot's generation. */
  private static Proposal createProposal(RestartStatusTable table, MemberRecord.Ballot own) {
    ViewRecord highest = table.getRecord();
    PooledHistory history = table.findHistory().orElseThrow();
    List<DurableView> views = new ArrayList<>();
    for (DurableView view : highest.views()) {
      long generation = view.generation() > 0 ? view.generation() : history.generation().number();
      views.add(
          new DurableView(
              view.voters(),
              view.archiveMembers(),
              generation,
              view.minIndex(),
              view.minRevision(),
              view.directoryIds()));
    }
    ViewRecord record =
        new ViewRecord(
            highest.groupId(),
            new ViewRecord.Version(own.generation(), 0),
            highest.epoch(),
            views,
            highest.departed(),
            highest.formerArchiveMembers(),
            highest.lineage(),
            highest.soleVoters());
    return new Proposal(record, history, Map.of(), List.of());
  }

  /** Keeps the ballot unless another member has used its generation, or a later one. */
  private void updateBallot(RestartStatusTable table, long nowNanos) {
    MemberRecord.Ballot current = ballot;
    long fenced =
        Math.max(
            table.getFencedGeneration(), records.getLatest().orElseThrow().getFencedGeneration());
    if (current != null) {
      if (fenced <= current.generation()
          && table
              .listMembers(
                  it ->
                      it.getFencedGeneration() == current.generation() && !it.hasAnswered(current))
              .isEmpty()
          && table.getRecord().version().generation() < current.generation()) {
        return;
      }
      abandonBallot(table, nowNanos);
    }
    if (nowNanos >= nextBallotNanos || forcedNanos.isPresent()) {
      long forcedStep = Generation.MIN_FORCED_STEP + Math.floorMod(self.id(), FORCED_STEP_RANGE);
      ballot =
          new MemberRecord.Ballot(fenced + (forcedNanos.isPresent() ? forcedStep : 1), self.id());
      records.promise(ballot);
    }
  }

  /**
   * From the second lost ballot on, the next one waits, so that one of two candidates that do not
   * hear each other can finish. The member's id serves as the jitter.
   */
  private void abandonBallot(RestartStatusTable table, long nowNanos) {
    long factor = (1L << Math.min(lostBallotCount++, MAX_BACKOFF_DOUBLING_COUNT)) - 1;
    long backoffNanos = factor * table.computeTiming().intervalNanos();
    nextBallotNanos = nowNanos + backoffNanos + Math.floorMod(self.id(), backoffNanos + 1);
    ballot = null;
    proposal = null;
  }
}
