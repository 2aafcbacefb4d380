package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Optional;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.admission.PendingJoiners;
import org.baton.core.archive.Archives;
import org.baton.core.block.Lanes;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.delivery.Group;
import org.baton.core.flow.Flow;
import org.baton.core.log.GroupLog;
import org.baton.core.node.NodeMembers;
import org.baton.core.node.NodeRequest;
import org.baton.core.node.NodeStream;
import org.baton.core.node.StreamRecord;
import org.baton.core.platform.Platform;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Joiner;
import org.baton.core.state.Removal;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/** Runs this member's part in keeping the membership and the roles current. */
public final class MembershipModule implements ProtocolModule, Group.Events {

  private static final long COORDINATOR_TICK_NANOS = MILLISECONDS.toNanos(20);

  private final Peer self;
  private final Platform platform;
  private final NodeMembers members;
  private final NodeStream stream;
  private final Clock clock;
  private final Lanes lanes;
  private final GroupLog log;
  private final Archives archives;
  private final FailureDetector detector;
  private final Channel<HealthMessage> channel;
  private final InheritedSilences inheritedSilences;
  private final HealthTable health;
  private final StatusReporter reporter;
  private final PendingJoiners joiners;
  private final LagPolicy lagPolicy;
  private final Flow flow;
  private final Leadership leadership;
  private final RecoveryTrigger recovery;
  private final ModuleAudit audit;
  private final HealthInspector inspector;
  private final Timer tickTimer;
  private final Counters.Counter rosterChanges;

  private @Nullable GroupState state;
  private @Nullable Roster roster;
  private @Nullable Departure ownDeparture;
  private List<Peer> latestVoters = List.of();
  private long durableEpoch;
  private long executedSlot;
  private long seenProgressNanos = -1;
  private @Nullable MajorityTimeout majorityTimeout;
  private boolean hasMajority = true;
  private long majorityDeadlineNanos;
  private boolean terminated;

  public MembershipModule(ModuleContext context, LocalMember local) {

    this.self = local.self();
    this.platform = local.platform();
    this.members = context.require(NodeMembers.SERVICE);
    this.stream = context.require(NodeStream.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.detector = context.require(FailureDetector.SERVICE);
    this.channel = new Channel<>(context, ChannelIds.HEALTH, HealthMessage.class, this::onMessage);
    this.inheritedSilences = new InheritedSilences(context, platform, channel);
    this.health = new HealthTable(context, platform, channel, inheritedSilences);
    this.reporter = new StatusReporter(context, channel, health);
    this.joiners = new PendingJoiners(clock);
    this.flow = context.require(Flow.SERVICE);
    this.lagPolicy = new LagPolicy(health.getEntries(), flow, local.config().retentionBytes());
    this.leadership = new Leadership(context, self, health, lagPolicy, joiners);
    this.recovery = new RecoveryTrigger(context, self, channel, health);
    this.audit = new ModuleAudit(context, health);
    this.inspector = new HealthInspector(local, clock, archives, health, flow);
    this.rosterChanges = local.counters().register("roster_changes");
    this.tickTimer = new Timer(context, this::tick);

    context.subscribe(Group.SERVICE, this);
    context.subscribe(Archives.SERVICE, this::onEpochDurable);
    context.subscribe(Transport.SERVICE, this::onPeerDown);
    context.subscribe(NodeMembers.SERVICE, (_, request) -> onRequest(request));
  }

  private void onRequest(NodeRequest request) {
    if (request instanceof NodeRequest.Admit(Joiner joiner)) {
      joiners.add(joiner);
    } else if (request instanceof NodeRequest.ReportChanged) {
      reporter.reportSoon();
      leaveIfUnneeded();
    }
  }

  public HealthInspector getInspector() {
    return inspector;
  }

  /** Returns the reason for a refusal. Only the leader acts on the request. */
  public Optional<String> requestEviction(Removal removal) {
    return roster == null || !roster.getLeader().equals(self)
        ? Optional.empty()
        : leadership.getOperatorEviction().submitRequest(removal, roster, clock.getNanos());
  }

  @Override
  public void onState(GroupState newState, Roster newRoster) {
    GroupState previousState = state;
    Roster previous = roster;
    state = newState;
    roster = newRoster;
    latestVoters = newRoster.getVoters();
    reporter.update(newState, newRoster);
    if (previous == newRoster) {
      return;
    }
    long nowNanos = clock.getNanos();
    rosterChanges.increment();
    health.updateMembers(newRoster);
    if (isCoordinator(newRoster) && (previous == null || !isCoordinator(previous))) {
      health.startObserving();
    }
    inheritedSilences.onRosterChanged(newRoster);

    leadership.onRosterChanged(
        previousState == null || previousState.getEpoch() != newState.getEpoch(), nowNanos);
    recovery.onRosterChanged(nowNanos);
    tickTimer.schedule(0);
  }

  private void onEpochDurable(long epoch) {
    durableEpoch = epoch;
    leaveIfUnneeded();
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    executedSlot = slot.getSlotIndex();
    reporter.recordExecuted(executedSlot);
    if (!hasMajority) {
      updateMajority();
    }
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    long nowNanos = clock.getNanos();

    inheritedSilences.recordCheckpoint(checkpoint.silenceMillis());

    if (roster != null) {
      inspector.recordCheckpoint(roster);
    }
    if (state != null && roster != null && roster.getLeader().equals(self)) {
      audit.run(state.deployment(), roster, nowNanos);
    } else if (roster != null && isCoordinator(roster)) {
      health.adoptInheritedSilences();
    }
  }

  /**
   * The new voters may still need this member's log, so it stays until one of them dismisses it.
   */
  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    ownDeparture = finalState.membership().findDeparture(members.getDelegateId()).orElseThrow();
    reporter.redirect(finalState.membership());
    reporter.reportSoon();
    latestVoters = finalState.membership().voters();
    terminateIfOrphaned();
  }

