package org.baton.core.node.block;

import java.util.List;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.service.Group;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.system.ChannelIds;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;

/**
 * Bounds the bulk queues to slow nodes. A queued block is the cheapest way to catch up, but once
 * its node has skipped it, it only takes memory here, and delays the blocks that the node needs.
 */
public final class StaleFrames implements Group.Events {
  private static final int NOTICE_LEVEL = 2;

  /** A younger block may follow the snapshot to which the node has skipped. */
  private static final long MAX_AGE_AFTER_SKIP_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  /** A node that keeps half of the group's rate works through a backlog of nearly this length. */
  private static final long MAX_AGE_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();

  record SkipNotice() {}

  private final Clock clock;
  private final Network network;
  private final RepairTail tail;
  private final Supplier<List<Peer>> sources;
  private final Channel<SkipNotice> channel;
  private List<Peer> slowNodes = List.of();
  private int level;

  /** {@code sources} supplies the nodes whose routes may lead to this one. */
  public StaleFrames(
      ModuleContext context, Network network, RepairTail tail, Supplier<List<Peer>> sources) {
    this.clock = context.require(Clock.SERVICE);
    this.tail = tail;
    this.network = network;
    this.sources = sources;
    this.channel =
        new Channel<>(
            context,
            ChannelIds.SKIP_NOTICES,
            SkipNotice.class,
            (node, _) -> network.discardBulkFrames(node, MAX_AGE_AFTER_SKIP_NANOS));
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    level = roster.getLevel();
    slowNodes = roster.getDemotedMembers();
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    // A node cannot skip a block of the tail, and its repair would wait behind the whole queue.
    if (tail.isFull()) {
      long maxAgeNanos = Math.max(tail.getAgeNanos(clock.getNanos()), MAX_AGE_NANOS);
      slowNodes.forEach(node -> network.discardBulkFrames(node, maxAgeNanos));
    }
  }

  @Override
  public void onSkipped() {
    if (level >= NOTICE_LEVEL) {
      channel.send(sources.get(), new SkipNotice());
    }
  }
}
