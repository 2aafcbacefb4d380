package org.baton.core.node;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongPredicate;
import org.baton.core.block.Block;
import org.baton.core.block.BlockLog;
import org.baton.core.block.BlockStoreModule;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.system.Counters;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.service.BlockId;
import org.slf4j.Logger;

/**
 * The delegate's side of the node's log. It is <b>enabled</b> only while another process is
 * attached, so a lone member copies and encodes nothing.
 */
public final class NodeLog implements BlockLog {
  private static final Logger LOG = PlainTextLogger.getLogger(NodeLog.class);

  private static final double DECAY_PER_BLOCK = 0.99;

  /** How long the log is retained for a silent reader that is not one of the node's members. */
  private static final long MAX_READER_SILENCE_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();

  private final NodeMemory memory;
  private final LogWriter writer;
  private final long delegateId;
  private final Counters.Counter shortageCount;

  /** The blocks that the store may still retain, in the order of their positions. */
  private final SequencedMap<BlockId, Long> blockPositions = new LinkedHashMap<>();

  private final ArrayDeque<BlockId> unloggedBlocks = new ArrayDeque<>();

  /** Until the group's state is known, every reader may be a member. */
  private LongPredicate isMember = _ -> true;

  private long recoveryPosition = Long.MAX_VALUE;
  private boolean enabled;
  private boolean hasSpace = true;

  // Decayed sums of the sizes of blocks, as the store and as the log hold them.
  private double storedBytes = 1;
  private double loggedBytes = 1;

  private boolean needsWakeUp;
  private List<MemberSlot> membersToWake = List.of();

  public NodeLog(NodeMemory memory, LogWriter writer, Counters counters) {
    this.shortageCount = counters.register("node_memory_shortages");
    this.memory = memory;
    this.writer = writer;
    this.delegateId = writer.getState().delegateId();
  }

  public NodeMemory getMemory() {
    return memory;
  }

  public LogWriter getWriter() {
    return writer;
  }

  /** The result changes only between turns of the node side. */
  public boolean isEnabled() {
    return enabled;
  }

  /** Keeps the records from {@code position} on, which a successor needs. */
  public void setRecoveryPosition(long position) {
    recoveryPosition = position;
  }

  /** Returns the lowest position to which a future record of the stream can refer. */
  public long getFloorPosition() {
    return blockPositions.isEmpty() ? writer.getEnd() : blockPositions.firstEntry().getValue();
  }

  /** Tells whether the memory is full, and cannot be reused until a silent member has read it. */
  public boolean isBlockedBySilentMember() {
    return writer.isUsingReserve()
        && memory.listMembers().stream()
            .anyMatch(
                it ->
                    it.isAlive()
                        && isMember.test(it.getMemberId())
                        && it.getSilenceNanos() > TimingConfig.DEFAULT.getGracePeriodNanos())
        && !writer.hasUnreservedSpace();
  }

  /** Publishes the records of a turn. Returns false if another member has taken over. */
  public boolean commit() {
    if (!writer.commit()) {
      return false;
    }
    if (needsWakeUp) {
      needsWakeUp = false;
      writer.wakeFollowers();
    } else {
      membersToWake.forEach(MemberSlot::wakeNodeThread);
    }
    membersToWake = List.of();
    return true;
  }

  @Override
  public boolean hasSpace() {
    return hasSpace || !enabled;
  }

  /** The block that exhausts the memory goes to its reserve. */
  @Override
  public void addBlock(Block block) {
    if (blockPositions.containsKey(block.getId())) {
      return;
    }
    storedBytes = DECAY_PER_BLOCK * storedBytes + block.getByteCount();
    loggedBytes = DECAY_PER_BLOCK * loggedBytes + block.getSharedByteCount();
    if (!enabled) {
      unloggedBlocks.add(block.getId());
    } else if (!tryAppendBlock(block)) {
      LOG.warn(
          "the shared memory directory is full; this node takes no blocks until its log of {} bytes shrinks",
          writer.getEnd() - writer.getStart());
      shortageCount.increment();
      hasSpace = false;
      blockPositions.put(
          block.getId(),
          writer.append(RecordTypes.BLOCK, block.getSharedByteCount(), block::writeShared));
    }
  }

  /** Returns how many stored bytes fill half of the memory. The rest is for what is in flight. */
  long getRetentionBytes() {
    return enabled
        ? (long) (memory.getLogCapacityBytes() * storedBytes / loggedBytes / 2)
        : Long.MAX_VALUE;
  }

  /** The log stays disabled, and applicants give up, unless all retained blocks fit into it. */
  void beginTurn(BlockStoreModule store) {
    enabled = memory.hasOtherMembers();
    while (enabled && !unloggedBlocks.isEmpty()) {
      Block block = store.findBlock(unloggedBlocks.element());
      enabled = block == null || tryAppendBlock(block);
      if (enabled) {
        unloggedBlocks.remove();
      }
    }
  }

  void setMemberIds(List<Long> memberIds) {
    isMember = Set.copyOf(memberIds)::contains;
  }

  void wakeMembersAfterCommit(List<MemberSlot> members) {
    membersToWake = members;
  }

  boolean isWakeUpPending() {
    return needsWakeUp;
  }

  void wakeFollowersAfterCommit() {
    needsWakeUp = true;
  }

  /** A predecessor has appended this block. Called in the order of the positions. */
  void restoreBlock(BlockId id, long position) {
    blockPositions.put(id, position);
  }

  long getBlockPosition(BlockId id) {
    return requireNonNull(blockPositions.get(id), () -> id + " is not in the node's log");
  }

  void forgetReleasedBlocks(BlockStoreModule store) {
    while (!blockPositions.isEmpty()
        && store.findBlock(blockPositions.firstEntry().getKey()) == null) {
      blockPositions.pollFirstEntry();
    }
    while (!unloggedBlocks.isEmpty() && store.findBlock(unloggedBlocks.element()) == null) {
      unloggedBlocks.remove();
    }
  }

  /**
   * Gives up the records that every reader has pinned for itself, and that no successor needs. A
   * member keeps its records however long it is silent, because the majority may depend on it.
   */
  void truncate() {
    long maxSilenceNanos =
        hasSpace ? MAX_READER_SILENCE_NANOS : TimingConfig.DEFAULT.getMaxHealthySilenceNanos();
    long position = Math.min(getFloorPosition(), recoveryPosition);
    for (MemberSlot member : memory.listMembers()) {
      if (member.getMemberId() == delegateId
          || (isMember.test(member.getMemberId()) && member.isAlive())
          || member.getSilenceNanos() < maxSilenceNanos) {
        position = Math.min(position, member.getAcknowledgedPosition());
      }
    }
    writer.truncate(position);
    hasSpace =
        hasSpace || writer.tryAppend(RecordTypes.PADDING, 0, _ -> {}) != NodeMemory.NO_POSITION;
  }

  private boolean tryAppendBlock(Block block) {
    long position =
        writer.tryAppend(RecordTypes.BLOCK, block.getSharedByteCount(), block::writeShared);
    if (position != NodeMemory.NO_POSITION) {
      blockPositions.put(block.getId(), position);
    }
    return position != NodeMemory.NO_POSITION;
  }
}
