package org.baton.core.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.state.Command;
import org.baton.core.system.AdaptiveTimeout;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Round;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Opens a round for a new leader, or after a stall, using direct links alone.
 *
 * <ol>
 *   <li>The candidate collects the promises of a majority, each with the end of the promiser's log.
 *   <li>It grants the round to the promiser with the highest log. That member holds every slot that
 *       an earlier round can decide, with its blocks, so nothing has to be fetched first.
 *   <li>The grantee appends the opening slot, after which the candidate proposes.
 *   <li>The candidate sends that slot to everyone, collects the votes, and announces the decision.
 * </ol>
 *
 * <p>A {@link Prepare} postpones its receiver's own candidacy, so a candidate that can send but not
 * receive could stall the group. It therefore goes only to members that the candidate has just
 * heard. The others first get a {@link PreVote}, which changes no state. See journal/eviction.md.
 */
final class Election {
  private static final Logger LOG = PlainTextLogger.getLogger(Election.class);

  /** A candidate that has missed a decision for this long is refused, so it cannot disrupt. */
  private static final long STALE_CANDIDATE_NANOS = MILLISECONDS.toNanos(200);

  /** A candidacy without a majority ends this long after it was last requested. */
  private static final long REQUEST_EXPIRY_NANOS = MILLISECONDS.toNanos(300);

  /**
   * A member that was heard this recently needs no pre-vote. It exceeds the interval of the reports
   * to a coordinator, and is shorter than the stall after which an ordinary voter is a candidate.
   */
  private static final long RECENT_CONTACT_NANOS = MILLISECONDS.toNanos(500);

  /** The minimum timeout of an ordinary voter for the promises beyond a majority. */
  private static final long MIN_LATE_PROMISE_NANOS = MILLISECONDS.toNanos(20);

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

  record PreVote(Round round, long decidedIndex) implements Message {}

  record PreVoteReply(Round round) implements Message {}

  private enum Phase {
    PREPARING,
    GRANTED,
    DECIDING
  }

  private record Activity(Round round, Phase phase) {}

  private static final class Candidacy {
    final Round round;
    final PromiseTally tally = new PromiseTally();
    Phase phase = Phase.PREPARING;
    long startNanos;
    long grantNanos;
    long lastTransmitNanos;
    long deadlineNanos;
    boolean awaitsLatePromises;
    boolean openingSlotSent;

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
  private final Transport transport;
  private final Supplier<Replica> replica;
  private final Channel<LogMessage> logChannel;
  private final LogRepair repair;
  private final Channel<Message> channel;
  private final Timer retryTimer;
  private final AdaptiveTimeout retryInterval;
  private final AdaptiveTimeout phaseTimeout;
  private final Counters.Counter recoveries;
  private @Nullable Candidacy candidacy;
  private @Nullable Candidacy lastGranted;
  private @Nullable Activity lastActivity;
  private long highestTerm;
  private long backoffDeadlineNanos;
  private long lastRecoveryNanos;

