package org.baton.core.node.liveness;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.node.liveness.Heartbeat.RunningMember;
import org.baton.core.platform.Platform;
import org.baton.core.service.Archives;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeStream;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Removal;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.core.system.RelayedChannel;
import org.baton.core.timing.EvictionTiming;
import org.baton.core.timing.GroupClock;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/** Exchanges heartbeats, provides {@link PeerLiveness}, and renews the members' majority lease. */
public final class LivenessModule implements ProtocolModule, PeerLiveness, Group.Events {
  private final Peer self;
  private final Platform platform;
  private final Clock clock;
  private final Transport transport;
  private final Group group;
  private final GroupLog log;
  private final NodeStream stream;
  private final PeerLiveness.Events events;
  private final LivenessTable table;
  private final GroupClock groupClock;
  private final FollowerMonitor followers;
  private final DetectorAdapter detector;
  private final RelayRouter router;
  private final RelayedChannel<Heartbeat> channel;
  private final Timer probeTimer;
  private final Timer countTimer;
  private @Nullable Roster roster;
  private Set<Peer> subjects = Set.of();
  private List<Peer> learners = List.of();
  private long epoch;
  private long durableEpoch;
  private long rosterChangeNanos;
  private long predecessorId;

  /** As of the last renewal of the lease. */
  private Map<Long, Long> silences = Map.of();

  private long leaseStartNanos = PeerState.NEVER;

  private boolean isRemoved;

  public LivenessModule(FixedModuleContext context, LocalMember local) {
    this.self = local.self();
    this.platform = local.platform();
    this.clock = context.require(Clock.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.stream = context.require(NodeStream.SERVICE);
    this.events = context.getNotifier(PeerLiveness.SERVICE);
    this.table = new LivenessTable(self, platform::nanoTime, clock::getNanos);
    this.groupClock = local.groupClock();
    this.followers = new FollowerMonitor(context.require(NodeMembers.SERVICE));
    this.detector = new DetectorAdapter(context, this);
    this.router = new RelayRouter(context, local, table);
    this.channel =
        new RelayedChannel<>(context, ChannelIds.HEARTBEATS, Heartbeat.class, this::onHeartbeat);
    this.probeTimer = new Timer(context, this::probeSubjects);
    this.countTimer = new Timer(context, this::countAnswers);
    context.subscribe(Group.SERVICE, this);
    context.subscribe(Transport.SERVICE, this::onPeerDown);
    context.subscribe(Archives.SERVICE, newEpoch -> durableEpoch = newEpoch);
    context.provide(PeerLiveness.SERVICE, this);
  }

  /** Returns, by node id, the silences that a new delegate continues. An outage has ended them. */
  public Map<Long, Long> saveSilences() {
    boolean isOutage =
        !silences.isEmpty()
            && platform.nanoTime() - leaseStartNanos > getTiming().getMaxHealthySilenceNanos();
    return isOutage ? Map.of() : silences;
  }

  public void restoreSilences(Map<Long, Long> saved, Roster savedRoster) {

    table.restoreSilences(saved, savedRoster.getMembers());
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    if (roster == null) {
      predecessorId = state.membership().findNode(self.id()).orElseThrow().delegate().id();
    }
    if (newRoster != roster) {
      roster = newRoster;
      epoch = state.getEpoch();
      rosterChangeNanos = clock.getNanos();
      detector.updateRoster(state.membership(), newRoster);
      groupClock.setSingleHost(newRoster.getVoters().stream().allMatch(this::isOnOwnHost));
      table.updateMembers(state.membership().voters(), this::isInRoster);
      clearDownOfGrownNodes(state.membership());
      table.recordOwnAnswer(platform.nanoTime(), followers.listRunningMembers());
    }
  }

  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    isRemoved = true;
  }

  @Override
  public void setSubjects(List<Peer> nodes) {
    Set<Peer> previous = subjects;
    subjects = new LinkedHashSet<>(nodes);
    table.retainSilences(subjects);
    Roster current = requireNonNull(roster);
    router.updateRoutes(current, subjects.containsAll(current.getMembers()));
    if (!previous.containsAll(subjects)) {
      probeTimer.schedule(0);
    }
  }

  @Override
  public void probeNow(List<Peer> nodes) {
    long nowNanos = platform.nanoTime();
    List<RunningMember> members = followers.listRunningMembers();
    table.recordOwnAnswer(nowNanos, members);
    for (Peer node : nodes) {
      if (!node.equals(self) && isInRoster(node)) {
        sendHeartbeat(node, true, nowNanos, table.getState(node).getEchoNanos(), members);
        if (subjects.contains(node)) {
          table.recordProbe(node, nowNanos);
        }
      }
    }
  }

