package org.baton.core.slot;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.collection.LongObjectHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.block.BlockReader;
import org.baton.core.slot.ExecutedSlot.DeliveredRun;

/**
 * A slot's runs as a table in the node's memory. A follower delivers from it directly, because
 * objects for hundreds of runs would cost it a cache miss each. See
 * journal/decisions/dense-machines.md.
 *
 * <pre>
 * size   field
 *    8   per run: the sender's id
 *   24   per run: first sequence (8), message count (4), block index (4), index in the block (4),
 *        offset of the messages in the block's record (4)
 * </pre>
 *
 * <p>The index in the block of a named run is stored as its complement.
 */
public final class PackedRuns {
  private static final int MESSAGE_COUNT_OFFSET = 8;
  private static final int BLOCK_INDEX_OFFSET = 12;
  private static final int RUN_INDEX_OFFSET = 16;
  private static final int MESSAGES_OFFSET = 20;
  private static final int ROW_BYTES = 24;
  private static final long HEAP_BYTES_PER_BUFFER = 80;
  public static final int BYTES_PER_RUN = Long.BYTES + ROW_BYTES;

  private final ByteBuffer table;
  private final int runCount;
  private final ExecutedSlot.Size size;
  private final ByteBuffer[] blockRecords;
  private final LongObjectHashMap<Peer> sendersById;
  private final ByteBufAllocator copyAllocator;

  /** Keeps its arguments, which must not change. See {@link Block#borrow} for the blocks. */
  public PackedRuns(
      ByteBuffer table,
      ExecutedSlot.Size size,
      ByteBuffer[] blockRecords,
      LongObjectHashMap<Peer> sendersById,
      ByteBufAllocator copyAllocator) {
    this.table = table;
    this.size = size;
    this.runCount = table.limit() / BYTES_PER_RUN;
    this.blockRecords = blockRecords;
    this.sendersById = sendersById;
    this.copyAllocator = copyAllocator;
  }

  public static void writeTable(
      List<DeliveredRun> runs, ToIntFunction<Block> blockIndexes, ByteBuffer target) {
    for (DeliveredRun run : runs) {
      target.putLong(run.sender().id());
    }
    for (DeliveredRun run : runs) {
      target
          .putLong(run.getFirstSequence())
          .putInt(run.block().getMessageCount(run.runIndex()))
          .putInt(blockIndexes.applyAsInt(run.block()))
          .putInt(run.isNamed() ? ~run.runIndex() : run.runIndex())
          .putInt(BlockReader.getSharedRunOffset(run.block(), run.runIndex()));
    }
  }

  ExecutedSlot.Size getSize() {
    return size;
  }

  long estimateHeapBytes() {
    return HEAP_BYTES_PER_BUFFER * (blockRecords.length + 2);
  }

  long findLastSequence(long senderId) {
    for (int index = runCount - 1; index >= 0; index--) {
      if (getSenderId(index) == senderId) {
        int row = getRowOffset(index);
        return table.getLong(row) + table.getInt(row + MESSAGE_COUNT_OFFSET) - 1;
      }
    }
    return 0;
  }

  void advanceNames(NameTable names) {
    for (int index = 0; index < runCount; index++) {
      int row = getRowOffset(index);
      if (isNamed(row)) {
        ByteBuffer block = blockRecords[table.getInt(row + BLOCK_INDEX_OFFSET)];
        int runIndex = getRunIndex(row);
        names.tryAdvance(Block.peekTag(block, runIndex), Block.peekLastNumber(block, runIndex));
      }
    }
  }

  boolean hasCompressedBlock() {
    for (ByteBuffer block : blockRecords) {
      if (Block.peekIsCompressed(block)) {
        return true;
      }
    }
    return false;
  }

  /** Requires that no block is compressed. */
  void deliverTo(MessageCursor cursor) {
    ByteBuffer[] blocks = new ByteBuffer[blockRecords.length];
    for (int index = 0; index < blocks.length; index++) {
      blocks[index] = blockRecords[index].asReadOnlyBuffer();
    }
    // In a loop of their own, the cache misses of the lookups overlap.
    Peer[] senders = new Peer[runCount];
    for (int index = 0; index < runCount; index++) {
      senders[index] = getSender(index);
    }
    for (int index = 0; index < runCount; index++) {
      deliverRun(index, senders[index], blocks, cursor);
    }
  }

  List<DeliveredRun> unpackRuns() {
    Block[] blocks = new Block[blockRecords.length];
    Arrays.setAll(blocks, index -> Block.borrow(blockRecords[index], copyAllocator));
    return IntStream.range(0, runCount)
        .mapToObj(
            index ->
                new DeliveredRun(
                    getSender(index),
                    blocks[table.getInt(getRowOffset(index) + BLOCK_INDEX_OFFSET)],
                    getRunIndex(getRowOffset(index))))
        .toList();
  }

  private void deliverRun(int index, Peer sender, ByteBuffer[] blocks, MessageCursor cursor) {
    int row = getRowOffset(index);
    cursor.deliverRun(
        sender,
        table.getLong(row),
        table.getInt(row + MESSAGE_COUNT_OFFSET),
        isNamed(row),
        blocks[table.getInt(row + BLOCK_INDEX_OFFSET)],
        table.getInt(row + MESSAGES_OFFSET));
  }

  private boolean isNamed(int row) {
    return table.getInt(row + RUN_INDEX_OFFSET) < 0;
  }

  private int getRunIndex(int row) {
    int value = table.getInt(row + RUN_INDEX_OFFSET);
    return value < 0 ? ~value : value;
  }

  private Peer getSender(int index) {
    return requireNonNull(sendersById.get(getSenderId(index)));
  }

  private long getSenderId(int index) {
    return table.getLong(index * Long.BYTES);
  }

  private int getRowOffset(int index) {
    return runCount * Long.BYTES + index * ROW_BYTES;
  }
}
