package org.baton.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Timer;

/**
 * What Raft and Paxos have in common: a committee that votes, a leader with heartbeats and batches,
 * and the timing of elections. Only a coordinator is offered blocks, so only a coordinator leads.
 * The group's leader leads first, so an instance starts without an election.
 */
public abstract class CommitteeConsensus implements ProtocolModule, Consensus {
  static final int PROTOCOL_CHANNEL_ID = 1;
  private static final int SUSPICION_CHANNEL_ID = 2;

  /** A learner that lags by more skips entries, whose blocks the stack has ordered by then. */
  static final int RETAINED_DECIDED_ENTRIES = 256;

  /** Instances start at different times, so the first heartbeat may be this much later. */
  private static final long STARTUP_NANOS = MILLISECONDS.toNanos(500);

  private static final int MAX_BACKOFF_SHIFT = 4;
  private static final int HEARTBEATS_PER_TIMEOUT = 4;

  /** Load enlarges the values, not their rate. */
  private static final int MAX_UNDECIDED_ENTRIES = 2;

  /** Creates a provider that notifies {@code events}. */
  public interface Constructor {
    CommitteeConsensus create(
        ModuleContext context, Roster roster, Parameters parameters, Consensus.Events events);
  }

  /** Few members observe a coordinator, so they tell the others. */
  record Suspicion(long memberId) {}

  private enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  final Peer self;
  final List<Peer> committee;
  private final long electionTimeoutNanos;
  private final Consensus.Events events;
  private final Randomness randomness;
  private final Channel<Suspicion> suspicions;
  private final Timer heartbeatTimer;
  private final Timer electionTimer;
  private final List<BlockId> unproposedBlocks = new ArrayList<>();
  private final Map<Peer, Long> matchIndexes = new HashMap<>();

  private Roster roster;
  private Role role = Role.FOLLOWER;
  private int backoffShift;

  CommitteeConsensus(
      ModuleContext context, Roster roster, Parameters parameters, Consensus.Events events) {
    this.self = roster.getSelf();
    this.roster = roster;
    this.events = events;
    this.committee =
        Stream.concat(roster.getCoordinators().stream(), roster.getVoters().stream())
            .filter(roster::isEligible)
            .distinct()
            .limit(parameters.getInt("committee_size", 5, 1, 15))
            .toList();
    this.electionTimeoutNanos =
        MILLISECONDS.toNanos(parameters.getInt("election_timeout_ms", 80, 20, 60_000));
    this.randomness = context.require(Randomness.SERVICE);
    this.suspicions =
        new Channel<>(context, SUSPICION_CHANNEL_ID, Suspicion.class, (_, it) -> onSuspicion(it));
    this.heartbeatTimer = new Timer(context, this::sendHeartbeats);
    this.electionTimer = new Timer(context, this::startElection);
    context.subscribe(FailureDetector.SERVICE, new DetectorEvents());
  }

  /** Returns the member that leads, or tries to, as far as this one knows. */
  abstract Peer getLeader();

  abstract long getLastIndex();

  abstract long getDecidedIndex();

  /** Asks the committee for leadership, and calls {@link #becomeLeader} once it has a quorum. */
  abstract void requestVotes();

  /** Appends a value to the leader's log. */
  abstract void appendValue(List<BlockId> blocks);

  /** Sends the leader's entries after {@code index}, and its decided index. */
  abstract void sendEntriesAfter(long index, List<Peer> destinations);

  /** A quorum holds the leader's entries up to {@code index}. */
  abstract void decideUpTo(long index);

  @Override
  public final void start() {
    if (getLeader().equals(self)) {
      becomeLeader();
    } else {
      scheduleElection(STARTUP_NANOS);
    }
  }

  @Override
  public final void propose(List<BlockId> blocks) {
    if (role == Role.LEADER) {
      unproposedBlocks.addAll(blocks);
      proposeBatch();
    }
  }

  @Override
  public final void updateRoles(Roster newRoster) {
    roster = newRoster;
    if (!committee.contains(roster.getLeader())
        || !isQuorum(committee.stream().filter(roster::isEligible).count())) {
      events.onCommitteeLost();
    }
    if (roster.getLeader().equals(self) && !roster.getCoordinators().contains(getLeader())) {
      startElection();
    } else if (role == Role.FOLLOWER || !canLead()) {
      becomeFollower();
    }
  }

  final boolean isCandidate() {
    return role == Role.CANDIDATE;
  }

  final boolean isQuorum(long voteCount) {
    return 2 * voteCount > committee.size();
  }

  final void becomeLeader() {
    role = Role.LEADER;
    electionTimer.cancel();
    matchIndexes.clear();
    unproposedBlocks.clear();
    sendHeartbeats();
    decideByQuorum();
    events.onElected();
  }

  final void becomeFollower() {
    role = Role.FOLLOWER;
    heartbeatTimer.cancel();
    scheduleElection(0);
  }

