package org.baton.core.storage.segment;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;
import org.baton.spi.service.BlockId;

/**
 * Stores each block once in a segment, as a record that precedes the first entry with one of its
 * runs. An entry's record starts with a table of its blocks: their count (4 bytes), and the file
 * offset of each (8 bytes).
 */
final class SegmentBlocks {
  private record StoredBlock(long offset, int unusedRunCount) {}

  /** The blocks that a later entry may refer to. */
  private final Map<BlockId, StoredBlock> partlyUsedBlocks = new HashMap<>();

  /** Queues those of {@code blocks} that {@code segment} lacks, and returns the entry's table. */
  ByteBuffer queueBlocks(RecordWriter segment, ArchivePosition position, List<EntryBlock> blocks)
      throws IOException {
    ByteBuffer table = ByteBuffer.allocate(Integer.BYTES + blocks.size() * Long.BYTES);
    table.putInt(blocks.size());
    for (EntryBlock block : blocks) {
      StoredBlock stored = partlyUsedBlocks.remove(block.id());
      if (stored == null) {
        stored = new StoredBlock(segment.getSize(), block.runCount());
        segment.queueRecord(RecordKind.BLOCK, position, block.bytes().get());
      }
      int unusedRunCount = stored.unusedRunCount() - block.usedRunCount();
      if (unusedRunCount > 0) {
        partlyUsedBlocks.put(block.id(), new StoredBlock(stored.offset(), unusedRunCount));
      }
      table.putLong(stored.offset());
    }
    return table.flip();
  }

  /** Like {@link #queueBlocks}, for blocks that no later entry refers to. */
  static ByteBuffer queueCopies(
      RecordWriter segment, ArchivePosition position, List<ByteBuffer> blocks) throws IOException {
    BlockId unusedId = new BlockId(0, 0);
    return new SegmentBlocks()
        .queueBlocks(
            segment,
            position,
            blocks.stream().map(bytes -> new EntryBlock(unusedId, 1, 1, () -> bytes)).toList());
  }

  /**
   * Consumes the table at the start of {@code payload}, and returns its blocks.
   *
   * @param cachedBlocks blocks that need not be read again, by offset
   */
  static List<ByteBuffer> readBlocks(
      RecordReader segment, ByteBuffer payload, Map<Long, ByteBuffer> cachedBlocks)
      throws IOException {
    int count = payload.remaining() < Integer.BYTES ? -1 : payload.getInt();
    if (count < 0 || count > payload.remaining() / Long.BYTES) {
      throw segment.createError("an entry of " + payload.limit() + " bytes has no block table");
    }
    List<ByteBuffer> blocks = new ArrayList<>(count);
    while (blocks.size() < count) {
      long offset = payload.getLong();
      ByteBuffer cached = cachedBlocks.get(offset);
      blocks.add(cached != null ? cached : segment.readBlock(offset));
    }
    return blocks;
  }
}
