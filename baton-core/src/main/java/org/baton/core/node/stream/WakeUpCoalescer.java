package org.baton.core.node.stream;

import java.util.List;
import org.baton.core.memory.MemberSlot;
import org.baton.core.service.StreamRecord;
import org.baton.core.state.GroupState;
import org.baton.core.timing.Crowding;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Wakes the followers for durable slots and new states. In a busy log, the next slot's request for
 * acknowledgements wakes them anyway, so on a crowded machine an execution waits briefly for it.
 * See journal/decisions/dense-machines.md.
 */
final class WakeUpCoalescer {
  private final NodeLog log;
  private final long delayNanos;
  private final Clock clock;
  private final Timer timer;
  private List<MemberSlot> archivers = List.of();
  private long durableSlot;
  private long executionNanos = Long.MIN_VALUE / 2;

  WakeUpCoalescer(ModuleContext context, NodeLog log, Crowding crowding) {
    this.delayNanos = crowding.getSlotIntervalNanos();
    this.log = log;
    this.clock = context.require(Clock.SERVICE);
    this.timer = new Timer(context, log::wakeFollowersAfterCommit);
  }

  /** Members that archive are woken at once, because every delivery waits for them. */
  void updateArchivers(GroupState state) {
    archivers =
        log.getMemory().listMembers().stream()
            .filter(member -> state.isArchiving(member.getMemberId()))
            .toList();
  }

  /** Called before each commit, with the records that it publishes. */
  void scheduleWakeUp(List<StreamRecord> records) {
    boolean hasNews = false;
    for (StreamRecord record : records) {
      if (record instanceof StreamRecord.Executed executed) {
        hasNews |= executed.change().isPresent();
        log.wakeMembersAfterCommit(archivers);
      } else if (record instanceof StreamRecord.Durable durable) {
        hasNews |= durable.slotIndex() > durableSlot;
        durableSlot = durable.slotIndex();
      } else if (record instanceof StreamRecord.Closed) {
        log.wakeFollowersAfterCommit();
      }
    }
    if (hasNews) {
      if (clock.getNanos() - executionNanos < 2 * delayNanos) {
        timer.scheduleIfIdle(delayNanos);
      } else {
        log.wakeFollowersAfterCommit();
      }
      executionNanos = clock.getNanos();
    }
    if (log.isWakeUpPending()) {
      timer.cancel();
    }
  }
}
