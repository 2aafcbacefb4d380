package org.baton.core.node.flow;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.Flow;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Lanes;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeStream;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.SlotExchange;
import org.baton.core.service.StreamRecord;
import org.baton.core.service.SyncedSlots;
import org.baton.core.service.VoterProgress;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.Command;
import org.baton.core.state.Command.Credit;
import org.baton.core.state.GroupState;
import org.baton.core.state.Removal;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.slf4j.Logger;

/**
 * Runs the control loop. Reports travel to the leader against the route of its slots, and credits
 * return in slots. Both stop once the pace has passed every message.
 */
public final class FlowModule implements ProtocolModule, Flow, Group.Events, SlotExchange.Events {
  private static final Logger LOG = PlainTextLogger.getLogger(FlowModule.class);
  private static final int CHECKPOINTS_PER_LOG_LINE = 20;
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(8);
  private static final long INTERVAL_NANOS_PER_NODE = MICROSECONDS.toNanos(10);

  /** The interval while no sender is near its limit. */
  private static final long RELAXED_INTERVAL_NANOS = Pace.INACTIVITY_NANOS * 2 / 5;

  private final Peer self;
  private final Peer delegate;
  private final NodeMembers members;
  private final Clock clock;
  private final GroupLog log;
  private final Lanes lanes;
  private final PeerLiveness liveness;
  private final Archives archives;
  private final ReportExchange exchange;
  private final NodeStream stream;
  private final Flow.Events events;
  private final LateSenders lateSenders;
  private final Timer timer;
  private final LagPolicy lagPolicy;
  private final CreditController controller = new CreditController();

  private Peer leader;
  private Peer slotSource;
  private boolean isVoter;
  private long intervalNanos;
  private Credit credit;

  private List<Removal> lagRemovals = List.of();
  private long orderedIndex;
  private long overloadedCheckpointCount;
  private long lastRunNanos;
  private long nextRunNanos = Long.MAX_VALUE;