  @Override
  public void verifySuspicion(Peer node) {
    long nowNanos = clock.getNanos();
    PeerState state = table.getState(node);
    if (subjects.contains(node)
        && !node.equals(self)
        && requireNonNull(roster).isEligible(node)
        && nowNanos - rosterChangeNanos >= getTiming().toleratedPauseNanos()
        && nowNanos - state.getSuspicionNanos() >= getTiming().getHeartbeatIntervalNanos()
        && !isUnheardSinceSuspicion(state)) {
      state.recordSuspicion(nowNanos);
      probeNow(List.of(node));
    }
  }

  @Override
  public boolean isSuspected(Peer node) {
    return isUnheardSinceSuspicion(table.getState(node));
  }

  @Override
  public TimingConfig getTiming() {
    return table.getTiming();
  }

  @Override
  public long getMinRoundTripNanos() {
    return table.getMinRoundTripNanos();
  }

  @Override
  public long getMajorityRoundTripNanos() {
    return table.getMajorityRoundTripNanos();
  }

  @Override
  public long getRoundTripNanos(Peer node) {
    return table.getState(node).getRoundTripNanos();
  }

  @Override
  public boolean isResponsive(Peer node) {
    return table.isResponsive(table.getState(node));
  }

  @Override
  public boolean hasRecentAnswer(Peer node) {
    return table.hasRecentAnswer(node);
  }

  @Override
  public List<Peer> listResponsiveNodes() {
    return table.listNodes(table::isResponsive);
  }

  @Override
  public long getResponsiveNanos(Peer node) {
    PeerState state = table.getState(node);
    return table.isResponsive(state) ? clock.getNanos() - state.getResponsiveSinceNanos() : 0;
  }

  @Override
  public boolean isOverdue(Peer node) {
    return table.isOverdue(node);
  }

  @Override
  public boolean isDown(Peer node) {
    return table.getState(node).isDown();
  }

  @Override
  public long getDownNanos(Peer node) {
    return table.getState(node).getDownNanos();
  }

  @Override
  public long getSilenceNanos(Peer node) {
    return table.getState(node).getSilenceNanos();
  }

  @Override
  public List<Peer> listSilentNodes() {
    return table.listNodes(this::isSilent);
  }

  @Override
  public long getUnansweredNanos(Peer node) {
    return table.getState(node).getUnansweredNanos(clock.getNanos());
  }

  @Override
  public boolean isReconnecting() {
    return table.isReconnecting();
  }

  @Override
  public boolean hasMajority() {
    return table.hasMajorityWithout(Set.of());
  }

  @Override
  public boolean hasMajorityWithout(List<Long> memberIds) {
    return table.hasMajorityWithout(new HashSet<>(memberIds));
  }

  @Override
  public boolean hasMajorityWithoutSince(List<Long> memberIds, long sinceNanos) {
    return table.hasMajorityWithoutSince(new HashSet<>(memberIds), sinceNanos);
  }

  @Override
  public boolean isMemberRunning(long memberId) {
    return followers.isRunning(memberId);
  }

  @Override
  public Map<Long, Long> collectFollowerSilences() {
    return followers.collectSilences();
  }

  @Override
  public List<Removal> listFailedFollowers() {
    var timing = new EvictionTiming(getMinRoundTripNanos());
    List<Removal> removals =
        followers.listFailedFollowers(
            id ->
                timing.getEvictionGapNanos(
                    detector.getEvictionTimeoutNanos(detector.isSuspected(id))));
    // A view change during the catch-up would drop the runs that wait for a lost one.
    if (clock.getNanos() < getTiming().getGracePeriodNanos()) {
      removals.removeIf(removal -> removal.memberId() == predecessorId);
    }
    return removals;
  }

  /** A node that has sent no frame to this one may still be opening its connection. */
  private boolean isSilent(PeerState state) {
    if (isUnheardSinceSuspicion(state)
        && clock.getNanos() - state.getSuspicionNanos() > getTiming().getResponseTimeoutNanos()) {
      return true;
    }
    if (table.isResponsive(state)) {
      return false;
    }
    long minSilenceNanos =
        transport.getLastHeardNanos(state.getPeer()) < 0
            ? getTiming().getGracePeriodNanos()
            : getTiming().getResponseTimeoutNanos() - getMinRoundTripNanos() / 2;
    return state.isDown() || state.getSilenceNanos() >= minSilenceNanos;
  }

