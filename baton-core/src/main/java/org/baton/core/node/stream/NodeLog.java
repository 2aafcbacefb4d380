package org.baton.core.node.stream;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.core.block.Block;
import org.baton.core.memory.LogSpace;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.Reserve;
import org.baton.core.node.block.BlockLog;
import org.baton.core.node.block.BlockStoreModule;
import org.baton.core.system.Counters;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.service.BlockId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The delegate's side of the node's log. It is <b>enabled</b> only while another process is
 * attached, so a lone member copies and encodes nothing.
 */
public final class NodeLog implements BlockLog {
  private static final Logger LOG = PlainTextLogger.getLogger(NodeLog.class);

  /** Bounds the time for which copies of retained blocks occupy the protocol thread. */
  private static final long MAX_COPIED_BYTES_PER_TURN = 16 << 20;

  /** How long the log is retained for a silent reader that is not one of the node's members. */
  private static final long MAX_READER_SILENCE_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();

  /** Truncations in a shortage are 100 ms apart. A checkpoint usually frees memory sooner. */
  private static final int MAX_TRUNCATIONS_WITH_REFUSED_SLOT = 5;

  /** Exceeds the largest slot. */
  private static final long MAX_UNLOADED_BYTES = 20 << 20;

  private final NodeMemory memory;
  private final LogWriter writer;
  private final UnloadedBlocks unloadedBlocks;
  private final long delegateId;
  private final Counters.Counter shortageCount;

  /** The blocks that the store may still retain, in the order of their positions. */
  private final SequencedMap<BlockId, Long> blockPositions = new LinkedHashMap<>();

  private final ArrayDeque<BlockId> unloggedBlocks = new ArrayDeque<>();

  /** Until the group's state is known, every reader may be a member. */
  private LongPredicate isMember = _ -> true;

  private long recoveryPosition = Long.MAX_VALUE;
  private boolean enabled;
  private long unorderedOwnBytes;
  private @Nullable LogSpace lastSpace;
  private long measuredEnd;
  private long publishedFloorPosition;
  private long publishedStableSlot;

  /** No member retains an unloaded block once this slot is stable. */
  private long lastUnloadedSlot;

  /** A block was refused since the last truncation. */
  private boolean hasRefusedBlock;

  /** Memory was short between the last two truncations. */
  private boolean hadShortage;

  /** The blocks of a slot were refused since the last truncation. */
  private boolean hasRefusedSlot;

  private int truncationsWithRefusedSlot;
  private boolean isDiscardDue;
  private boolean isCompactionDue;

  private boolean needsWakeUp;
  private List<MemberSlot> membersToWake = List.of();

