package org.baton.core.node.health;

import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Status;
import org.baton.core.service.Statuses;
import org.baton.core.service.SyncedSlots;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * On a coordinator, keeps the blocks that are ordered but not durable within what the nodes' logs
 * can hold. A slot carries a decision that covers the leader's durable point, so a node that gives
 * up its executed slots can hold the next one, however far it lags. The limit depends on the logs'
 * sizes, and on no node's progress.
 */
public final class UndurableLimit implements Group.Events {
  /** Identifies this limit to {@link GroupLog#limitOrdering}. */
  private static final long LIMIT_ID = 1;

  /** The smallest log holds this. It stands for the limit of a node that has not reported yet. */
  private static final long MIN_LOG_LIMIT_BYTES = 16 << 20;

  /** Each slot's records list the earlier undurable slots, so their number is limited too. */
  private static final long MAX_UNDURABLE_SLOT_COUNT = 1000;

  private final GroupLog log;
  private final Group group;
  private final Archives archives;
  private final Statuses statuses;
  private @Nullable Roster roster;
  private long limitBytes = Long.MAX_VALUE;

  /** Must be notified after the provider of {@link Archives}. */
  public UndurableLimit(ModuleContext context) {
    this.log = context.require(GroupLog.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    context.subscribe(SyncedSlots.SERVICE, _ -> limitOrdering());
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    roster = newRoster;
    limitBytes = computeLimitBytes(newRoster);
    limitOrdering();
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    limitBytes = roster == null ? Long.MAX_VALUE : computeLimitBytes(roster);
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    // A slot that no majority can hold precedes the next checkpoint again in each new round.
    if (roster != null && slot.getMessageCount() == 0) {
      limitBytes = computeLimitBytes(roster);
    }
    limitOrdering();
  }

  private void limitOrdering() {
    long durableSlot = archives.getDurablePoint().position().slotIndex();
    long byteCount = limitBytes;
    if (byteCount < Long.MAX_VALUE) {
      boolean isStalled = group.getExecutedSlot() - durableSlot > MAX_UNDURABLE_SLOT_COUNT;
      byteCount = isStalled ? 0 : byteCount - group.countHeldBytes();
    }

    log.limitOrdering(LIMIT_ID, durableSlot, byteCount);
  }

  private long computeLimitBytes(Roster current) {
    if (!current.getCoordinators().contains(current.getSelf())) {
      return Long.MAX_VALUE;
    }
    long byteCount = Long.MAX_VALUE;
    for (Peer node : current.getVoters()) {
      long assumedBytes = current.getWeight(node) > 1 ? MIN_LOG_LIMIT_BYTES : Long.MAX_VALUE;
      byteCount =
          Math.min(
              byteCount,
              statuses.findLastStatus(node).map(Status::maxUndurableBytes).orElse(assumedBytes));
    }
    return byteCount;
  }
}
