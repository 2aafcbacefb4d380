package org.baton.core.node.log;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.service.PeerLiveness;
import org.baton.core.slot.Position;
import org.baton.core.slot.RunSequence;
import org.baton.core.state.Command;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.system.RelayedChannel;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Round;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Opens a round for a new leader, or after a stall, without any swappable module.
 *
 * <ol>
 *   <li>The candidate collects the promises of a majority, each with the end of the promiser's log.
 *   <li>It grants the round to the promiser with the highest log. That member holds every slot that
 *       an earlier round can decide, with its blocks, so nothing has to be fetched first.
 *   <li>The grantee appends the opening slot, after which the candidate proposes.
 *   <li>The candidate sends that slot to everyone, collects the votes, and announces the decision.
 * </ol>
 *
 * <p>After a round that did not open, the candidate instead grants to the lowest log that holds
 * every decidable slot. That drops the slots for whose blocks a majority has no memory.
 *
 * <p>There is no pre-vote, because a candidate has just had round trips with a majority.
 */
final class Election {
  private static final Logger LOG = PlainTextLogger.getLogger(Election.class);

  /**
   * A candidate that has missed a decision for this long, plus a round trip, is refused, so it
   * cannot disrupt.
   */
  private static final long STALE_CANDIDATE_NANOS =
      2 * TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  /** The slots before the decided index that are sent along with the opening slot. */
  private static final int OVERLAP_SLOTS = 2;

  sealed interface Message {
    Round round();
  }

  record Prepare(Round round, long decidedIndex) implements Message {}

  record Promise(Round round, Position held) implements Message {}

  record Refuse(Round round, Round promisedRound) implements Message {}

  record Grant(Round round, Position held, long decidedIndex, List<Command> commands)
      implements Message {}

  private enum Phase {
    PREPARING,
    GRANTED,
    DECIDING
  }

  private record Activity(Round round, Phase phase) {}

  private static final class Candidacy {
    final Round round;
    final PromiseTally tally = new PromiseTally();
    List<Command> commands = List.of();
    Phase phase = Phase.PREPARING;
    long deadlineNanos;
    boolean openingSlotSent;

    /** The last round did not open, perhaps because a majority cannot hold the slots it adopted. */
    boolean followsFailedRound;

    boolean hasRetried;

    Candidacy(Round round) {
      this.round = round;
    }

    boolean isAt(Round expectedRound, Phase expectedPhase) {
      return round.equals(expectedRound) && phase == expectedPhase;
    }

    boolean lacksPromises() {
      return phase == Phase.PREPARING;
    }
  }

  private final Peer self;
  private final Clock clock;
  private final PeerLiveness liveness;
  private final Supplier<Replica> replica;
  private final RelayedChannel<LogMessage> logChannel;
  private final LogRepair repair;
  private final RelayedChannel<Message> channel;
  private final Timer retryTimer;
  private final Backoff retryBackoff = new Backoff(TimingConfig.DEFAULT.getStallTimeoutNanos());
  private final Backoff phaseBackoff = new Backoff(TimingConfig.DEFAULT.removalDeadlineNanos());
  private final Counters.Counter recoveries;
  private @Nullable Candidacy candidacy;
  private @Nullable Activity lastActivity;
  private long highestTerm;
  private long backoffDeadlineNanos;
  private long lastRecoveryNanos;

  Election(
      ModuleContext context,
      LocalMember local,
      RelayedChannel<LogMessage> logChannel,
      LogRepair repair,
      Supplier<Replica> replica,
      BooleanSupplier hasEntered) {
    this.self = local.self();
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.replica = replica;
    this.logChannel = logChannel;
    this.repair = repair;
    this.channel =
        new RelayedChannel<>(
            context,
            ChannelIds.ELECTION,
            Message.class,
            (source, message) -> {
              if (hasEntered.getAsBoolean()) {
                onMessage(source, message);
              }
            });
    this.retryTimer = new Timer(context, this::retry);
    this.recoveries = local.counters().register("recoveries_opened");
  }

  void enterEpoch(Roster roster) {
    candidacy = null;
    highestTerm = 0;
  }

  long getLastRecoveryNanos() {
    return lastRecoveryNanos;
  }

  /** Starts a forced recovery, or keeps the current one alive with newer commands. */
  void recover(List<Command> commands, long minimumTerm) {
    long nowNanos = clock.getNanos();
    Candidacy current = candidacy;
    if (current != null) {
      if (current.lacksPromises()) {
        current.commands = commands;
        current.deadlineNanos = nowNanos + liveness.getTiming().getStallTimeoutNanos();
      }
      if (nowNanos < current.deadlineNanos) {
        return;
      }
    }
    if (nowNanos >= backoffDeadlineNanos) {
      recordRound(replica.get().getPromisedRound());
      long term = Math.max(highestTerm, minimumTerm) + 1;
      begin(new Round(replica.get().getEpoch(), term, 0, self.id()), commands);
    }
  }

