package org.baton.core.member.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.memory.NodeSpool;
import org.baton.core.state.ArchivePosition;

/**
 * The content of a batch of the {@link NodeSpool}:
 *
 * <pre>
 * size   field
 *    4   entry count
 *   20   per entry, and once more for the end: the position before it, and its offset
 *        per entry: the result of {@link EntryBatch#encodeEntry}
 * </pre>
 */
final class SpoolFile {
  private static final int ROW_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private SpoolFile() {}

  /** Adds the consecutive {@code entries} to {@code spool}, unless its table is full. Blocks. */
  static boolean tryWriteEntries(NodeSpool spool, List<KeptEntries.Entry> entries)
      throws IOException {
    ByteBuffer table = ByteBuffer.allocate(getRowOffset(entries.size() + 1)).putInt(entries.size());
    List<ByteBuffer> parts = new ArrayList<>(List.of(table));
    int offset = table.capacity();
    for (KeptEntries.Entry entry : entries) {
      writeRow(table, entry.previous(), offset);
      parts.add(entry.bytes().nioBuffer());
      offset += entry.bytes().readableBytes();
    }
    ArchivePosition end = entries.getLast().position();
    writeRow(table, end, offset);
    table.flip();
    return spool.tryAddBatch(
        entries.getFirst().previous().slotIndex(), end.slotIndex(), end.lastIndex(), parts);
  }

  /**
   * Returns the whole reply with the entries of {@code batch} from {@code start}, up to {@code
   * lastSlot}. It ends once it exceeds {@code maxBytes}. The caller closes it. Blocks.
   */
  static InputStream openReply(
      NodeSpool spool,
      NodeSpool.Batch batch,
      HistoryStart start,
      long lastSlot,
      int maxBytes,
      ByteBufAllocator allocator)
      throws IOException {
    ByteBuf content = allocator.buffer(batch.byteCount(), batch.byteCount());
    try {
      spool.readBatch(batch, content.writerIndex(batch.byteCount()).nioBuffer());
      int entryCount = content.getInt(0);
      int firstIndex = 0;
      while (firstIndex < entryCount && start.skips(readPosition(content, firstIndex + 1))) {
        firstIndex++;
      }
      int startOffset = readOffset(content, firstIndex);
      int endIndex = firstIndex;
      while (endIndex < entryCount
          && readPosition(content, endIndex + 1).slotIndex() <= lastSlot
          && readOffset(content, endIndex) - startOffset < maxBytes) {
        endIndex++;
      }
      if (endIndex == firstIndex) {
        return new ByteArrayInputStream(new byte[] {0});
      }
      var header = new ByteArrayOutputStream();
      KeptEntries.writeHeader(
          readPosition(content, firstIndex),
          readPosition(content, endIndex),
          new DataOutputStream(header));
      ByteBuf entries =
          content.retainedSlice(startOffset, readOffset(content, endIndex) - startOffset);
      return new SequenceInputStream(
          new ByteArrayInputStream(header.toByteArray()), new ByteBufInputStream(entries, true));
    } finally {
      content.release();
    }
  }

  private static void writeRow(ByteBuffer table, ArchivePosition position, int offset) {
    table.putLong(position.slotIndex()).putLong(position.lastIndex()).putInt(offset);
  }

  private static ArchivePosition readPosition(ByteBuf content, int rowIndex) {
    int offset = getRowOffset(rowIndex);
    return new ArchivePosition(content.getLong(offset), content.getLong(offset + Long.BYTES));
  }

  private static int readOffset(ByteBuf content, int rowIndex) {
    return content.getInt(getRowOffset(rowIndex) + 2 * Long.BYTES);
  }

  private static int getRowOffset(int rowIndex) {
    return Integer.BYTES + rowIndex * ROW_BYTES;
  }
}
