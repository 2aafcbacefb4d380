package org.baton.core.node.view;

import org.baton.api.ArchiveMember;
import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.Group;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.ShutdownPhase;
import org.baton.spi.ModuleContext;

/** On the leader, ends {@link ShutdownPhase#DRAINING}. */
final class ShutdownCoordinator {
  private final Group group;
  private final Statuses statuses;
  private final Archives archives;
  private final RepeatedCommand stopCommand;

  /** No message follows {@link #finalSlot} in this epoch. */
  private long drainedEpoch = -1;

  private long finalSlot;

  ShutdownCoordinator(ModuleContext context) {
    this.group = context.require(Group.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.stopCommand = new RepeatedCommand(context);
  }

  void stopIfDrained(GroupState state) {
    if (state.shutdown() != ShutdownPhase.DRAINING
        || state.durability().filter(Durability::prepared).isPresent()) {
      return;
    }
    if (drainedEpoch != state.getEpoch()) {
      if (haveAllDrained(state, 0)) {
        drainedEpoch = state.getEpoch();
        // The next slot follows every report, and announces the view of a new epoch.
        finalSlot = group.getExecutedSlot() + 1;
      }
    } else if (haveAllDrained(state, finalSlot)
        && archives
            .listCaughtUpIds()
            .containsAll(archives.listMemberIds(ArchiveMember.State::isSyncing))) {
      stopCommand.submit(new Command.Stop(drainedEpoch));
    }
  }

  private boolean haveAllDrained(GroupState state, long durableSlot) {
    return state.membership().voters().stream()
        .map(Peer::id)
        .map(statuses::findFreshReport)
        .allMatch(
            report ->
                report
                    .filter(it -> it.report().details().isDrained())
                    .filter(it -> it.nodeStatus().durableSlot() >= durableSlot)
                    .isPresent());
  }
}
