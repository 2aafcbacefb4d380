package org.baton.core.node;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.baton.core.block.Block;
import org.baton.core.block.BlockStoreModule;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.service.BlockId;

/**
 * The delegate's side of the node's log. It is <b>enabled</b> only while another process is
 * attached, so a lone member copies and encodes nothing.
 */
public final class NodeLog {
  /**
   * The group has removed a member that was silent for this long, so the log need not wait for it.
   */
  private static final long MAX_READER_SILENCE_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();

  private final NodeMemory memory;
  private final LogWriter writer;
  private final long delegateId;

  /** The blocks that the store may still retain, in the order of their positions. */
  private final SequencedMap<BlockId, Long> blockPositions = new LinkedHashMap<>();

  private final ArrayDeque<BlockId> unloggedBlocks = new ArrayDeque<>();
  private long recoveryPosition = Long.MAX_VALUE;
  private boolean enabled;
  private boolean needsWakeUp;

  public NodeLog(NodeMemory memory, LogWriter writer) {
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

  /** Publishes the records of a turn. Returns false if another member has taken over. */
  public boolean commit() {
    if (!writer.commit()) {
      return false;
    }
    if (needsWakeUp) {
      needsWakeUp = false;
      writer.wakeFollowers();
    }
    return true;
  }

  void beginTurn() {
    enabled = memory.hasOtherMembers();
  }

  void wakeFollowersAfterCommit() {
    needsWakeUp = true;
  }

  void addBlock(BlockId id) {
    if (!blockPositions.containsKey(id)) {
      unloggedBlocks.add(id);
    }
  }

  /** A predecessor has appended this block. Called in the order of the positions. */
  void restoreBlock(BlockId id, long position) {
    blockPositions.put(id, position);
  }

  long getBlockPosition(BlockId id) {
    return requireNonNull(blockPositions.get(id), () -> id + " is not in the node's log");
  }

  /** Appends the blocks of {@code store} that the log lacks, and forgets the released ones. */
  void appendBlocks(BlockStoreModule store) {
    while (!blockPositions.isEmpty()
        && store.findBlock(blockPositions.firstEntry().getKey()) == null) {
      blockPositions.pollFirstEntry();
    }
    for (; !unloggedBlocks.isEmpty(); unloggedBlocks.remove()) {
      Block block = store.findBlock(unloggedBlocks.element());
      if (block != null) {
        if (!enabled) {
          return;
        }
        blockPositions.put(
            block.getId(),
            writer.append(RecordTypes.BLOCK, block.getSharedByteCount(), block::writeShared));
      }
    }
  }

  /** Gives up the records that every reader has pinned for itself, and that no successor needs. */
  void truncate() {
    long position = Math.min(getFloorPosition(), recoveryPosition);
    for (MemberSlot member : memory.listMembers()) {
      if (member.getMemberId() == delegateId
          || member.getSilenceNanos() < MAX_READER_SILENCE_NANOS) {
        position = Math.min(position, member.getAcknowledgedPosition());
      }
    }
    writer.truncate(position);
  }
}
