package org.baton.core.node.order;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.baton.api.ModuleKind;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Lanes;
import org.baton.core.service.Replacement;
import org.baton.core.slot.EndorsedRuns;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Installation;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Round;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * On a coordinator, offers blocks to the order module. On the leader, also copies the module's
 * output into the log, and enforces the ordering deadline.
 *
 * <p>When a run misses that deadline, the endorser orders all pending runs itself and has the
 * instance replaced. It blames the module only if nothing else explains the miss. See
 * journal/decisions/endorser.md.
 */
public final class EndorserModule
    implements ProtocolModule, Agreement.Events, Group.Events, GroupLog.Events {
  /** A probe costs a message to every voter, so it runs only this soon after another miss. */
  private static final long PROBING_PERIOD_NANOS = SECONDS.toNanos(10);

  /** So many deadlines outlast any pause, because a silent member is evicted sooner. */
  private static final int MAX_EXCUSED_MISSES = 30;

  private enum InstanceState {
    RUNNING,
    REQUESTED_RESTART,
    MISSED_DEADLINE
  }

  private final Clock clock;
  private final GroupLog log;
  private final Group group;
  private final Replacement replacement;
  private final OfferedBlocks blocks;
  private final OrderObserver observer;
  private final OrderingTimeout timeout;
  private final RoundTripHistory roundTrips = new RoundTripHistory();
  private final RoundTripProbe probe;
  private final Timer deadlineTimer;
  private final Counters.Counter missedDeadlines;

  private @Nullable Roster roster;
  private boolean isCoordinator;
  private @Nullable Round proposingRound;
  private @Nullable Installation installation;
  private boolean awaitsStarts;
  private long instanceId;
  private InstanceState instanceState = InstanceState.RUNNING;
  private long rosterChangeNanos;
  private long probingEndNanos;

  /** The misses that slow voters have excused since the module last ordered a run in time. */
  private int excusedMissCount;

  /**
   * The excused misses of this probing period at which no voter was slower than usual, less the
   * others.
   */
  private int steadyMissCount;

  /** A run that was offered earlier counts as waiting since this time. */
  private long minWaitStartNanos;

  public EndorserModule(ModuleContext context, LocalMember local, OrderObserver observer) {
    this.clock = context.require(Clock.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.replacement = context.require(Replacement.SERVICE);
    this.observer = observer;
    this.blocks =
        new OfferedBlocks(
            context,
            local.platform()::nanoTime,
            (offerNanos, outputNanos, hasOtherCause) -> {
              local.tracer().recordOrderModule(outputNanos - offerNanos);
              observer.onOrdered(offerNanos, outputNanos, hasOtherCause);
            });
    this.timeout = new OrderingTimeout(local.config().batchInterval());
    this.probe = new RoundTripProbe(context, roundTrips);
    this.deadlineTimer = new Timer(context, this::checkDeadline);
    this.missedDeadlines = local.counters().register("ordering_deadlines_missed");
    context.subscribe(Agreement.SERVICE, this);
    context.subscribe(Group.SERVICE, this);
    context.subscribe(GroupLog.SERVICE, this);
    context.subscribe(Lanes.SERVICE, this::offerHeldBlocks);
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    long previousInstallationId = installation == null ? 0 : installation.installationId();
    installation = state.deployment().getInstallation(ModuleKind.TOTAL_ORDER);
    awaitsStarts = state.deployment().awaitsStarts();
    if (installation.installationId() != previousInstallationId) {
      excusedMissCount = 0;
      steadyMissCount = 0;
    }
    if (installation.instanceId() != instanceId) {
      // A restart on request extends no deadline, or a module could postpone it indefinitely.
      if (instanceState != InstanceState.REQUESTED_RESTART) {
        minWaitStartNanos = clock.getNanos();
      }
      instanceId = installation.instanceId();
      instanceState = InstanceState.RUNNING;
      onLatencyDeclared(0);
      blocks.discardOutput();
    }
    if (newRoster != roster) {
      roster = newRoster;
      rosterChangeNanos = clock.getNanos();
      isCoordinator = newRoster.getCoordinators().contains(newRoster.getSelf());
      blocks.setLanes(newRoster);
      if (isCoordinator) {
        group.listPartlyOrderedBlocks().forEach(blocks::offerBlock);
      }
      offerHeldBlocks();
    }
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    blocks.releaseOrderedBlocks(group.listPartlyOrderedBlocks());
    submitPendingRestart();
  }

  @Override
  public void onExecutable() {}

  @Override
  public void onProposingRound(Optional<Round> round) {
    proposingRound = round.orElse(null);
    if (round.isPresent()) {
      minWaitStartNanos = clock.getNanos();
      blocks.releaseOrderedBlocks(group.listPartlyOrderedBlocks());
      blocks.rewind();
      endorseOutput();
      submitPendingRestart();
    }
  }

  @Override
  public void onAgreed(List<RunRange> runs) {
    blocks.addOutput(runs);
    endorseOutput();
  }

  @Override
  public void onLatencyDeclared(long latencyNanos) {
    timeout.setDeclaredLatency(latencyNanos);
    observer.onLatencyDeclared(latencyNanos);
  }

  @Override
  public void onRestartRequired() {
    if (instanceState == InstanceState.RUNNING) {
      instanceState = InstanceState.REQUESTED_RESTART;
      submitPendingRestart();
    }
  }

  private void offerHeldBlocks() {
    if (isCoordinator) {
      blocks.offerHeldBlocks();
      endorseOutput();
    }
  }

  private void endorseOutput() {
    if (proposingRound == null) {
      return;
    }
    List<EndorsedRuns> runs = blocks.takeOutput();
    if (!runs.isEmpty()) {
      if (excusedMissCount > 0) {
        // These are round trips with which the module can meet the deadline.
        probe.measureRoundTrips(requireNonNull(roster));
      }
      excusedMissCount = 0;
      log.submitRuns(proposingRound, runs);
    }
    deadlineTimer.scheduleIfIdle(OrderingTimeout.BASE_NANOS / 2);
  }

  private void checkDeadline() {
    OptionalLong offerNanos = blocks.findOldestOfferNanos();
    if (proposingRound == null || offerNanos.isEmpty()) {
      return;
    }
    long waitStartNanos = Math.max(offerNanos.getAsLong(), minWaitStartNanos);
    long remainingNanos = waitStartNanos + timeout.getNanos() - clock.getNanos();
    long probeDelayNanos = remainingNanos - OrderingTimeout.BASE_NANOS / 2;
    if (probeDelayNanos > 0) {
      deadlineTimer.schedule(probeDelayNanos);
    } else if (remainingNanos > 0) {
      if (clock.getNanos() < probingEndNanos) {
        probe.startUnlessStartedSince(waitStartNanos, requireNonNull(roster));
      }
      deadlineTimer.schedule(remainingNanos);
    } else {
      onDeadlineMissed(proposingRound, waitStartNanos);
    }
  }

  private void onDeadlineMissed(Round round, long waitStartNanos) {
    missedDeadlines.increment();
    if (clock.getNanos() >= probingEndNanos) {
      steadyMissCount = 0;
      roundTrips.clear();
    }
    probingEndNanos = clock.getNanos() + PROBING_PERIOD_NANOS;
    if (instanceState != InstanceState.MISSED_DEADLINE && isUnexplained(waitStartNanos)) {
      reportMiss(waitStartNanos);
    }
    log.submitRuns(round, blocks.takeAll());
    instanceState = InstanceState.MISSED_DEADLINE;
    submitPendingRestart();
  }

  /** With slow voters no second leader is tried, because it could be one of them. */
  private void reportMiss(long waitStartNanos) {
    Installation order = requireNonNull(installation);
    if (probe.hasSucceededSince(waitStartNanos)) {
      log.submit(new Command.ReportMissedDeadline(instanceId));
      return;
    }
    excusedMissCount++;
    steadyMissCount =
        Math.max(steadyMissCount + (roundTrips.pollSlowdown(clock.getNanos()) ? -1 : 1), 0);
    if (Math.max(excusedMissCount, steadyMissCount) > MAX_EXCUSED_MISSES && order.hasFallback()) {
      String reason =
          "it missed the ordering deadline "
              + (excusedMissCount > MAX_EXCUSED_MISSES
                  ? excusedMissCount + " times in a row"
                  : steadyMissCount + " times although no member was slower than usual");
      log.submit(new Command.ReportFault(ModuleKind.TOTAL_ORDER, order.installationId(), reason));
    }
  }

  private boolean isUnexplained(long waitStartNanos) {
    return rosterChangeNanos <= waitStartNanos
        && blocks.findAwaitedPredecessor().filter(probe::mayExist).isEmpty()
        && !awaitsStarts
        && replacement.isRunningCurrentModules()
        && !isOrderModuleStopped()
        && !replacement.isDelayedByAnotherModule(ModuleKind.TOTAL_ORDER);
  }

  /** That fault is already reported, and may be local to this member. */
  private boolean isOrderModuleStopped() {
    return replacement.listFaults().stream()
        .anyMatch(it -> it.hasStopped(requireNonNull(installation)));
  }

  private void submitPendingRestart() {
    if (proposingRound != null && instanceState != InstanceState.RUNNING) {
      log.submit(new Command.RestartModule(ModuleKind.TOTAL_ORDER, instanceId));
    }
  }
}
