package org.baton.core.node.view;

import java.util.Set;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;

/**
 * Limits the slots to a size that most archives can store. An archive stores a slot as a whole, so
 * a larger one would never become durable.
 */
final class ArchiveSpaceMonitor implements Group.Events {
  private final GroupLog log;
  private final Statuses statuses;
  private Set<Long> archivingIds = Set.of();

  ArchiveSpaceMonitor(ModuleContext context) {
    this.log = context.require(GroupLog.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    archivingIds = state.durability().map(Durability::collectArchivingIds).orElse(Set.of());
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    long[] limits =
        archivingIds.stream()
            .flatMap(id -> statuses.findLastReport(id).stream())
            .mapToLong(it -> it.getDisk().maxSlotBytes())
            .filter(byteCount -> byteCount > 0)
            .sorted()
            .toArray();
    log.limitSlotSize(limits.length == 0 ? Long.MAX_VALUE : limits[(limits.length - 1) / 2]);
  }
}