  private boolean isUnheardSinceSuspicion(PeerState state) {
    return state.isSuspicionOpen()
        && transport.getLastHeardNanos(state.getPeer()) < state.getSuspicionNanos();
  }

  private void probeSubjects() {
    if (!subjects.isEmpty()) {
      probeNow(List.copyOf(subjects));
      probeTimer.schedule(getTiming().getHeartbeatIntervalNanos());
      // This node may be a majority by itself.
      countAnswers();
    }
  }

  private void onHeartbeat(Peer source, Heartbeat heartbeat) {
    if (roster == null) {
      return;
    }
    if (isInRoster(source)) {
      table.recordHeartbeat(source, heartbeat);
      if (heartbeat.epochMicros() != 0 && !isOnOwnHost(source) && table.hasOwnEcho(heartbeat)) {
        groupClock.recordSample(
            source.host(), heartbeat.epochMicros(), heartbeat.echoNanos().orElseThrow());
      }
      renewLease();
    }
    if (source.equals(roster.getLeader()) && !roster.getCoordinators().contains(self)) {
      table.adoptRoundTrip(heartbeat.roundTripNanos());
    }
    if (heartbeat.isProbe()) {
      router.confirmReturnPath(source, heartbeat.isRelayed());
      Optional<Long> echoNanos = Optional.of(heartbeat.sentNanos());
      sendHeartbeat(source, false, platform.nanoTime(), echoNanos, followers.listRunningMembers());
      events.onProbe(source, heartbeat.epoch(), heartbeat.listMemberIds());
    } else {
      countTimer.scheduleIfIdle(getTiming().getBatchDelayNanos());
    }
  }

  private void sendHeartbeat(
      Peer destination,
      boolean isProbe,
      long nowNanos,
      Optional<Long> echoNanos,
      List<RunningMember> members) {
    long majorityAgeNanos =
        Math.min(nowNanos - table.getMajorityNanos(), getTiming().getMajorityLeaseNanos());
    channel.send(
        destination,
        new Heartbeat(
            isProbe,
            router.isRelayed(destination),
            epoch,
            nowNanos,
            echoNanos,
            majorityAgeNanos,
            getTiming().roundTripNanos(),
            members,
            table.hasJustResumed(),
            platform.getEpochMicros()));
  }

  private void countAnswers() {
    long previousNanos = table.getMajorityNanos();
    table.countAnswers();
    renewLease();
    if (table.getMajorityNanos() - previousNanos > getTiming().getStallTimeoutNanos()) {
      // The subjects have missed renewals, and may be refusing sends.
      probeTimer.schedule(0);
    }
  }

  private void renewLease() {
    long majorityNanos = table.getMajorityNanos();
    if (!isRemoved && majorityNanos - leaseStartNanos >= getTiming().getHeartbeatIntervalNanos()) {
      leaseStartNanos = majorityNanos;
      silences = table.collectSilences();
      followers.recordLeaseRenewal();
      long endNanos = majorityNanos + getTiming().getMajorityLeaseNanos();
      if (!isViewUndelivered()) {
        stream.publish(new StreamRecord.Majority(endNanos - platform.nanoTime()));
      }
    }
  }

  /**
   * A majority of this epoch need not be one of the view that applications know. They learn of the
   * epoch once its first slot is durable, which a stalled log can postpone indefinitely.
   */
  private boolean isViewUndelivered() {
    long stallNanos = clock.getNanos() - log.getProgress().lastProgressNanos();
    return group.getExecutedSlot() == group.getEpochStart().orElseThrow().slotIndex()
        || (durableEpoch < epoch && stallNanos > getTiming().toleratedPauseNanos());
  }

  private void onPeerDown(Peer node) {
    if (isInRoster(node) && !node.equals(self)) {
      table.recordDown(node);
    }
  }

  /** A node is down if all of its members refuse connections, which a new member has not done. */
  private void clearDownOfGrownNodes(Membership membership) {
    membership.learners().stream()
        .filter(learner -> !learners.contains(learner))
        .flatMap(learner -> membership.findNodeOf(learner.id()).stream())
        .forEach(node -> table.getState(node.toPeer()).clearDown());
    learners = membership.learners();
  }

  private boolean isOnOwnHost(Peer node) {
    return node.host().equals(self.host());
  }

  private boolean isInRoster(Peer node) {
    return roster != null && roster.getRank(node.id()) >= 0;
  }
}
