package org.baton.protocols.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.protocols.Rosters;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.baton.spi.service.VoteLog;

/**
 * Multi-Paxos with its own leader election. The second phase is the {@link Sequencer}'s. For the
 * first, the coordinators exchange heartbeats, and one that misses those of the turn's holder opens
 * a round after a randomized backoff. That is usually well before the stack's forced recovery.
 */
public final class MultiPaxos implements ProtocolModule, VoteLog.Events, FailureDetector.Events {
  /** Instances start at different times, so silence before the first heartbeat counts for less. */
  private static final long STARTUP_NANOS = MILLISECONDS.toNanos(500);

  private static final long BACKOFF_STEP_NANOS = MILLISECONDS.toNanos(15);
  private static final int MAX_BACKOFF_EXPONENT = 4;
  private static final long STABLE_ROUND_NANOS = SECONDS.toNanos(5);

  record Heartbeat() {}

  private final Sequencer secondPhase;
  private final Peer self;
  private final List<Peer> candidates;
  private final long timeoutNanos;
  private final VoteLog log;
  private final Clock clock;
  private final Transport transport;
  private final Randomness randomness;
  private final Channel<Heartbeat> channel;
  private final Timer heartbeatTimer;
  private final Timer electionTimer;
  private final Set<Peer> startedMembers = new HashSet<>();
  private long startNanos;
  private long lastElectionNanos;
  private int recentElectionCount;

  /** The time at which this member began to consider the holder failed. */
  private long suspectedNanos;

  private MultiPaxos(ModuleContext context, Roster roster, Parameters parameters) {
    this.self = roster.getSelf();
    this.candidates = roster.getCoordinators();
    // A coordinator that holds the turn stays the Paxos leader, whoever leads the stack.
    Peer leader = candidates.contains(self) ? self : roster.getLeader();
    this.secondPhase = new Sequencer(context, roster, parameters, leader);
    this.timeoutNanos =
        MILLISECONDS.toNanos(parameters.getInt("election_timeout_ms", 80, 20, 60_000));
    this.log = context.require(VoteLog.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.randomness = context.require(Randomness.SERVICE);
    this.channel =
        new Channel<>(context, Heartbeat.class, (source, _) -> startedMembers.add(source));
    this.heartbeatTimer = new Timer(context, this::runHeartbeatPeriod);
    this.electionTimer = new Timer(context, this::runElection);
    context.subscribe(VoteLog.SERVICE, this);
    context.subscribe(FailureDetector.SERVICE, this);
    context.subscribe(Transport.SERVICE, this::onSuspect);
  }

  @Override
  public void start() {
    startNanos = clock.getNanos();
    if (candidates.contains(self)) {
      runHeartbeatPeriod();
    }
  }

  private void runHeartbeatPeriod() {
    channel.send(Rosters.exclude(candidates, self.id()), new Heartbeat());
    long nowNanos = clock.getNanos();
    if (nowNanos - lastElectionNanos > STABLE_ROUND_NANOS) {
      recentElectionCount = 0;
    }
    Peer holder = log.getNextProposer();
    long heardNanos = Math.max(transport.getLastHeardNanos(holder), lastElectionNanos);
    if ((startedMembers.contains(holder) || nowNanos - startNanos > STARTUP_NANOS)
        && candidates.contains(holder)
        && nowNanos - heardNanos >= timeoutNanos << recentElectionCount) {
      onSuspect(holder);
    }
    heartbeatTimer.schedule(timeoutNanos / 5);
  }

  /** Candidates wait in the order of the coordinators, with jitter that grows after a collision. */
  @Override
  public void onSuspect(Peer member) {
    if (member.equals(self)
        || !member.equals(log.getNextProposer())
        || !candidates.contains(self)
        || electionTimer.isScheduled()) {
      return;
    }
    int position = Rosters.exclude(candidates, member.id()).indexOf(self);
    long jitterNanos = randomness.nextLong((BACKOFF_STEP_NANOS / 3) << (2 * recentElectionCount));
    suspectedNanos = clock.getNanos();
    electionTimer.schedule(position * 2L * BACKOFF_STEP_NANOS + jitterNanos);
  }

  @Override
  public void onTrust(Peer member) {
    if (member.equals(log.getNextProposer())) {
      electionTimer.cancel();
    }
  }

  /** A retiring instance stays out, because its peers may have stopped their heartbeats. */
  private void runElection() {
    Peer holder = log.getNextProposer();
    if (secondPhase.ownsLastSlot()
        && !holder.equals(self)
        && transport.getLastHeardNanos(holder) < suspectedNanos) {
      lastElectionNanos = clock.getNanos();
      recentElectionCount = Math.min(recentElectionCount + 1, MAX_BACKOFF_EXPONENT);
      log.openRound();
    }
  }

  @Override
  public void onRoundOpened(Peer owner) {
    lastElectionNanos = clock.getNanos();
    electionTimer.cancel();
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