  /** {@code lastCredit} is that of the delegate's member, so that a takeover keeps the window. */
  public FlowModule(ModuleContext context, LocalMember local, Credit lastCredit) {
    this.self = local.self();
    this.lagPolicy = new LagPolicy(local.config().retentionBytes());
    this.delegate = local.member();
    this.leader = self;
    this.slotSource = self;
    this.members = context.require(NodeMembers.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.exchange = new ReportExchange(context, this::onReportsReceived);
    this.stream = context.require(NodeStream.SERVICE);
    this.events = context.getNotifier(Flow.SERVICE);
    this.lateSenders = new LateSenders(context, this::publishGrant);
    this.timer = new Timer(context, this::runControlLoop);

    credit = lastCredit;
    controller.followCredit(lastCredit, 0);
    controller.setMembersPerCore(local.platform().getMembersPerCore());
    context.subscribe(Group.SERVICE, this);
    context.subscribe(SlotExchange.SERVICE, this);
    context.subscribe(SyncedSlots.SERVICE, _ -> recordDurablePoint());
    context.provide(Flow.SERVICE, this);
  }

  @Override
  public void recordProgress(long memberId, VoterProgress progress) {
    lagPolicy.recordProgress(memberId, progress, lanes.getStoredBytes(), clock.getNanos());
  }

  @Override
  public List<Removal> listLagRemovals() {
    return lagRemovals;
  }

  @Override
  public Lag getLag(long slotIndex, long asOfNanos) {
    return lagPolicy.getLag(slotIndex, asOfNanos);
  }

  @Override
  public boolean isThrottled() {
    return credit.isThrottled();
  }

  @Override
  public long getShare() {
    return credit.share();
  }

  @Override
  public boolean isWaitingForArchives() {
    return getLag(archives.getDurablePoint().position().slotIndex(), clock.getNanos()).nanos()
        > credit.targetDelayNanos() / 2;
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    List<Peer> voters = state.membership().voters();
    controller.setVoters(voters);
    lagPolicy.setGroup(voters, state.durability().isPresent());
    lateSenders.setNodes(state.membership().nodes());
    leader = roster.getLeader();
    slotSource = roster.isEligible(slotSource) ? slotSource : leader;
    isVoter = roster.isVoter(self.id());
    exchange.setLeader(isLeader());
    if (isLeader() && credit.isThrottled()) {
      controller.recordDisturbance(clock.getNanos());
    }
    intervalNanos = MIN_INTERVAL_NANOS + roster.getMembers().size() * INTERVAL_NANOS_PER_NODE;
    if (!isLeader()) {
      // A successor may execute no slot until it skips, and its senders need credit meanwhile.
      scheduleReport();
    }
  }

  @Override
  public void onSlot(long slotIndex, Peer source, boolean isRelayRequested) {
    slotSource = source;
    if (nextRunNanos - clock.getNanos() < intervalNanos / 2) {
      // The report shares a wake-up, and often a packet, with the vote.
      timer.schedule(0);
    }
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    long nowNanos = clock.getNanos();
    orderedIndex = slot.getLastIndex();
    if (slot.getMessageCount() > 0) {
      long firstIndex = orderedIndex - slot.getMessageCount() + 1;
      controller.recordExecuted(firstIndex, orderedIndex, slot.estimateByteCount(), nowNanos);
    }
    recordDurablePoint();
    for (Command command : slot.getCommands()) {
      if (command instanceof Credit newCredit) {
        publishGrant(new StreamRecord.Grant(newCredit, Map.of()));
        if (!isLeader()) {
          controller.followCredit(newCredit, nowNanos);
        }
      } else if (command instanceof Command.Checkpoint) {
        lateSenders.recordCheckpoint(credit.paceIndex());
        assessLags(slot.getSlotIndex(), nowNanos);
      }
    }
    scheduleReport();
  }

  /** A late node executes credits that the leader's direct ones have superseded. */
  private void publishGrant(StreamRecord.Grant grant) {
    if (grant.credit().paceIndex() > Math.max(credit.paceIndex(), orderedIndex)) {
      events.onReleased(grant.releasedSequences());
    }
    if (grant.credit().paceIndex() >= credit.paceIndex()) {
      credit = grant.credit();
      stream.publish(grant);
    }
  }

  /** Schedules a report, if the leader needs one. */
  private void scheduleReport() {
    if (nextRunNanos <= lastRunNanos + intervalNanos) {
      return;
    }
    List<FlowReport> reports = listNeededReports();
    if (!reports.isEmpty()) {
      scheduleRun(reports.stream().anyMatch(FlowReport::isWaiting));
    }
  }

  private void assessLags(long executedSlot, long nowNanos) {
    lagPolicy.recordCheckpoint(executedSlot, lanes.getStatistics().storedBytes(), nowNanos);
    LagPolicy.Assessment assessment = lagPolicy.assessVoters(credit.isOverloaded(), nowNanos);
    lagRemovals = assessment.removals();
    if (isLeader()) {
      controller.setAwaitedVoters(assessment.awaitedIds());
      controller.setSnapshotTakers(lagPolicy.collectSnapshotTakerIds(nowNanos));
      controller.setMaxWindow(lagPolicy.getMaxWindowBytes());
      scheduleRun(false);
      if (credit.isOverloaded() && ++overloadedCheckpointCount % CHECKPOINTS_PER_LOG_LINE == 0) {
        LOG.info(
            "{}: the group is overloaded; the window is {} bytes for {} ms, and of {} ordered messages beyond the pace, {} wait for the archives",
            delegate,
            credit.window(),
            NANOSECONDS.toMillis(credit.targetDelayNanos()),
            orderedIndex - credit.paceIndex(),
            orderedIndex - archives.getDurablePoint().position().lastIndex());
      }
    }
  }

  private void onReportsReceived(boolean hasWaitingSender) {
    scheduleRun(hasWaitingSender || !isLeader());
  }

  private void scheduleRun(boolean isUrgent) {
    boolean isRelaxed =
        credit.load() == Credit.Load.STALLED || (credit.load() == Credit.Load.LIGHT && !isUrgent);
    long nowNanos = clock.getNanos();
    // A first report waits a little, because the applications have yet to consume the slot.
    long runNanos =
        isRelaxed
            ? Math.max(lastRunNanos + RELAXED_INTERVAL_NANOS, nowNanos + intervalNanos)
            : lastRunNanos + intervalNanos;
    if (runNanos < nextRunNanos) {
      nextRunNanos = runNanos;
      timer.schedule(runNanos - nowNanos);
    }
  }

  private void runControlLoop() {
    lastRunNanos = clock.getNanos();
    nextRunNanos = Long.MAX_VALUE;
    if (isLeader()) {
      submitCredit(listNeededReports(), exchange.takeReceived(), lastRunNanos);
    } else {
      exchange.sendReports(listNeededReports(), slotSource.equals(self) ? leader : slotSource);
    }
    scheduleReport();
  }

  private void submitCredit(List<FlowReport> own, List<FlowReport> received, long nowNanos) {
    own.forEach(report -> controller.recordReport(report, nowNanos));
    received.forEach(report -> controller.recordReport(report, nowNanos));
    controller.recordRoundTrip(liveness.getMajorityRoundTripNanos());
    Credit next = controller.computeCredit(liveness.getMinRoundTripNanos(), nowNanos);
    lateSenders.sendGrants(received, next);
    if (!own.isEmpty() || !received.isEmpty() || !next.equals(credit)) {
      log.submit(next);
    }
  }

  private List<FlowReport> listNeededReports() {
    List<FlowReport> reports =
        isVoter ? members.listReports().stream().map(FlowReport::of).toList() : List.of();
    return credit.paceIndex() != orderedIndex
            || reports.stream().anyMatch(it -> it.demand() > 0 || it.isWaiting())
        ? reports
        : List.of();
  }

  private void recordDurablePoint() {
    controller.recordDurable(archives.getDurablePoint().position().lastIndex(), clock.getNanos());
  }

  private boolean isLeader() {
    return leader.equals(self);
  }
}
