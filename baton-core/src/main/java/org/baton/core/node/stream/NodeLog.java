package org.baton.core.node.stream;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.baton.core.block.Block;
import org.baton.core.block.PackedBlock;
import org.baton.core.memory.LogSpace;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.Reserve;
import org.baton.core.node.block.BlockLog;
import org.baton.core.node.block.BlockStoreModule;
import org.baton.core.system.Counters;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.service.BlockId;
import org.slf4j.Logger;

/**
 * The delegate's side of the node's log. It is <b>enabled</b> only while another process is
 * attached, so a lone member copies and encodes nothing.
 *
 * <p>The log keeps what a successor needs, and what the members have yet to consume. When it runs
 * short, it <b>overruns</b> the members that need its oldest part, and they read that from the
 * history. A block that still finds no space starts a {@link BlockRefusal}.
 */
public final class NodeLog implements BlockLog {
  private static final Logger LOG = PlainTextLogger.getLogger(NodeLog.class);

  /** Bounds the time for which copies of retained blocks occupy the protocol thread. */
  private static final long MAX_COPIED_BYTES_PER_TURN = 16 << 20;

  /**
   * Tells a block that waits from the oldest of a fast stream, which can fill half of the log and
   * needs no renewal.
   */
  private static final class PositionStall {
    /** Blocks become stable once per tick, so it takes two to be sure. */
    private static final int MIN_TICK_COUNT = 2;

    private long lastPosition;
    private long tickCount;

    void recordTick(long position) {
      tickCount = position == lastPosition ? tickCount + 1 : 0;
      lastPosition = position;
    }

    boolean isStalled(long position) {
      return position == lastPosition && tickCount >= MIN_TICK_COUNT;
    }
  }

  private final PositionStall firstBlockStall = new PositionStall();
  private final PositionStall floorStall = new PositionStall();
  private final BlockRefusal slotRefusal = new BlockRefusal();
  private final BlockRefusal ownBlockRefusal = new BlockRefusal();
  private final NodeMemory memory;
  private final LogWriter writer;
  private final Counters.Counter shortageCount;
  private final Counters.Counter overrunCount;
  private final Counters.Counter extensionCount;
  private final Counters.Counter compressedBlockCount;

  /** The blocks that the store may still retain, in the order of their positions. */
  private final SequencedMap<BlockId, Long> blockPositions = new LinkedHashMap<>();

  /** Those of {@link #blockPositions} to which a future record of the stream can refer. */
  private final SequencedMap<BlockId, Long> unresolvedPositions = new LinkedHashMap<>();

  /** Those of {@link #blockPositions} whose record is a {@link RecordTypes#PENDING_BLOCK}. */
  private final Map<BlockId, CompletableFuture<?>> unconfirmedFills = new HashMap<>();

  private final ArrayDeque<BlockId> unloggedBlocks = new ArrayDeque<>();
  private boolean enabled;
  private boolean isDecompressing = true;
  private long addedBytes;

  /** Bounds the size of the blocks that the store still retains. */
  private long largestBlockBytes;

  // The last measurement.
  private LogSpace space;
  private long measuredEnd;

  /** A block has found no space since the last truncation. */
  private boolean hasRefusedBlock;

  private boolean isShort;
  private boolean isTruncationDue;
  private long truncatedEnd;

  /** The blocks before this position are being appended again. */
  private long renewalEnd;

  /** The log's checkpoint at the last tick. */
  private long tickPosition;

  /** The checkpoint one tick earlier. A member that keeps up needs nothing before it. */
  private long maxOverrunPosition;

  /** The end of the log when this term last published a record from which members can resume. */
  private long resumePosition = NodeMemory.NO_POSITION;

  private boolean needsWakeUp;
  private List<MemberSlot> membersToWake = List.of();

  /** They give up their pins once they see the start that this turn publishes. */
  private final List<MemberSlot> overrunMembers = new ArrayList<>();

