package org.baton.core.node.stream;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.baton.core.service.Group;
import org.baton.core.service.Lanes;
import org.baton.core.service.NodeMembers;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;

/**
 * Leaves the blocks in the node's log compressed while the node or all of its members lag. The
 * members then read them from the spool, where other threads decompress them once. That spares a
 * starved delegate most of its work, so it can keep the blocks that it has received instead of
 * skipping them. It also tells the followers that a takeover would be premature. See
 * journal/decisions/spool.md.
 */
public final class DecompressionPolicy implements Group.Events {
  private static final long MAX_NODE_LAG_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();

  /** A member that lags by this part of the log in compressed bytes is about to be overrun. */
  private static final int MEMBER_BACKLOG_DIVISOR = 4;

  /** A smaller part of the log takes a delegate little time, however old it is. */
  private static final int NODE_BACKLOG_DIVISOR = 16;

  /** A demoted node counts as lagging for 10 s after a late checkpoint. */
  private static final int SLOW_CHECKPOINT_COUNT = 100;

  private static final int SAMPLES_PER_BACKLOG = 16;

  /** The value of {@link NodeLog#getAddedBytes} at a checkpoint. */
  private record Sample(long slotIndex, long addedBytes) {}

  private final NodeLog log;
  private final Group group;
  private final Lanes lanes;
  private final NodeMembers members;
  private final LongSupplier nodeLagNanos;

  /** Starts with the last checkpoint that precedes the executed slot by a member's backlog. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private boolean hasArchives;
  private boolean isDemoted;
  private boolean isNodeLagging;

  /** Counts down from the last checkpoint that this node has executed late. */
  private int slowCheckpointCount;

  public DecompressionPolicy(ModuleContext context, NodeLog log, LongSupplier nodeLagNanos) {
    this.log = log;
    this.nodeLagNanos = nodeLagNanos;
    group = context.require(Group.SERVICE);
    lanes = context.require(Lanes.SERVICE);
    members = context.require(NodeMembers.SERVICE);
    slowCheckpointCount = log.getMemory().isLagging() ? SLOW_CHECKPOINT_COUNT : 0;
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    hasArchives = state.durability().isPresent();
    isDemoted =
        state.membership().roles().demoted().stream()
            .anyMatch(it -> it.id() == members.getDelegateId());
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    long logBytes = log.getMemory().getLogCapacityBytes();
    long lagNanos = nodeLagNanos.getAsLong();
    isNodeLagging =
        isNodeLagging
            ? lagNanos > 0
            : lagNanos > MAX_NODE_LAG_NANOS
                && lanes.getStatistics().retainedBytes() > logBytes / NODE_BACKLOG_DIVISOR;
    slowCheckpointCount =
        lagNanos > 0 ? SLOW_CHECKPOINT_COUNT : Math.max(slowCheckpointCount - 1, 0);
    long distantSlot = recordSample(logBytes / MEMBER_BACKLOG_DIVISOR);
    setLagging(hasArchives && (isNodeLagging || haveAllMembersLaggedSince(distantSlot)));
  }

  /** A node that skips lags, although the next checkpoint may seem current. */
  @Override
  public void onSkipped() {
    if (hasArchives
        && lanes.getStatistics().retainedBytes()
            > log.getMemory().getLogCapacityBytes() / NODE_BACKLOG_DIVISOR) {
      isNodeLagging = true;
      setLagging(true);
    }
  }

  private void setLagging(boolean isLagging) {
    log.setDecompressing(!isLagging);
    log.getMemory().setLagging(isLagging || (isDemoted && slowCheckpointCount > 0));
  }

  /** Returns the last checkpoint that over {@code backlogBytes} follow, or 0. */
  private long recordSample(long backlogBytes) {
    long addedBytes = log.getAddedBytes();
    if (samples.isEmpty()
        || addedBytes - samples.getLast().addedBytes > backlogBytes / SAMPLES_PER_BACKLOG) {
      samples.add(new Sample(group.getExecutedSlot(), addedBytes));
    }
    Sample distant = null;
    while (!samples.isEmpty() && addedBytes - samples.element().addedBytes > backlogBytes) {
      distant = samples.remove();
    }
    if (distant == null) {
      return 0;
    }
    samples.addFirst(distant);
    return distant.slotIndex;
  }

  private boolean haveAllMembersLaggedSince(long slotIndex) {
    return slotIndex > 0
        && members.listReports().stream()
            .allMatch(it -> it.hasDroppedSlots() && it.consumedSlot() < slotIndex);
  }
}