  /** Sends this member's vote for an opening slot to the round's owner. */
  void reportVote() {
    Replica state = replica.get();
    Round round = state.getPromisedRound();
    Peer owner = state.getRoster().findMember(round.ownerId());
    int rank = state.getRoster().getRank(self.id());
    if (state.isElectionPending()
        && owner != null
        && !owner.equals(self)
        && state.getTally().getVote(rank) > 0) {
      logChannel.send(owner, new LogMessage.Votes(round, state.getTally().listVotesOf(rank)));
    }
  }

  /** The owner of the promised round sent slots, so its election is alive and awaits a vote. */
  void onOwnerChain() {
    recordActivity(replica.get().getPromisedRound(), Phase.DECIDING);
    reportVote();
  }

  /** Advances the candidacy after the log has changed. */
  void onLogChanged() {
    Candidacy current = candidacy;
    if (current == null || current.lacksPromises()) {
      return;
    }
    Replica state = replica.get();
    if (!state.getPromisedRound().equals(current.round)) {
      abandon();
    } else if (!state.isElectionPending()) {
      candidacy = null;
      recoveries.increment();
      logChannel.send(listOthers(), new LogMessage.Decision(state.getLog().getDecided()));
    } else if (current.phase == Phase.GRANTED
        && state.getLog().getLast().round().equals(current.round)) {
      enterPhase(current, Phase.DECIDING);
    }
  }

  private void begin(Round round, List<Command> commands) {
    if (!replica.get().getRoster().isVoter(self.id())) {
      return;
    }
    if (!replica.get().isElectionPending()) {
      phaseBackoff.reset();
    }
    LOG.debug("{} is a candidate for {} with {}", self, round, commands);
    Candidacy started = new Candidacy(round);
    started.commands = commands;
    started.followsFailedRound = replica.get().hasUndecidedOpeningSlot();

    started.deadlineNanos = clock.getNanos() + liveness.getTiming().getStallTimeoutNanos();
    candidacy = started;
    recordRound(round);
    retryBackoff.reset();
    transmit(started);
    grantIfMajority(started);
  }

  private void enterPhase(Candidacy current, Phase phase) {
    current.phase = phase;
    current.deadlineNanos =
        clock.getNanos() + phaseBackoff.recordAttempt(liveness.getTiming().getStallTimeoutNanos());
    retryBackoff.reset();
    transmit(current);
  }

  private void retry() {
    Candidacy current = candidacy;
    if (current == null) {
      return;
    }
    if (current.lacksPromises() && clock.getNanos() >= current.deadlineNanos) {
      candidacy = null;
    } else {
      current.hasRetried = true;
      transmit(current);
      if (current.lacksPromises()) {
        grantIfMajority(current);
      }
    }
  }

  private void transmit(Candidacy current) {
    Replica state = replica.get();
    long decidedIndex = state.getLog().getDecidedIndex();
    switch (current.phase) {
      case PREPARING ->
          channel.send(
              current.tally.listMissingVoters(state.getRoster()),
              new Prepare(current.round, decidedIndex));
      case GRANTED -> {
        Map.Entry<Peer, Position> best =
            current.followsFailedRound
                ? current.tally.findLowestSafePromise(state.getRoster())
                : current.tally.findHighestPromise();
        channel.send(
            best.getKey(),
            new Grant(current.round, best.getValue(), decidedIndex, current.commands));
      }
      case DECIDING -> sendOpeningSlot(current);
    }
    retryTimer.schedule(retryBackoff.recordAttempt(liveness.getTiming().getResponseTimeoutNanos()));
  }

  /** A retry is as small as possible, or it would queue behind itself in a large group. */
  private void sendOpeningSlot(Candidacy current) {
    Replica state = replica.get();
    SlotLog log = state.getLog();
    if (!current.openingSlotSent) {
      current.openingSlotSent = true;
      long firstIndex = log.getDecidedIndex() - OVERLAP_SLOTS;
      logChannel.send(listOthers(), state.readChain(state.getEpoch(), firstIndex));
      return;
    }
    Roster roster = state.getRoster();
    List<Peer> missingVoters =
        roster.getVoters().stream()
            .filter(voter -> state.getTally().getVote(roster.getRank(voter.id())) == 0)
            .toList();
    logChannel.send(missingVoters, state.readChain(state.getEpoch(), log.getLastIndex()));
  }

