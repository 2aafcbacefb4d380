package org.baton.core.node.response;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.node.relay.RelayGroups;
import org.baton.core.node.response.ResponseMessage.Answer;
import org.baton.core.node.response.ResponseMessage.Probe;
import org.baton.core.service.Group;
import org.baton.core.service.Lanes;
import org.baton.core.service.ResponseTimes;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.GroupState;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Provides {@link ResponseTimes}. While messages flow, each coordinator probes in rounds, at random
 * intervals so that no periodic pause escapes them. A probe names the blocks that the coordinator
 * held at its previous round, which a healthy node has received since.
 */
public final class ResponseMonitor implements ResponseTimes, Group.Events {
  private static final long MEAN_INTERVAL_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos();

  /** Rounds outlast the blocks by this long, because a paused node may be what stops them. */
  private static final long LINGER_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  /** Without messages, rounds continue at this interval until no node is slow. */
  private static final long IDLE_INTERVAL_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  /** A round probes the coordinators, and so many of the other nodes in turn. */
  private static final int OTHER_NODES_PER_ROUND = 8;

  private static final int MAX_LANES = 8;

  /** One slow relay delays everyone's execution, so a probe names a slot of so many rounds ago. */
  private static final int EXECUTION_ROUNDS = 12;

  private final Peer self;
  private final Clock clock;
  private final Randomness randomness;
  private final Group group;
  private final Lanes lanes;
  private final ResponseTimes.Events events;
  private final Channel<ResponseMessage> channel;
  private final ProbeResponder responder;
  private final ResponseTable table;
  private final Timer roundTimer;
  private final Timer idleTimer;
  private final ArrayDeque<Peer> otherNodes = new ArrayDeque<>();
  private final ArrayDeque<Long> recentSlots = new ArrayDeque<>();
  private final Map<Peer, Long> slowLeaderIds = new HashMap<>();

  private @Nullable Roster roster;
  private boolean isProbing;
  private long lastBlockNanos;
  private long lastRoundNanos;
  private Cut previousCut = Cut.EMPTY;

  public ResponseMonitor(ModuleContext context, LocalMember local) {
    this.self = local.self();
    this.clock = context.require(Clock.SERVICE);
    this.randomness = context.require(Randomness.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.events = context.getNotifier(ResponseTimes.SERVICE);
    this.channel =
        new Channel<>(context, ChannelIds.RESPONSE_PROBES, ResponseMessage.class, this::onMessage);
    this.responder =
        new ProbeResponder(context, channel, this::drawInterval, local.config().batchInterval());
    this.table = new ResponseTable(self);
    this.roundTimer = new Timer(context, this::runRound);
    this.idleTimer = new Timer(context, this::scheduleRound);
    context.subscribe(Lanes.SERVICE, this::onBlocksHeld);
    context.provide(ResponseTimes.SERVICE, this);
  }

  @Override
  public long getMedianNanos() {
    return table.getMedianNanos();
  }

  @Override
  public long getResponseNanos(Peer node) {
    return table.findResponses(node).map(NodeResponses::getResponseNanos).orElse(0L);
  }

  @Override
  public List<Peer> listSlowNodes() {
    return table.listSlowNodes(clock.getNanos());
  }

  @Override
  public long getSlowNanos(Peer node) {
    return table.findResponses(node).map(it -> it.getSlowNanos(clock.getNanos())).orElse(0L);
  }

  @Override
  public boolean hasLateTimers(Peer node) {
    return table.findResponses(node).filter(NodeResponses::hasLateTimers).isPresent();
  }

  @Override
  public boolean isLeaderSlow() {
    List<Peer> slowNodes = listSlowNodes();
    Peer leader = requireNonNull(roster).getLeader();
    return slowNodes.contains(leader)
        && roster.getCoordinators().stream()
            .filter(it -> !it.equals(self) && !slowNodes.contains(it))
            .allMatch(it -> slowLeaderIds.getOrDefault(it, 0L) == leader.id());
  }

  @Override
  public void onEpoch(EpochStart start) {
    responder.discardProbes();
    previousCut = Cut.EMPTY;
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    if (newRoster != roster) {
      roster = newRoster;
      slowLeaderIds.keySet().retainAll(newRoster.getCoordinators());
      // Two nodes have no peers to be compared with.
      isProbing = newRoster.getCoordinators().contains(self) && newRoster.getVoters().size() > 2;
      Set<Peer> subjects = isProbing ? collectSubjects(newRoster) : Set.of();
      table.setNodes(subjects);
      otherNodes.clear();
      subjects.stream()
          .filter(it -> !newRoster.getCoordinators().contains(it))
          .forEach(otherNodes::add);
    }
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    responder.answerProbes();
  }

  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    isProbing = false;
  }