  Election(
      ModuleContext context,
      LocalMember local,
      Channel<LogMessage> logChannel,
      LogRepair repair,
      Supplier<Replica> replica,
      BooleanSupplier hasEntered) {
    this.self = local.self();
    this.clock = context.require(Clock.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.replica = replica;
    this.logChannel = logChannel;
    this.repair = repair;
    this.channel =
        new Channel<>(
            context,
            ChannelIds.ELECTION,
            Message.class,
            (source, message) -> {
              if (hasEntered.getAsBoolean()) {
                onMessage(source, message);
              }
            });
    this.retryTimer = new Timer(context, this::retry);
    this.retryInterval = new AdaptiveTimeout(clock, 30, 250, 250);
    this.phaseTimeout = new AdaptiveTimeout(clock, 200, 2000, 4000);
    this.recoveries = local.counters().register("recoveries_opened");
  }

  void enterEpoch(Roster roster) {
    candidacy = null;
    highestTerm = 0;
    retryInterval.setMemberCount(roster.getMembers().size());
    phaseTimeout.setMemberCount(roster.getMembers().size());
  }

  long getLastRecoveryNanos() {
    return lastRecoveryNanos;
  }

  /** Implements {@link GroupLog#getElectionSilenceNanos}. The retries serve as pings. */
  long getSilenceNanos(Peer member) {
    long nowNanos = clock.getNanos();
    if (lastGranted == null
        || nowNanos - lastGranted.lastTransmitNanos > RECENT_CONTACT_NANOS
        || !replica.get().getRoster().isVoter(member.id())
        || transport.getLastHeardNanos(member) >= lastGranted.startNanos) {
      return 0;
    }
    return nowNanos - lastGranted.grantNanos;
  }

  /** Starts a forced recovery, or keeps the current one alive with newer commands. */
  void recover(List<Command> commands, long minimumTerm) {
    long nowNanos = clock.getNanos();
    Candidacy current = candidacy;
    if (current != null) {
      if (current.lacksPromises()) {
        current.tally.setCommands(commands, replica.get().getRoster());
        current.deadlineNanos = nowNanos + REQUEST_EXPIRY_NANOS;
      }
      if (nowNanos < current.deadlineNanos) {
        return;
      }
      phaseTimeout.recordSpuriousExpiry();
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
    LOG.debug("{} is a candidate for {} with {}", self, round, commands);
    Candidacy started = new Candidacy(round);
    started.tally.setCommands(commands, replica.get().getRoster());
    started.startNanos = clock.getNanos();
    started.deadlineNanos = started.startNanos + REQUEST_EXPIRY_NANOS;
    candidacy = started;
    recordRound(round);
    transmit(started);
    grantIfMajority(started);
  }

  private void enterPhase(Candidacy current, Phase phase) {
    current.phase = phase;
    current.deadlineNanos = clock.getNanos() + phaseTimeout.getNanos();
    transmit(current);
  }

  private void retry() {
    Candidacy current = candidacy;
    if (current == null) {
      return;
    }
    if (current.lacksPromises() && current.awaitsLatePromises) {
      current.tally.demoteMissingVoters(replica.get().getRoster());
      grantRound(current);
    } else if (current.lacksPromises() && clock.getNanos() >= current.deadlineNanos) {
      candidacy = null;
    } else {
      retryInterval.recordSpuriousExpiry();
      transmit(current);
    }
  }

  private void transmit(Candidacy current) {
    Replica state = replica.get();
    long decidedIndex = state.getLog().getDecidedIndex();
    switch (current.phase) {
      case PREPARING -> requestPromises(current.round, listOthers());
      case GRANTED -> {
        Map.Entry<Peer, Position> best = current.tally.findHighestPromise();
        channel.send(
            best.getKey(),
            new Grant(current.round, best.getValue(), decidedIndex, current.tally.getCommands()));
      }
      case DECIDING -> sendOpeningSlot(current);
    }
    current.lastTransmitNanos = clock.getNanos();
    retryTimer.schedule(retryInterval.getNanos());
  }

  private void requestPromises(Round round, List<Peer> members) {
    long decidedIndex = replica.get().getLog().getDecidedIndex();
    long recentNanos = clock.getNanos() - RECENT_CONTACT_NANOS;
    Predicate<Peer> wasHeard = member -> transport.getLastHeardNanos(member) > recentNanos;
    List<Peer> unheard = members.stream().filter(wasHeard.negate()).toList();
    channel.send(members.stream().filter(wasHeard).toList(), new Prepare(round, decidedIndex));
    channel.send(unheard, new PreVote(round, decidedIndex));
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
      } else if (message instanceof PreVote preVote) {
        reconcileEpochs(source, preVote.round().epoch(), preVote.decidedIndex());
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
      case PreVote preVote -> onPreVote(source, preVote);
      case PreVoteReply reply -> onPreVoteReply(source, reply);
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
    long staleBeforeNanos = clock.getNanos() - STALE_CANDIDATE_NANOS;
    return replica.get().getLog().wasDecidedBefore(decidedIndex + 1, staleBeforeNanos);
  }

  private void onPreVote(Peer candidate, PreVote preVote) {
    if (isStale(preVote.decidedIndex())) {
      sendChain(candidate, preVote.round().epoch(), preVote.decidedIndex());
    } else {
      channel.send(candidate, new PreVoteReply(preVote.round()));
    }
  }

  private void onPreVoteReply(Peer voter, PreVoteReply reply) {
    Candidacy current = candidacy;
    if (current != null && current.isAt(reply.round(), Phase.PREPARING)) {
      requestPromises(current.round, List.of(voter));
    }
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

  /**
   * An ordinary voter has not observed the others, so the promises tell it which ones can be its
   * standbys and relays. Its timeout for the late promises is the time that the majority took.
   */
  private void grantIfMajority(Candidacy current) {
    Replica state = replica.get();
    if (!current.tally.hasMajority(state.getRoster())) {
      return;
    }
    if (state.getRoster().getCoordinators().contains(self)
        || current.tally.hasAllExpectedPromises()) {
      grantRound(current);
    } else if (!current.awaitsLatePromises) {
      current.awaitsLatePromises = true;
      long elapsedNanos = clock.getNanos() - current.startNanos;
      retryTimer.schedule(
          Math.clamp(elapsedNanos, MIN_LATE_PROMISE_NANOS, retryInterval.getNanos()));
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
    current.grantNanos = clock.getNanos();
    lastGranted = current;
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
      state.propose(RunSequence.EMPTY, grant.commands());
      state.vote();
    }
    sendChain(candidate, state.getEpoch(), grant.decidedIndex());
  }

  private void sendChain(Peer destination, long epoch, long decidedIndex) {
    logChannel.send(destination, replica.get().readChain(epoch, decidedIndex + 1));
  }

  private void abandon() {
    candidacy = null;
    backoffDeadlineNanos = clock.getNanos() + 2 * retryInterval.getNanos();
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