  private void onMessage(Peer source, Message message) {
    Replica state = replica.get();
    if (message.round().epoch() != state.getEpoch()) {
      if (message instanceof Prepare prepare) {
        reconcileEpochs(source, prepare.round().epoch(), prepare.decidedIndex());
      }
      return;
    }
    if (!state.getRoster().isVoter(source.id()) || !state.getRoster().isVoter(self.id())) {
      return;
    }
    switch (message) {
      case Prepare prepare -> onPrepare(source, prepare);
      case Promise promise -> onPromise(source, promise);
      case Refuse refuse -> onRefuse(refuse);
      case Grant grant -> onGrant(source, grant);
    }
  }

  private void reconcileEpochs(Peer candidate, long epoch, long decidedIndex) {
    if (epoch < replica.get().getEpoch()) {
      sendChain(candidate, epoch, decidedIndex);
    } else {
      // The candidate may need this member for its majority.
      repair.catchUpFrom(candidate);
    }
  }

  private boolean isStale(long decidedIndex) {
    long staleBeforeNanos =
        clock.getNanos() - STALE_CANDIDATE_NANOS - liveness.getTiming().roundTripNanos();
    return replica.get().getLog().wasDecidedBefore(decidedIndex + 1, staleBeforeNanos);
  }

  private void onPrepare(Peer candidate, Prepare prepare) {
    Replica state = replica.get();
    if (isStale(prepare.decidedIndex())) {
      sendChain(candidate, state.getEpoch(), prepare.decidedIndex());
    } else if (state.getPromisedRound().isAfter(prepare.round())) {
      channel.send(candidate, new Refuse(prepare.round(), state.getPromisedRound()));
    } else if (candidacy != null && candidacy.round.isAfter(prepare.round())) {
      channel.send(candidate, new Refuse(prepare.round(), candidacy.round));
    } else {
      candidacy = null;
      state.promise(prepare.round());
      recordActivity(prepare.round(), Phase.PREPARING);
      channel.send(candidate, new Promise(prepare.round(), state.getLog().getHeld()));
    }
  }

  private void onPromise(Peer voter, Promise promise) {
    Candidacy current = candidacy;
    if (current != null && current.isAt(promise.round(), Phase.PREPARING)) {
      current.tally.recordPromise(voter, promise.held());
      grantIfMajority(current);
    }
  }

  /** Each promise beyond a majority can show that further slots are not decided. */
  private void grantIfMajority(Candidacy current) {
    Roster roster = replica.get().getRoster();
    if (current.tally.hasMajority(roster)
        && (!current.followsFailedRound
            || current.hasRetried
            || current.tally.listMissingVoters(roster).stream()
                .noneMatch(liveness::isResponsive))) {
      grantRound(current);
    }
  }

  /** The candidate promises last, so an isolated member does not exclude itself from voting. */
  private void grantRound(Candidacy current) {
    Replica state = replica.get();
    if (state.getPromisedRound().isAfter(current.round)) {
      abandon();
      return;
    }
    state.promise(current.round);
    current.tally.recordPromise(self, state.getLog().getHeld());

    enterPhase(current, Phase.GRANTED);
  }

  private void onRefuse(Refuse refuse) {
    recordRound(refuse.promisedRound());
    if (candidacy != null && candidacy.round.equals(refuse.round())) {
      abandon();
    }
  }

  private void onGrant(Peer candidate, Grant grant) {
    Replica state = replica.get();
    SlotLog log = state.getLog();
    if (!state.getPromisedRound().equals(grant.round())) {
      return;
    }
    if (!log.getLast().round().equals(grant.round())) {
      if (grant.held().isAfter(log.getHeld()) || log.getDecidedIndex() > log.getHeldIndex()) {
        return;
      }
      log.truncateAfter(log.getHeldIndex());
      state.propose(RunSequence.EMPTY, grant.commands(), 0);
      state.vote();
    }
    sendChain(candidate, state.getEpoch(), grant.decidedIndex());
  }

  private void sendChain(Peer destination, long epoch, long decidedIndex) {
    logChannel.send(destination, replica.get().readChain(epoch, decidedIndex + 1));
  }

  private void abandon() {
    candidacy = null;
    backoffDeadlineNanos = clock.getNanos() + 2 * liveness.getTiming().getResponseTimeoutNanos();
  }

  /** Each phase of a recovery delays other candidates once, so a stuck one cannot block them. */
  private void recordActivity(Round round, Phase phase) {
    boolean isNew =
        lastActivity == null
            || round.isAfter(lastActivity.round())
            || phase.compareTo(lastActivity.phase()) > 0;
    if (isNew && round.ownerId() != self.id()) {
      lastActivity = new Activity(round, phase);
      lastRecoveryNanos = clock.getNanos();
    }
  }

  /** Each candidacy exceeds these, so this member never grants one round twice. */
  private void recordRound(Round round) {
    highestTerm = Math.max(highestTerm, round.term());
  }

  private List<Peer> listOthers() {
    return replica.get().getRoster().getMembers().stream().filter(m -> !m.equals(self)).toList();
  }
}