  public NodeLog(
      NodeMemory memory, LogWriter writer, UnloadedBlocks unloadedBlocks, Counters counters) {
    this.unloadedBlocks = unloadedBlocks;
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
  boolean isBlockedBySilentMember() {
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
  public boolean tryAddBlocks(List<Block> blocks) {
    // A part of a slot's blocks would only keep the memory full.
    long byteCount = 0;
    for (Block block : blocks) {
      byteCount += blockPositions.containsKey(block.getId()) ? 0 : block.getSharedByteCount();
    }
    if (enabled && byteCount > 0 && byteCount > estimateSpace(byteCount).getHoldableBytes()) {
      hasRefusedBlock = true;
      hasRefusedSlot = true;
      return false;
    }
    if (!blocks.stream().allMatch(this::tryAddBlock)) {
      hasRefusedSlot = true;
      return false;
    }
    truncationsWithRefusedSlot = byteCount > 0 ? 0 : truncationsWithRefusedSlot;
    return true;
  }

  @Override
  public boolean tryAddOwnBlock(Block block, long unorderedBytes) {
    int byteCount = block.getSharedByteCount();
    if (enabled && byteCount > estimateSpace(byteCount).getWritableBytes(unorderedBytes)) {
      hasRefusedBlock = true;
      return false;
    }
    return tryAddBlock(block);
  }

  boolean isShort() {
    return hadShortage || hasRefusedBlock;
  }

  /** Returns the size of the further blocks that fit, or Long.MAX_VALUE if the log is disabled. */
  long measureOrderableBytes() {
    return enabled ? measureSpace().getOrderableBytes(unorderedOwnBytes) : Long.MAX_VALUE;
  }

  /**
   * The log stays disabled, and applicants may give up, until all blocks that are not stable are in
   * it.
   */
  public void beginTurn(BlockStoreModule store) {
    enabled = memory.hasOtherMembers();
    unorderedOwnBytes = store.getUnorderedOwnBytes();
    if (!enabled || unloggedBlocks.isEmpty()) {
      return;
    }
    long maxEnd = writer.getEnd() + Math.min(MAX_COPIED_BYTES_PER_TURN, measureOrderableBytes());
    while (enabled && !unloggedBlocks.isEmpty()) {
      Block block = store.findBlock(unloggedBlocks.element());
      enabled = block == null || (writer.getEnd() < maxEnd && tryAppendBlock(block));
      if (enabled) {
        unloggedBlocks.remove();
      }
    }
  }

  /**
   * Appends the oldest blocks again, if they keep a short memory from being reused, and tells
   * whether it did. Otherwise one block that waits for a majority, or for free memory, would retain
   * all later records.
   */
  public boolean tryRelocateBlocks(BlockStoreModule store) {
    boolean isDue = isCompactionDue && hasReclaimableRecords(store);
    isCompactionDue = false;
    if (!isDue) {
      return false;
    }
    long oldEnd = writer.getEnd();
    long maxEnd = oldEnd + (long) LogSpace.COMPACTION_CHUNK_COUNT * memory.getChunkBytes();
    while (getFloorPosition() < oldEnd && writer.getEnd() < maxEnd) {
      Block block = store.detachBlock(blockPositions.firstEntry().getKey());
      if (block == null) {
        blockPositions.pollFirstEntry();
      } else if (!tryAppendBlock(block)) {
        break;
      }
    }
    publishFloor();
    return true;
  }

  /** Returns true once after each truncation that followed a shortage. */
  public boolean pollDiscardDue() {
    boolean isDue = isDiscardDue;
    isDiscardDue = false;
    return isDue;
  }

  /** Gives up the records of some blocks. The store adds those again before a slot needs them. */
  public void discardBlocks(Predicate<BlockId> filter) {
    blockPositions.keySet().removeIf(filter);
  }

  /** Tells whether the next slot has lacked memory for so long that no checkpoint will free any. */
  public boolean isSlotBlocked() {
    return truncationsWithRefusedSlot >= MAX_TRUNCATIONS_WITH_REFUSED_SLOT;
  }

  /**
   * Gives up the oldest records of {@code executedIds}, which the node retains only for other
   * nodes. Each member retains those blocks in its own process until {@code slotIndex} is stable.
   */
  public void unloadBlocks(Set<BlockId> executedIds, long slotIndex, BlockStoreModule store) {
    long byteCount = 0;
    List<Long> positions = new ArrayList<>();
    Iterator<Map.Entry<BlockId, Long>> entries = blockPositions.entrySet().iterator();
    while (entries.hasNext() && byteCount < MAX_UNLOADED_BYTES) {
      Map.Entry<BlockId, Long> entry = entries.next();
      if (executedIds.contains(entry.getKey())) {
        Block block = requireNonNull(store.detachBlock(entry.getKey()));
        unloadedBlocks.retainBlock(block, slotIndex);
        byteCount += block.getSharedByteCount();
        positions.add(entry.getValue());
        entries.remove();
      }
    }
    truncationsWithRefusedSlot = 0;
    if (!positions.isEmpty()) {
      // Readers pin the range until they read a higher floor, which follows this record.
      long endPosition = writer.getNextPosition(positions.getLast());
      writer.append(
          RecordTypes.UNLOADED_RANGE,
          3 * Long.BYTES,
          body -> body.putLong(slotIndex).putLong(positions.getFirst()).putLong(endPosition));
      lastUnloadedSlot = slotIndex;
    }
  }

  /** Frees this member's copies up to {@code stableSlot}, and has the followers free theirs. */
  public void releaseUnloadedBlocks(long stableSlot) {
    unloadedBlocks.releaseBlocks(stableSlot);
    if (enabled && publishedStableSlot < Math.min(stableSlot, lastUnloadedSlot)) {
      publishedStableSlot = stableSlot;
      writer.append(RecordTypes.STABLE_SLOT, Long.BYTES, body -> body.putLong(stableSlot));
    }
  }

  /**
   * Returns the blocks that match {@code filter}, of those that predecessors have unloaded up to
   * {@code executedSlot}. The caller releases them.
   */
  public List<Block> restoreUnloadedBlocks(long executedSlot, Predicate<BlockId> filter) {
    lastUnloadedSlot = executedSlot;
    return unloadedBlocks.shareBlocks(filter);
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
  public void restoreBlock(BlockId id, long position) {
    blockPositions.putLast(id, position);
  }

  long getBlockPosition(BlockId id) {
    return requireNonNull(blockPositions.get(id), () -> id + " is not in the node's log");
  }

  public void forgetReleasedBlocks(BlockStoreModule store) {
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
    updateShortage();
    long maxSilenceNanos =
        hadShortage ? TimingConfig.DEFAULT.getMaxHealthySilenceNanos() : MAX_READER_SILENCE_NANOS;
    long position = Math.min(getFloorPosition(), recoveryPosition);
    // Copies free nothing while a reader holds the start back.
    isCompactionDue = hadShortage && position <= writer.getStart();
    for (MemberSlot member : memory.listMembers()) {
      if (member.getMemberId() == delegateId
          || (isMember.test(member.getMemberId()) && member.isAlive())
          || (member.getSilenceNanos() < maxSilenceNanos && !member.hasStoppedReading())) {
        position = Math.min(position, member.getAcknowledgedPosition());
      }
    }
    writer.truncate(position);
    if (hadShortage) {
      writer.padShortLog(RecordTypes.PADDING);
      if (getFloorPosition() - publishedFloorPosition >= memory.getChunkBytes()) {
        publishFloor();
      }
    }
  }

  /**
   * Readers otherwise release their pins only at the next executed slot, which may need that
   * memory.
   */
  private void publishFloor() {
    publishedFloorPosition = getFloorPosition();
    writer.append(RecordTypes.FLOOR, Long.BYTES, body -> body.putLong(publishedFloorPosition));
    wakeFollowersAfterCommit();
  }

  private void updateShortage() {
    boolean isShort = enabled && (measureOrderableBytes() == 0 || hasRefusedBlock);
    if (isShort && !hadShortage) {
      LOG.warn(
          "the shared memory directory is full; new messages wait until this node's log of {} bytes shrinks",
          writer.getEnd() - writer.getStart());
      shortageCount.increment();
    }
    hadShortage = isShort;
    isDiscardDue = isShort;
    hasRefusedBlock = false;
    truncationsWithRefusedSlot = hasRefusedSlot ? truncationsWithRefusedSlot + 1 : 0;
    hasRefusedSlot = false;
  }

  private LogSpace measureSpace() {
    lastSpace = writer.measureSpace(isMember);
    measuredEnd = writer.getEnd();
    return lastSpace;
  }

  /** Measures once for each chunk, unless the memory is short. */
  private LogSpace estimateSpace(long byteCount) {
    return lastSpace == null
            || isShort()
            || writer.getEnd() + byteCount - measuredEnd > memory.getChunkBytes()
        ? measureSpace()
        : lastSpace;
  }

  /** Tells whether the records between the retained blocks are worth a copy of those. */
  private boolean hasReclaimableRecords(BlockStoreModule store) {
    long blockBytes =
        blockPositions.keySet().stream()
            .flatMap(id -> Stream.ofNullable(store.findBlock(id)))
            .mapToLong(Block::getSharedByteCount)
            .sum();
    long otherBytes = writer.getEnd() - writer.getStart() - blockBytes;
    return otherBytes >= Math.max(memory.getChunkBytes(), blockBytes / 4);
  }

  private boolean tryAddBlock(Block block) {
    if (blockPositions.containsKey(block.getId())) {
      return true;
    }
    boolean isAdded = enabled ? tryAppendBlock(block) : unloggedBlocks.add(block.getId());
    hasRefusedBlock |= !isAdded;
    return isAdded;
  }

  private boolean tryAppendBlock(Block block) {
    long position =
        writer.tryAppend(
            RecordTypes.BLOCK, block.getSharedByteCount(), Reserve.NONE, block::writeShared);
    if (position != NodeMemory.NO_POSITION) {
      blockPositions.putLast(block.getId(), position);
    }
    return position != NodeMemory.NO_POSITION;
  }
}
