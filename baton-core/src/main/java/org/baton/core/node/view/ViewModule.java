package org.baton.core.node.view;

import java.util.List;
import java.util.Optional;
import org.baton.core.node.failover.LeaderTask;
import org.baton.core.service.Archives;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.PendingJoiners;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Joiner;
import org.baton.core.state.Removal;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/** Keeps the view current. On the leader, it submits the checkpoints and the view changes. */
public final class ViewModule implements ProtocolModule, Group.Events {
  private final Clock clock;
  private final GroupLog log;
  private final Archives archives;
  private final PeerLiveness liveness;
  private final NodeMembers ownMembers;

  private final StableSlots stableSlots;
  private final PendingJoiners joiners;
  private final OperatorEviction operatorEviction;
  private final ViewPlanner planner;
  private final OrderingSuspension suspension;
  private final Departures departures;
  private final ShutdownCoordinator shutdown;
  private final TickScheduler ticks;
  private final LeaderTask leaderTask;
  private long checkpointPeriodIndex = -1;

  public ViewModule(ModuleContext context, LocalMember local) {
    this.clock = context.require(Clock.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.ownMembers = context.require(NodeMembers.SERVICE);

    this.stableSlots = new StableSlots(context);
    this.joiners = new PendingJoiners(clock);
    this.operatorEviction = new OperatorEviction(context);
    this.planner = new ViewPlanner(context, local, joiners, operatorEviction, stableSlots);
    this.suspension = new OrderingSuspension(context);
    this.departures = new Departures(context);
    this.shutdown = new ShutdownCoordinator(context);
    this.ticks = new TickScheduler(context);
    this.leaderTask = new LeaderTask(context, this::submitCommands);

    context.subscribe(Group.SERVICE, this);
    context.subscribe(Group.SERVICE, new ArchiveSpaceMonitor(context));
    context.subscribe(NodeMembers.SERVICE, (_, request) -> onRequest(request));
  }

  /** Returns the reason for a refusal. Only the leader acts on the request. */
  public Optional<String> requestEviction(Removal removal) {
    return leaderTask.isLeader() ? operatorEviction.submitRequest(removal) : Optional.empty();
  }

  @Override
  public void onEpoch(EpochStart start) {
    planner.recordEpochStart();
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    suspension.updateState(state.getEpoch(), roster);
    boolean wasLeader = leaderTask.isLeader();
    leaderTask.updateState(state, roster);
    if (leaderTask.isLeader() && !wasLeader) {
      planner.recordLeadershipStart();
    }
  }

  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    leaderTask.stop();
  }

  private void onRequest(NodeRequest request) {
    if (request instanceof NodeRequest.Admit(Joiner joiner, List<Long> unusableNodeIds)) {
      joiners.add(joiner, unusableNodeIds);
    } else if (request instanceof NodeRequest.ReportChanged) {
      departures.closeIfLastVoterLeaves();
    } else if (request instanceof NodeRequest.ApplyRemoval removal) {
      departures.onNotice(removal.sourceNode(), removal.notice());
    }
  }

  private void submitCommands(GroupState state, Roster roster) {
    departures.closeIfLastVoterLeaves();
    if (departures.isClosed()) {
      return;
    }
    long periodIndex = clock.getNanos() / liveness.getTiming().getHeartbeatIntervalNanos();
    if (periodIndex > checkpointPeriodIndex) {
      checkpointPeriodIndex = periodIndex;
      archives.submitReports();
      log.submit(
          new Command.Checkpoint(
              stableSlots.computeStableSlot(state.membership()),
              // A node that has left may yet skip, and then needs the history.
              departures.hasLeavingNodes()
                  ? 0
                  : stableSlots.findMinConsumedSlot(state.membership()),
              ownMembers.getDelegateReport().details().settledEpoch(),
              !liveness.listSilentNodes().isEmpty()));
      ticks.submitIfDue(state, clock.getNanos());
    }
    shutdown.stopIfDrained(state);
    planner.changeView(state, roster);
  }
}