  /** Postpones no election, so a candidate that cannot win does not hold up one that can. */
  final void stepDown() {
    if (role == Role.LEADER) {
      becomeFollower();
    }
    role = Role.FOLLOWER;
  }

  /** Called for each message of the current leader. */
  final void followLeader() {
    backoffShift = 0;
    becomeFollower();
  }

  /** Records that {@code follower} holds the leader's entries up to {@code matchIndex}. */
  final void recordMatch(Peer follower, long matchIndex) {
    if (role == Role.LEADER) {
      matchIndexes.merge(follower, matchIndex, Math::max);
      decideByQuorum();
      proposeBatch();
    }
  }

  private void startElection() {
    if (canLead()) {
      role = Role.CANDIDATE;
      heartbeatTimer.cancel();
      requestVotes();
      backoffShift = Math.min(backoffShift + 1, MAX_BACKOFF_SHIFT);
      scheduleElection(0);
    }
  }

  private void scheduleElection(long extraDelayNanos) {
    if (canLead()) {
      long timeoutNanos = electionTimeoutNanos << backoffShift;
      electionTimer.schedule(
          extraDelayNanos + timeoutNanos + randomness.nextLong(timeoutNanos / 2));
    }
  }

  /** The wait still exceeds a heartbeat's interval, so a false suspicion deposes no leader. */
  private void onSuspicion(Suspicion suspicion) {
    if (role == Role.FOLLOWER && canLead() && getLeader().id() == suspicion.memberId()) {
      long intervalNanos = electionTimeoutNanos / HEARTBEATS_PER_TIMEOUT;
      electionTimer.schedule(3 * intervalNanos / 2 + randomness.nextLong(intervalNanos));
    }
  }

  private void proposeBatch() {
    long lastIndex = getLastIndex();
    if (!unproposedBlocks.isEmpty() && lastIndex - getDecidedIndex() < MAX_UNDECIDED_ENTRIES) {
      appendValue(List.copyOf(unproposedBlocks));
      unproposedBlocks.clear();
      sendEntriesAfter(lastIndex, listFollowers());
      decideByQuorum();
    }
  }

  /** A heartbeat repeats the entries that its destination has not acknowledged. */
  private void sendHeartbeats() {
    for (Peer follower : listFollowers()) {
      sendEntriesAfter(matchIndexes.getOrDefault(follower, getDecidedIndex()), List.of(follower));
    }
    heartbeatTimer.schedule(electionTimeoutNanos / HEARTBEATS_PER_TIMEOUT);
  }

  private void decideByQuorum() {
    long previousIndex = getDecidedIndex();
    matchIndexes.put(self, getLastIndex());
    long[] sortedIndexes =
        committee.stream().mapToLong(it -> matchIndexes.getOrDefault(it, 0L)).sorted().toArray();
    decideUpTo(sortedIndexes[(sortedIndexes.length - 1) / 2]);
    // Only the group's leader needs the result at once. The others get it with the next entries.
    if (getDecidedIndex() > previousIndex && !roster.getLeader().equals(self)) {
      sendEntriesAfter(getLastIndex(), List.of(roster.getLeader()));
    }
  }

  /** Returns the other voters and learners. A demoted one catches up when it is restored. */
  private List<Peer> listFollowers() {
    return Stream.concat(committee.stream(), roster.getCoordinators().stream())
        .filter(member -> !member.equals(self) && roster.isEligible(member))
        .distinct()
        .toList();
  }

  private boolean canLead() {
    return committee.contains(self) && roster.getCoordinators().contains(self);
  }

  private final class DetectorEvents implements FailureDetector.Events {
    @Override
    public void onSuspect(Peer member) {
      if (roster.getCoordinators().contains(member)) {
        suspicions.send(
            roster.getCoordinators().stream().filter(it -> !it.equals(member)).toList(),
            new Suspicion(member.id()));
      }
    }

    @Override
    public void onTrust(Peer member) {}
  }

  /** Creates a module that provides {@link Consensus}. */
  abstract static class ProviderFactory implements ModuleFactory {
    private final String name;
    private final Constructor constructor;

    ProviderFactory(String name, Constructor constructor) {
      this.name = name;
      this.constructor = constructor;
    }

    @Override
    public final ModuleDescription describe() {
      return new ModuleDescription(ModuleKind.TOTAL_ORDER, name, AtomicBroadcast.MAX_GROUP_SIZE);
    }

    @Override
    public final ModuleServices describeServices() {
      return ModuleServices.ofProvider(Consensus.SERVICE, FailureDetector.SERVICE);
    }

    @Override
    public final ProtocolModule create(
        ModuleContext context, Roster roster, Parameters parameters) {
      CommitteeConsensus consensus =
          constructor.create(context, roster, parameters, context.getNotifier(Consensus.SERVICE));
      context.provide(Consensus.SERVICE, consensus);
      return consensus;
    }
  }
}
