package org.baton.core.node.block;

import java.util.List;
import org.baton.api.Peer;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.OrderingLatency;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Timer;

/**
 * Tells the coordinators of this member's blocks when they are not ordered in time. Every other
 * member learns of a missing block from the slot that orders it, but a proposer cannot.
 */
final class LaneAnnouncer {
  private static final long MIN_TIMEOUT_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos() / 2;

  private final long selfId;
  private final Channel<Cut> channel;
  private final OrderingLatency latency;
  private final Timer timer;

  private List<Peer> coordinators = List.of();
  private long writtenPosition;
  private int attemptCount;

  LaneAnnouncer(ModuleContext context, long selfId, Channel<Cut> channel, OrderingLatency latency) {
    this.selfId = selfId;
    this.channel = channel;
    this.latency = latency;
    this.timer = new Timer(context, this::announceLane);
  }

  void updateRoster(Roster roster) {
    coordinators = roster.getCoordinators();
  }

  void recordWritten(long sequence) {
    writtenPosition = sequence;
    timer.scheduleIfIdle(getTimeoutNanos());
  }

  void recordOrdered(long sequence) {
    attemptCount = 0;
    if (sequence < writtenPosition) {
      timer.schedule(getTimeoutNanos());
    } else {
      timer.cancel();
    }
  }

  private void announceLane() {
    channel.send(coordinators, new Cut(List.of(new BlockId(selfId, writtenPosition))));
    attemptCount++;
    timer.schedule(getTimeoutNanos());
  }

  private long getTimeoutNanos() {
    return Backoff.computeDelayNanos(
        MIN_TIMEOUT_NANOS + 2 * latency.getNanos(),
        TimingConfig.DEFAULT.getStallTimeoutNanos(),
        attemptCount);
  }
}