  public NodeLog(NodeMemory memory, LogWriter writer, Counters counters) {
    this.shortageCount = counters.register("node_memory_shortages");
    this.overrunCount = counters.register("node_log_overruns");
    this.extensionCount = counters.register("node_log_extensions");
    this.compressedBlockCount = counters.register("node_log_compressed_blocks");
    this.memory = memory;
    this.writer = writer;
    this.space = writer.measureSpace();
    this.measuredEnd = writer.getEnd();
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

  /** Returns the lowest position to which a future record of the stream can refer. */
  public long getFloorPosition() {
    return getFirstPosition(unresolvedPositions);
  }

  /** Returns the position of the oldest block that a successor needs, or the end. */
  public long getFirstBlockPosition() {
    return getFirstPosition(blockPositions);
  }

  /**
   * Returns the size of the log that executed slots may share: {@link LogSpace#usableBytes}, 0
   * while a block needs their space, or Long.MAX_VALUE until a second member has attached.
   */
  public long getUsableBytes() {
    if (slotRefusal.isReleaseDue() || ownBlockRefusal.isReleaseDue()) {
      return 0;
    }
    return space.totalBytes() == 0 ? Long.MAX_VALUE : space.usableBytes();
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
    overrunMembers.forEach(MemberSlot::wakeNodeThread);
    overrunMembers.clear();
    return true;
  }

  @Override
  public void prefetchBlock(Block block, Executor executor) {
    int byteCount = block.getSharedByteCount();
    if (writer.getEnd() + byteCount - getFloorPosition() <= space.getMaxUnorderedBytes()
        && mayStartFills(byteCount)) {
      startFill(block, executor);
    }
  }

  @Override
  public CompletableFuture<?> prepareBlocks(List<Block> blocks, IntFunction<Executor> executors) {
    if (mayStartFills(countMissingBytes(blocks))) {
      blocks.forEach(it -> startFill(it, executors.apply(it.getUncompressedByteCount())));
    }
    List<CompletableFuture<?>> running = new ArrayList<>();
    for (Block block : blocks) {
      CompletableFuture<?> fill = unconfirmedFills.get(block.getId());
      if (fill != null && !fill.isDone()) {
        running.add(fill);
      }
    }
    return CompletableFuture.allOf(running.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public boolean tryAddBlocks(List<Block> blocks) {
    if (blocks.isEmpty()) {
      // A recovery may drop a refused slot and propose it again, so an opening slot ends no
      // refusal.
      return true;
    }
    confirmFills(blocks);
    // A part of a slot's blocks would only keep the memory full.
    long byteCount = countMissingBytes(blocks);
    boolean isAdded =
        (!enabled || hasSpace(byteCount)) && blocks.stream().allMatch(this::tryAddReceivedBlock);
    if (isAdded) {
      blocks.forEach(block -> addedBytes += block.getByteCount());
    }
    recordAttempt(slotRefusal, isAdded, byteCount, "the blocks of the next slot");
    return isAdded;
  }

  @Override
  public boolean tryAddOwnBlock(PackedBlock packed, long unorderedBytes) {
    int byteCount = packed.block().getSharedByteCount();
    if (enabled
        && unorderedBytes > 0
        && unorderedBytes + byteCount > space.getMaxUnorderedBytes()) {
      return false;
    }
    // This block may stay until a leader orders it, so its own copy must fit too.
    writer.setCopyBytes(Math.max(largestBlockBytes, byteCount));
    boolean isAdded =
        (!enabled || hasSpace(byteCount)) && tryAddBlock(packed.block(), packed::writeShared);
    writer.setCopyBytes(largestBlockBytes);
    recordAttempt(ownBlockRefusal, isAdded, byteCount, "a block of its own lane");
    return isAdded;
  }

  /**
   * The log stays disabled, and applicants may give up, until all blocks that are not stable are in
   * it.
   */
  public void beginTurn(BlockStoreModule store) {
    enabled = memory.hasOtherMembers();
    long maxEnd = writer.getEnd() + MAX_COPIED_BYTES_PER_TURN;
    while (enabled && !unloggedBlocks.isEmpty()) {
      Block block = store.findBlock(unloggedBlocks.element());
      enabled =
          block == null
              || (writer.getEnd() < maxEnd
                  && hasSpace(block.getSharedByteCount())
                  && tryAppendBlock(block, RecordTypes.BLOCK, block::writeShared));
      if (enabled) {
        unloggedBlocks.remove();
      }
    }
  }

  /** Tells whether an overrun member has asked for a record from which it can resume. */
  public boolean isResumeRequested() {
    for (MemberSlot member : memory.listMembers()) {
      if (member.getResumePosition() > resumePosition) {
        return true;
      }
    }
    return false;
  }

  /**
   * Follows the turn's records of the stream. Forgets the blocks that the store has released, and
   * decides whether this turn truncates the log: after each chunk, at each tick, and for a block
   * that found no space.
   */
  public void endStream(BlockStoreModule store) {
    while (!blockPositions.isEmpty()
        && store.findBlock(blockPositions.firstEntry().getKey()) == null) {
      forgetBlock(blockPositions.firstEntry().getKey());
    }
    while (!unloggedBlocks.isEmpty() && store.findBlock(unloggedBlocks.element()) == null) {
      unloggedBlocks.remove();
    }
    isTruncationDue |= hasRefusedBlock || writer.getEnd() - truncatedEnd >= memory.getChunkBytes();
    if (isTruncationDue) {
      measureSpace();
      isShort = hasRefusedBlock || space.isShort();
      if (isShort) {
        setLargestBlockBytes(streamBlockBytes(blockPositions, store).max().orElse(0));
      }
      hasRefusedBlock = false;
    }
  }

  /** No future record of the stream refers to the blocks that match {@code filter}. */
  public void resolveBlocks(Predicate<BlockId> filter) {
    unresolvedPositions.keySet().removeIf(filter);
  }

  /** Tells whether this turn must free memory. */
  public boolean isCompactionDue() {
    return isTruncationDue && isShort;
  }

  /** Gives up the records of some blocks. The store adds those again before a slot needs them. */
  public void discardBlocks(Predicate<BlockId> filter) {
    blockPositions.keySet().stream().filter(filter).toList().forEach(this::forgetBlock);
  }

  /**
   * Appends old blocks again, and returns the position before which a successor's other records
   * should be appended again too. The log is freed from its start, so one block that waits for a
   * majority would otherwise retain all later records, and extend every member's pins.
   */
  public long renewOldBlocks(BlockStoreModule store) {
    if (!isTruncationDue) {
      return 0;
    }
    long end = Math.max(writer.getEnd() - space.getRenewalBytes(), isShort ? getReclaimedEnd() : 0);
    if (getFirstBlockPosition() >= renewalEnd
        && (isShort || firstBlockStall.isStalled(getFirstBlockPosition()))
        && isRenewalDue(blockPositions, end, store)) {
      // The records to be freed follow the blocks, so renewing only the oldest would gain nothing.
      renewalEnd = writer.getEnd();
    }
    long unresolvedEnd = writer.getEnd() - space.getReclaimedBytes();
    if (getFirstBlockPosition() < renewalEnd) {
      renewBlocks(blockPositions, renewalEnd, store);
    } else if ((isShort || floorStall.isStalled(getFloorPosition()))
        && isRenewalDue(unresolvedPositions, unresolvedEnd, store)
        && hasSpace(countBytes(unresolvedPositions, store))) {
      // These copies free nothing if other blocks precede them.
      renewBlocks(unresolvedPositions, unresolvedEnd, store);
    }
    return Math.min(Math.max(end, renewalEnd), getFirstBlockPosition());
  }

  /**
   * Ends a turn. Gives up the records that no member needs, and those that only lagging members
   * need if the log is short. A successor needs those from {@code checkpoint} on.
   */
  public void truncate(long checkpoint) {
    writer.setFloor(getFloorPosition());
    if (!isTruncationDue) {
      return;
    }
    // A renewal needs the space of the blocks that it has copied.
    isTruncationDue = getFirstBlockPosition() < renewalEnd;
    long start = writer.getState().start();
    long minPosition = isShort ? Math.clamp(maxOverrunPosition, start, getReclaimedEnd()) : start;
    long position = Math.min(checkpoint, getFirstBlockPosition());
    for (MemberSlot member : memory.listMembers()) {
      position = Math.min(position, member.findRequiredPosition(minPosition));
    }
    for (MemberSlot member : isShort ? memory.listMembers() : List.<MemberSlot>of()) {
      if (member.findRequiredPosition(start) < position) {
        overrunCount.increment();
        overrunMembers.add(member);
      }
    }
    writer.truncate(position);
    if (isShort && enabled) {
      writer.padShortLog(RecordTypes.PADDING);
    }
    truncatedEnd = writer.getEnd();
  }

  /** A predecessor has appended this block. Called in the order of the positions. */
  public void restoreBlock(BlockId id, long position) {
    blockPositions.putLast(id, position);
    if (position >= writer.getState().floor()) {
      unresolvedPositions.putLast(id, position);
    }
  }

  /** Called about every 100 ms while slots are executed or the log is short. */
  void recordTick() {
    firstBlockStall.recordTick(getFirstBlockPosition());
    floorStall.recordTick(getFloorPosition());
    maxOverrunPosition = tickPosition;
    tickPosition = Math.max(writer.getState().checkpoint(), writer.getState().start());
    isTruncationDue = true;
  }

  /** Precedes the record from which overrun members resume. */
  void markResumePosition() {
    resumePosition = writer.getEnd();
    needsWakeUp = true;
  }

  /** While {@code value} is false, the blocks of other nodes stay compressed in the log. */
  void setDecompressing(boolean value) {
    isDecompressing = value;
  }

  /** Returns the total stored size of the other nodes' blocks in the slots that this node held. */
  long getAddedBytes() {
    return addedBytes;
  }

  boolean isShort() {
    return isShort || hasRefusedBlock;
  }

  /** Returns Long.MAX_VALUE if the node has no log. */
  long getMaxUndurableBytes() {
    return measureSpace().totalBytes() == 0 ? Long.MAX_VALUE : space.getMaxUndurableBytes();
  }

  void wakeMembersAfterCommit(List<MemberSlot> members) {
    membersToWake = members;
  }

  void wakeFollowersAfterCommit() {
    needsWakeUp = true;
  }

  long getBlockPosition(BlockId id) {
    Long position = unconfirmedFills.containsKey(id) ? null : blockPositions.get(id);
    return requireNonNull(position, () -> id + " is not in the node's log");
  }

  private long getFirstPosition(SequencedMap<BlockId, Long> positions) {
    return positions.isEmpty() ? writer.getEnd() : positions.firstEntry().getValue();
  }

  /** Returns the end of the oldest part of the published log. */
  private long getReclaimedEnd() {
    return Math.min(writer.getState().start() + space.getReclaimedBytes(), writer.getState().end());
  }

  /** Tells whether a block precedes {@code end}, and the records between all are worth copies. */
  private boolean isRenewalDue(
      SequencedMap<BlockId, Long> positions, long end, BlockStoreModule store) {
    if (getFirstPosition(positions) >= end) {
      return false;
    }
    long blockBytes = countBytes(positions, store);
    long otherBytes = writer.getEnd() - getFirstPosition(positions) - blockBytes;
    return otherBytes
        >= Math.max(memory.getChunkBytes(), Math.min(blockBytes / 4, space.freeBytes() / 2));
  }

  private static long countBytes(Map<BlockId, Long> positions, BlockStoreModule store) {
    return streamBlockBytes(positions, store).sum();
  }

  private static LongStream streamBlockBytes(Map<BlockId, Long> positions, BlockStoreModule store) {
    return positions.keySet().stream()
        .flatMap(id -> Stream.ofNullable(store.findBlock(id)))
        .mapToLong(Block::getSharedByteCount);
  }

  private void renewBlocks(
      SequencedMap<BlockId, Long> positions, long end, BlockStoreModule store) {
    long maxEnd = writer.getEnd() + MAX_COPIED_BYTES_PER_TURN;
    while (getFirstPosition(positions) < end && writer.getEnd() < maxEnd) {
      BlockId id = positions.firstEntry().getKey();
      Block block = store.findBlock(id);
      boolean isResolved = !unresolvedPositions.containsKey(id);
      if (block == null || unconfirmedFills.containsKey(id)) {
        forgetBlock(id);
      } else if (!tryAppendBlock(block, RecordTypes.BLOCK, Reserve.COPY, block::writeShared)) {
        return;
      } else if (isResolved) {
        unresolvedPositions.remove(id);
      }
      if (!hasSpace(1)) {
        // The slots before the next block need copies too, and only a commit frees the originals.
        return;
      }
    }
  }

  private LogSpace measureSpace() {
    long previousExtensionBytes = space.extensionBytes();
    space = writer.measureSpace();
    measuredEnd = writer.getEnd();
    if (space.extensionBytes() > previousExtensionBytes) {
      extensionCount.increment();
      LOG.warn(
          "node {} has extended its log by {} bytes of shared memory: {}",
          memory.getNodeId(),
          space.extensionBytes() - previousExtensionBytes,
          describeSpace());
    }
    return space;
  }

  /** A record takes at most twice its size, so this rarely has to measure. */
  private boolean hasSpace(long byteCount) {
    long appendedBytes = writer.getEnd() - measuredEnd + byteCount;
    return byteCount == 0
        || 2 * appendedBytes <= space.getWritableBytes()
        || byteCount <= measureSpace().getWritableBytes();
  }

  private long countMissingBytes(List<Block> blocks) {
    long byteCount = 0;
    for (Block block : blocks) {
      byteCount += blockPositions.containsKey(block.getId()) ? 0 : block.getSharedByteCount();
    }
    return byteCount;
  }

  /** A short log would discard an unconfirmed block, perhaps each time that it was written. */
  private boolean mayStartFills(long byteCount) {
    return enabled && isDecompressing && !isShort() && hasSpace(byteCount);
  }

  private void startFill(Block block, Executor executor) {
    BlockId id = block.getId();
    if (!blockPositions.containsKey(id)
        && tryAppendBlock(block, RecordTypes.PENDING_BLOCK, _ -> {})) {
      block.retain();
      CompletableFuture<?> fill =
          writer.fillAsync(getBlockPosition(id), block::writeShared, executor);
      var _ = fill.whenComplete((_, _) -> block.release());
      unconfirmedFills.put(id, fill);
    }
  }

  /** Gives up the records that are not complete, so their blocks count as missing. */
  private void confirmFills(List<Block> blocks) {
    ByteBuffer positions = ByteBuffer.allocate(blocks.size() * Long.BYTES);
    for (Block block : blocks) {
      CompletableFuture<?> fill = unconfirmedFills.remove(block.getId());
      if (fill != null && fill.state() == Future.State.SUCCESS) {
        positions.putLong(getBlockPosition(block.getId()));
      } else if (fill != null) {
        forgetBlock(block.getId());
      }
    }
    if (positions.flip().hasRemaining()) {
      writer.append(RecordTypes.BLOCKS_CONFIRMED, positions.limit(), body -> body.put(positions));
    }
  }

  private void forgetBlock(BlockId id) {
    blockPositions.remove(id);
    unresolvedPositions.remove(id);
    unconfirmedFills.remove(id);
  }

  /** The store repeats a refused attempt after each tick. */
  private void recordAttempt(
      BlockRefusal refusal, boolean isAdded, long byteCount, String subject) {
    if (isAdded) {
      refusal.reset();
      return;
    }
    shortageCount.add(isShort() ? 0 : 1);
    hasRefusedBlock = true;
    refusal.recordFailure(memory.getHostNanos());
    if (!refusal.isExtensionDue()) {
      return;
    }
    // A record takes at most twice its size.
    if (writer.tryExtendLog(2 * byteCount + space.totalBytes() / 4)
        || writer.tryExtendLog(2 * byteCount + memory.getChunkBytes())) {
      refusal.reset();
    } else if (refusal.pollReport()) {
      LOG.warn(
          "node {} has had no space for {} ({} bytes) for a second, and the shared memory directory"
              + " has none to extend its log: {}. Free space there, or kill the stopped members",
          memory.getNodeId(),
          subject,
          byteCount,
          describeSpace());
    }
  }

  private String describeSpace() {
    return "its records take %d bytes, stopped members or running callbacks pin %d more, and %d are free"
        .formatted(
            writer.getEnd() - writer.getState().start(), space.pinnedBytes(), space.freeBytes());
  }

  private boolean tryAddReceivedBlock(Block block) {
    if (isDecompressing || !enabled || blockPositions.containsKey(block.getId())) {
      return tryAddBlock(block, block::writeShared);
    }
    compressedBlockCount.add(block.isCompressed() ? 1 : 0);
    int byteCount = block.getCompactByteCount();
    return recordPosition(
        block, writer.tryAppend(RecordTypes.BLOCK, byteCount, Reserve.NONE, block::writeCompact));
  }

  private boolean tryAddBlock(Block block, Consumer<ByteBuffer> body) {
    return blockPositions.containsKey(block.getId())
        || (enabled
            ? tryAppendBlock(block, RecordTypes.BLOCK, body)
            : unloggedBlocks.add(block.getId()));
  }

  /**
   * The log is freed from its start, so a block that cannot be copied retains all later records.
   */
  private void setLargestBlockBytes(long byteCount) {
    largestBlockBytes = byteCount;
    writer.setCopyBytes(byteCount);
  }

  private boolean tryAppendBlock(Block block, int type, Consumer<ByteBuffer> body) {
    return tryAppendBlock(block, type, Reserve.NONE, body);
  }

  private boolean tryAppendBlock(
      Block block, int type, Reserve reserve, Consumer<ByteBuffer> body) {
    return recordPosition(block, writer.tryAppend(type, block.getSharedByteCount(), reserve, body));
  }

  /** Returns false if {@code position} says that the log has refused {@code block}. */
  private boolean recordPosition(Block block, long position) {
    if (position != NodeMemory.NO_POSITION) {
      blockPositions.putLast(block.getId(), position);
      unresolvedPositions.putLast(block.getId(), position);
      setLargestBlockBytes(Math.max(largestBlockBytes, block.getSharedByteCount()));
    }
    return position != NodeMemory.NO_POSITION;
  }
}