  /** In a large group, a coordinator has no link to most nodes. */
  private Set<Peer> collectSubjects(Roster current) {
    Set<Peer> subjects = new LinkedHashSet<>(RelayGroups.listCoordinatorPeers(current));
    subjects.addAll(current.getArchiveMembers());
    subjects.addAll(listSlowNodes());
    subjects.removeIf(it -> it.equals(self) || !current.isVoter(it.id()));
    return subjects;
  }

  private void onBlocksHeld() {
    responder.answerProbes();
    lastBlockNanos = clock.getNanos();
    scheduleRound();
  }

  private void scheduleRound() {
    if (isProbing && !roundTimer.isScheduled()) {
      roundTimer.schedule(drawInterval());
    }
  }

  private long drawInterval() {
    return MEAN_INTERVAL_NANOS / 2 + randomness.nextLong(MEAN_INTERVAL_NANOS);
  }

  private void runRound() {
    if (!isProbing) {
      return;
    }
    long nowNanos = clock.getNanos();
    long durationNanos = Math.min(nowNanos - lastRoundNanos, 2 * MEAN_INTERVAL_NANOS);
    lastRoundNanos = nowNanos;
    table.compareNodes(durationNanos, nowNanos);
    List<Peer> slowNodes = listSlowNodes();
    sendProbes(requireNonNull(roster), slowNodes);
    previousCut = new Cut(lanes.getHeldCut().lastBlocks().stream().limit(MAX_LANES).toList());
    if (nowNanos - lastBlockNanos < LINGER_NANOS) {
      scheduleRound();
    }
    if (!slowNodes.isEmpty()) {
      idleTimer.schedule(IDLE_INTERVAL_NANOS);
      events.onSlowNodes();
    }
  }

  private void sendProbes(Roster current, List<Peer> slowNodes) {
    List<Peer> destinations = new ArrayList<>(current.getCoordinators());
    for (int count = Math.min(otherNodes.size(), OTHER_NODES_PER_ROUND); count > 0; count--) {
      destinations.add(otherNodes.getFirst());
      otherNodes.add(otherNodes.removeFirst());
    }
    destinations.remove(self);
    long nowNanos = clock.getNanos();
    destinations.forEach(it -> table.findResponses(it).orElseThrow().recordProbe(nowNanos));
    recentSlots.add(group.getExecutedSlot());
    long executedSlot =
        recentSlots.size() > EXECUTION_ROUNDS ? recentSlots.removeFirst() : recentSlots.getFirst();
    long slowLeaderId = slowNodes.contains(current.getLeader()) ? current.getLeader().id() : 0;
    channel.send(
        destinations,
        new Probe(nowNanos, executedSlot, previousCut, getMedianNanos(), slowLeaderId));
  }

  private void onMessage(Peer source, ResponseMessage message) {
    if (roster == null || !roster.isVoter(source.id())) {
      return;
    }
    switch (message) {
      case Probe probe -> {
        slowLeaderIds.put(source, probe.slowLeaderId());
        if (!isProbing && source.equals(roster.getLeader())) {
          table.adoptMedian(probe.medianNanos());
        }
        responder.addProbe(source, probe);
      }
      case Answer(long sentNanos, long timerDelayNanos) -> {
        long responseNanos = Math.max(clock.getNanos() - sentNanos, timerDelayNanos);
        table
            .findResponses(source)
            .ifPresent(it -> it.recordAnswer(sentNanos, responseNanos, timerDelayNanos));
      }
    }
  }
}