  private void tick() {
    if (state == null || roster == null || terminated) {
      return;
    }
    long nowNanos = clock.getNanos();
    updateMajority();
    if (isCoordinator(roster) && ownDeparture == null) {
      health.refresh(roster);
      int standbyIndex = countResponsiveCoordinatorsAhead(roster);
      recovery.runAsCoordinator(roster, standbyIndex, nowNanos);
      if (standbyIndex == 0) {
        leadership.run(state, roster, nowNanos);
      }
      tickTimer.schedule(COORDINATOR_TICK_NANOS);
    } else {
      if (roster.isVoter(self.id()) && ownDeparture == null) {
        inheritedSilences.watchIfOrphaned(roster);
        recovery.runAsVoter(roster, nowNanos);
      }
      tickTimer.schedule(
          Math.min(
              reporter.getNanosUntilReport(), recovery.getMaxVoterTickNanos(roster, nowNanos)));
    }
  }

  private void onMessage(Peer source, HealthMessage message) {
    if (state == null || roster == null) {
      return;
    }
    switch (message) {
      case HealthMessage.Report report -> onReport(source, report.status(), state, roster);
      case HealthMessage.Ping _ -> reporter.reportTo(source);
      case HealthMessage.Beacon _ -> recovery.recordBeacon(clock.getNanos());
      case HealthMessage.Refutation refutation -> {
        Peer suspect = roster.findMember(refutation.suspectId());
        if (suspect != null && reporter.suspects(suspect.id())) {
          detector.refute(suspect);
        }
      }
      case HealthMessage.Dismissal dismissal -> {
        archives.learnDurablePoint(dismissal.durablePoint());
        depart(dismissal.voluntary(), dismissal.reason());
      }
    }
  }

