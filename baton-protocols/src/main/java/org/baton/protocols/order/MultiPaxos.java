package org.baton.protocols.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;

/**
 * Multi-Paxos on a committee of acceptors. Its coordinators are the proposers, and all coordinators
 * are learners. A value is a list of blocks.
 *
 * <p>Ballot b belongs to the acceptor at index b modulo the committee's size. Ballot 0 is the first
 * leader's and needs no first phase, so an instance starts without an election.
 */
public final class MultiPaxos implements ProtocolModule, Agreement {
  private static final int CHANNEL_ID = 1;

  /** Instances start at different times, so the first heartbeat may be this much later. */
  private static final long STARTUP_NANOS = MILLISECONDS.toNanos(500);

  private static final int MAX_BACKOFF_SHIFT = 4;

  /** Load enlarges the values, not their rate. */
  private static final int MAX_UNCHOSEN_ENTRIES = 2;

  sealed interface Message {
    long ballot();
  }

  record Prepare(long ballot, long chosenIndex) implements Message {}

  record Promise(long ballot, long discardedIndex, List<PaxosLog.Entry> entries)
      implements Message {}

  /** Also the leader's heartbeat, and its announcement of chosen entries. */
  record Accept(long ballot, long discardedIndex, long chosenIndex, List<PaxosLog.Entry> entries)
      implements Message {}

  record Accepted(long ballot, long matchIndex) implements Message {}

  /** Tells the owner of a lower ballot that the sender has promised {@code ballot}. */
  record Reject(long ballot) implements Message {}

  private enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  private final Peer self;
  private final List<Peer> committee;
  private final long electionTimeoutNanos;
  private final Agreement.Events output;
  private final Randomness randomness;
  private final Channel<Message> channel;
  private final Timer heartbeatTimer;
  private final Timer electionTimer;
  private final PaxosLog log;
  private final List<BlockId> unreleasedBlocks = new ArrayList<>();
  private final List<BlockId> unproposedBlocks = new ArrayList<>();
  private final Map<Peer, Promise> promises = new LinkedHashMap<>();
  private final Map<Peer, Long> matchIndexes = new HashMap<>();

  private Roster roster;
  private Role role = Role.FOLLOWER;
  private long promisedBallot;
  private int backoffShift;

  private MultiPaxos(ModuleContext context, Roster roster, Parameters parameters) {
    this.self = roster.getSelf();
    this.roster = roster;
    this.committee =
        Stream.concat(roster.getCoordinators().stream(), roster.getVoters().stream())
            .filter(roster::isEligible)
            .distinct()
            .limit(parameters.getInt("committee_size", 5, 1, 15))
            .toList();
    this.electionTimeoutNanos =
        MILLISECONDS.toNanos(parameters.getInt("election_timeout_ms", 80, 20, 60_000));
    this.output = context.getNotifier(Agreement.SERVICE);
    this.randomness = context.require(Randomness.SERVICE);
    this.channel = new Channel<>(context, CHANNEL_ID, Message.class, this::onMessage);
    this.heartbeatTimer = new Timer(context, this::sendHeartbeats);
    this.electionTimer = new Timer(context, this::startElection);
    this.log =
        new PaxosLog(blocks -> output.onAgreed(blocks.stream().map(RunRange::ofBlock).toList()));
    context.provide(Agreement.SERVICE, this);
  }

  @Override
  public void start() {
    if (getBallotOwner().equals(self)) {
      becomeLeader();
    } else {
      scheduleElection(STARTUP_NANOS);
    }
  }

  @Override
  public void offerBlock(BlockHeader block) {
    unreleasedBlocks.add(block.getId());
    if (role == Role.LEADER) {
      unproposedBlocks.add(block.getId());
      proposeBlocks();
    }
  }

  @Override
  public void releaseBlocks(Cut cut) {
    unreleasedBlocks.removeIf(cut::contains);
    unproposedBlocks.removeIf(cut::contains);
  }

  /** Only a coordinator is offered blocks, so the Paxos leader must be one. */
  @Override
  public void updateRoles(Roster newRoster) {
    roster = newRoster;
    if (!committee.contains(roster.getLeader())
        || !isQuorum(committee.stream().filter(roster::isEligible).count())) {
      output.onRestartRequired();
    }
    if (roster.getLeader().equals(self) && !roster.getCoordinators().contains(getBallotOwner())) {
      startElection();
    } else if (role == Role.FOLLOWER || !isProposer()) {
      becomeFollower();
    }
  }

  private void onMessage(Peer source, Message message) {
    if (message.ballot() < promisedBallot) {
      if (message instanceof Prepare || message instanceof Accept) {
        channel.send(source, new Reject(promisedBallot));
      }
      return;
    }
    if (message.ballot() > promisedBallot) {
      promisedBallot = message.ballot();
      becomeFollower();
    }
    switch (message) {
      case Prepare prepare ->
          channel.send(
              source,
              new Promise(
                  promisedBallot,
                  log.getDiscardedIndex(),
                  log.listEntriesAfter(prepare.chosenIndex())));
      case Promise promise -> onPromise(source, promise);
      case Accept accept -> onAccept(source, accept);
      case Accepted accepted -> onAccepted(source, accepted);
      case Reject _ -> {}
    }
  }

