package org.baton.core.node.failover;

import static java.util.Objects.requireNonNull;

import org.baton.core.node.response.ResponseMonitor;
import org.baton.core.service.Group;
import org.baton.core.service.ResponseTimes;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** Replaces a failed leader. On the leader, it moves roles and rolls back faulty modules. */
public final class FailoverModule implements ProtocolModule, Group.Events {
  private final Clock clock;
  private final RecoveryTrigger recovery;
  private final RolePolicy rolePolicy;
  private final ModuleFaultPolicy moduleFaultPolicy;
  private final ModuleAudit audit;
  private final LeaderTask leaderTask;
  private final Counters.Counter rosterChanges;
  private @Nullable Roster roster;
  private long epoch;

  public FailoverModule(ModuleContext context, LocalMember local) {
    this.clock = context.require(Clock.SERVICE);
    context.subscribe(Group.SERVICE, new ResponseMonitor(context, local));
    this.recovery = new RecoveryTrigger(context);
    this.rolePolicy = new RolePolicy(context);
    this.moduleFaultPolicy = new ModuleFaultPolicy(context, local.groupClock());
    this.audit = new ModuleAudit(context);
    this.leaderTask = new LeaderTask(context, this::replaceFailures);
    this.rosterChanges = local.counters().register("roster_changes");
    context.subscribe(Group.SERVICE, this);
    context.subscribe(
        ResponseTimes.SERVICE, () -> rolePolicy.replaceSlowLeader(epoch, requireNonNull(roster)));
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    leaderTask.updateState(state, newRoster);
    epoch = state.getEpoch();
    if (newRoster != roster) {
      roster = newRoster;
      rosterChanges.increment();
      recovery.updateRoster(newRoster);
      rolePolicy.recordRosterChange(newRoster);
    }
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    leaderTask.runIfLeader(
        (state, current) -> {
          if (!state.awaitsVoters()) {
            audit.run(state.deployment(), current, clock.getNanos());
          }
        });
  }

  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    recovery.stop();
    leaderTask.stop();
  }

  /** See {@link ModuleFaultPolicy#isResignationDue}. */
  public boolean isResignationDue() {
    return moduleFaultPolicy.isResignationDue();
  }

  private void replaceFailures(GroupState state, Roster current) {
    moduleFaultPolicy.reportFaultyInstallations(state, current);
    rolePolicy.changeRoles(
        state, current, moduleFaultPolicy.listIneligibleIds(state.deployment(), current));
  }
}