  private void onReport(Peer source, Status status, GroupState current, Roster members) {
    if (members.getRank(source.id()) < 0) {
      if (status.epoch() < current.getEpoch() && durableEpoch == current.getEpoch()) {
        Archives.DurablePoint durable = archives.getDurablePoint();
        channel.send(
            source,
            current
                .membership()
                .findDeparture(source.id())
                .map(
                    known ->
                        new HealthMessage.Dismissal(known.voluntary(), known.reason(), durable))
                .orElse(new HealthMessage.Dismissal(false, "it is not in the view", durable)));
      }
      return;
    }
    health.recordStatus(source, status, executedSlot);
    if (source.equals(members.getLeader())) {
      // To an ordinary voter, this is the answer to a ping.
      recovery.recordBeacon(clock.getNanos());
    }
    if (!isCoordinator(members) || ownDeparture != null) {
      return;
    }
    if (members.isVoter(source.id())) {
      flow.recordProgress(
          source.id(), status.consumedSlot(), status.consumedIndex(), status.snapshotDelayNanos());
    }
    inspector.recordSuspicions(source, status);
    status.suspectIds().forEach(suspectId -> health.recordSuspicion(suspectId, source));
    status.downIds().forEach(downId -> health.recordSuspicion(downId, source));
    if (status.writtenPosition() > 0) {
      // This is how blocks get ordered even if no multicast module works.
      lanes.demand(
          new Cut(List.of(new BlockId(source.id(), status.writtenPosition()))), source.id());
    }
    if (status.stalled() && countResponsiveCoordinatorsAhead(members) == 0) {
      channel.send(source, new HealthMessage.Beacon());
    }
  }

  private void onPeerDown(Peer peer) {

    if (health.recordDown(peer.id())) {
      reporter.reportSoon();
      tickTimer.schedule(0);
      terminateIfOrphaned();
    }
  }

  /** The only voter has no successor. It waits until the view that left it alone is durable. */
  private void leaveIfUnneeded() {
    boolean isViewPending = state != null && durableEpoch > 0 && durableEpoch < state.getEpoch();
    if (isLeaving() && latestVoters.equals(List.of(self)) && !isViewPending) {
      dismissLeavers();
      depart(true, "it left");
    }
  }

  /** After the last voter, nobody can tell the members that left before it of their removal. */
  private void dismissLeavers() {
    if (state != null) {
      state.membership().departures().stream()
          .filter(Departure::voluntary)
          .forEach(
              it ->
                  channel.send(
                      it.member(),
                      new HealthMessage.Dismissal(true, it.reason(), archives.getDurablePoint())));
    }
  }

  /** Ends a learner or a removed member once every voter is known to have stopped. */
  private void terminateIfOrphaned() {
    if (latestVoters.isEmpty() || !latestVoters.stream().allMatch(health::isDown)) {
      return;
    }
    if (ownDeparture != null) {
      depart(ownDeparture.voluntary(), ownDeparture.reason());
    } else {
      depart(isLeaving(), "every voter stopped before it had joined");
    }
  }

  private boolean isLeaving() {
    return members.getDelegateReport().details().leaving();
  }

  private void depart(boolean voluntary, String reason) {
    terminated = true;
    stream.publish(
        new StreamRecord.Closed(
            List.of(new Removal(members.getDelegateId(), voluntary, reason)), reason));
  }

  private void updateMajority() {
    if (majorityTimeout == null) {
      majorityTimeout = new MajorityTimeout(platform.nanoTime());
    }
    long progressNanos = log.getProgress().lastMajorityNanos();
    if (progressNanos != seenProgressNanos) {
      seenProgressNanos = progressNanos;
      long ageNanos = clock.getNanos() - progressNanos;
      majorityTimeout.recordMajority(platform.nanoTime() - ageNanos);
    }
    long nowNanos = platform.nanoTime();
    long validNanos = majorityTimeout.getRemainingNanos(nowNanos);
    hasMajority = validNanos > 0;
    if (majorityDeadlineNanos != nowNanos + validNanos) {
      majorityDeadlineNanos = nowNanos + validNanos;
      stream.publish(new StreamRecord.Majority(validNanos));
    }
  }

  private int countResponsiveCoordinatorsAhead(Roster members) {
    return (int)
        members.getCoordinators().stream()
            .takeWhile(coordinator -> !coordinator.equals(self))
            .filter(coordinator -> !health.isUnresponsive(coordinator.id()))
            .count();
  }

  private boolean isCoordinator(Roster members) {
    return members.getCoordinators().contains(self);
  }
}