  private void startElection() {
    if (isProposer()) {
      role = Role.CANDIDATE;
      promisedBallot =
          (promisedBallot / committee.size() + 1) * committee.size() + committee.indexOf(self);
      promises.clear();
      channel.send(committee, new Prepare(promisedBallot, log.getChosenIndex()));
      backoffShift = Math.min(backoffShift + 1, MAX_BACKOFF_SHIFT);
      scheduleElection(0);
    }
  }

  private void onPromise(Peer acceptor, Promise promise) {
    promises.put(acceptor, promise);
    if (role == Role.CANDIDATE && isQuorum(promises.size())) {
      for (Promise received : promises.values()) {
        log.discardUpTo(received.discardedIndex());
        received.entries().forEach(log::accept);
      }
      log.adoptEntries(promisedBallot);
      becomeLeader();
    }
  }

  private void becomeLeader() {
    role = Role.LEADER;
    electionTimer.cancel();
    matchIndexes.clear();
    // An earlier leader may have proposed some of them. The stack skips the repetitions.
    unproposedBlocks.clear();
    unproposedBlocks.addAll(unreleasedBlocks);
    sendHeartbeats();
    proposeBlocks();
  }

  private void becomeFollower() {
    role = Role.FOLLOWER;
    heartbeatTimer.cancel();
    scheduleElection(0);
  }

  private void scheduleElection(long extraDelayNanos) {
    if (isProposer()) {
      long timeoutNanos = electionTimeoutNanos << backoffShift;
      electionTimer.schedule(
          extraDelayNanos + timeoutNanos + randomness.nextLong(timeoutNanos / 2));
    }
  }

  private void proposeBlocks() {
    long lastIndex = log.getLastIndex();
    if (!unproposedBlocks.isEmpty() && lastIndex - log.getChosenIndex() < MAX_UNCHOSEN_ENTRIES) {
      log.accept(new PaxosLog.Entry(lastIndex + 1, promisedBallot, List.copyOf(unproposedBlocks)));
      unproposedBlocks.clear();
      sendEntriesAfter(lastIndex, listFollowers());
      learnFromQuorum();
    }
  }

  /** A heartbeat repeats the entries that its destination has not acknowledged. */
  private void sendHeartbeats() {
    for (Peer follower : listFollowers()) {
      sendEntriesAfter(
          matchIndexes.getOrDefault(follower, log.getChosenIndex()), List.of(follower));
    }
    heartbeatTimer.schedule(electionTimeoutNanos / 4);
  }

  private void sendEntriesAfter(long index, List<Peer> destinations) {
    channel.send(
        destinations,
        new Accept(
            promisedBallot,
            log.getDiscardedIndex(),
            log.getChosenIndex(),
            log.listEntriesAfter(index)));
  }

  private void onAccept(Peer leader, Accept accept) {
    backoffShift = 0;
    scheduleElection(0);
    log.discardUpTo(accept.discardedIndex());
    // The leader also resends chosen entries of earlier ballots, as proposals of its own.
    accept.entries().forEach(entry -> log.accept(entry.withBallot(promisedBallot)));
    log.learnChosen(promisedBallot, accept.chosenIndex());
    channel.send(leader, new Accepted(promisedBallot, log.getMatchIndex(promisedBallot)));
  }

  private void onAccepted(Peer follower, Accepted accepted) {
    if (role == Role.LEADER) {
      matchIndexes.merge(follower, accepted.matchIndex(), Math::max);
      learnFromQuorum();
      proposeBlocks();
    }
  }

  private void learnFromQuorum() {
    long previousIndex = log.getChosenIndex();
    matchIndexes.put(self, log.getLastIndex());
    long[] sortedIndexes =
        committee.stream()
            .mapToLong(acceptor -> matchIndexes.getOrDefault(acceptor, 0L))
            .sorted()
            .toArray();
    log.learnChosen(promisedBallot, sortedIndexes[(sortedIndexes.length - 1) / 2]);
    // Only the endorser needs the result at once. The others learn it from the next Accept.
    if (log.getChosenIndex() > previousIndex && !roster.getLeader().equals(self)) {
      sendEntriesAfter(log.getLastIndex(), List.of(roster.getLeader()));
    }
  }

  /** Returns the other acceptors and learners. A demoted one catches up when it is restored. */
  private List<Peer> listFollowers() {
    return Stream.concat(committee.stream(), roster.getCoordinators().stream())
        .filter(member -> !member.equals(self) && roster.isEligible(member))
        .distinct()
        .toList();
  }

  private Peer getBallotOwner() {
    return committee.get(Math.floorMod(promisedBallot, committee.size()));
  }

  private boolean isProposer() {
    return committee.contains(self) && roster.getCoordinators().contains(self);
  }

  private boolean isQuorum(long acceptorCount) {
    return 2 * acceptorCount > committee.size();
  }

  /** Creates the {@code multi-paxos} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.TOTAL_ORDER, "multi-paxos", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new MultiPaxos(context, roster, parameters);
    }
  }
}
