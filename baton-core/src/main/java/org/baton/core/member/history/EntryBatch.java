package org.baton.core.member.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.block.Block;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.segment.ArchiveReader.Entry;
import org.baton.core.storage.segment.FileCopy;

/** A source's reply with one or more consecutive entries. One thread at a time uses it. */
public final class EntryBatch implements Closeable {
  private static final int POSITION_BYTES = 2 * Long.BYTES;
  private static final int START_OFFSET = 1;
  private static final int END_OFFSET = START_OFFSET + POSITION_BYTES;
  private static final int HEADER_BYTES = END_OFFSET + POSITION_BYTES + Integer.BYTES;

  private final DataInputStream input;
  private final ArchivePosition start;
  private final ArchivePosition end;
  private final int formatVersion;
  private long decompressedBytes;
  private long storedBytes;
  private long heapBytes;
  private boolean isTruncated;

  /**
   * Reads only the header, which does not block. Throws unless the entries begin at {@code
   * expected}.
   */
  public EntryBatch(InputStream spooled, HistoryStart expected) throws IOException {
    input = new DataInputStream(spooled);
    start = ArchivePosition.readFrom(input);
    end = ArchivePosition.readFrom(input);
    formatVersion = input.readInt();
    if (!expected.skips(start) || expected.skips(end)) {
      throw new IOException("the entries from " + start + " to " + end + " lack " + expected);
    }
  }

  static long countBytes(Entry entry) {
    return entry.payload().remaining()
        + entry.blocks().stream().mapToLong(it -> it.remaining()).sum();
  }

  /** Writes the whole reply to a {@link HistoryRequest}. */
  static void writeReply(List<Entry> entries, HistoryStart start, DataOutputStream output)
      throws IOException {
    Entry first = entries.getFirst();
    ArchivePosition previous =
        start.skips(first.previous())
            ? first.previous()
            : new ArchivePosition(start.afterSlot(), first.previous().lastIndex());
    writeHeader(previous, entries.getLast().position(), first.formatVersion(), output);
    for (Entry entry : entries) {
      FileCopy.writeEntry(output, entry);
    }
  }

  /** Starts a reply, which continues with results of {@link #encodeEntry}. */
  static void writeHeader(
      ArchivePosition start, ArchivePosition end, int formatVersion, DataOutputStream output)
      throws IOException {
    output.writeBoolean(true);
    start.writeTo(output);
    end.writeTo(output);
    output.writeInt(formatVersion);
  }

  /** Returns the bytes of {@link FileCopy#writeEntry}, for blocks that need not be on the heap. */
  static ByteBuf encodeEntry(
      ArchivePosition position,
      List<ByteBuffer> blocks,
      ByteBuffer payload,
      ByteBufAllocator allocator) {
    int byteCount =
        2 * (Long.BYTES + Integer.BYTES)
            + payload.remaining()
            + blocks.stream().mapToInt(it -> Integer.BYTES + it.remaining()).sum();
    ByteBuf bytes = allocator.buffer(byteCount, byteCount);
    bytes.writeLong(position.slotIndex()).writeLong(position.lastIndex()).writeInt(blocks.size());
    blocks.forEach(block -> bytes.writeInt(block.remaining()).writeBytes(block));
    return bytes.writeInt(payload.remaining()).writeBytes(payload);
  }

  /** {@code reply} starts with the result of {@link #writeHeader}, at index 0. */
  static ArchivePosition peekStart(ByteBuf reply) {
    return peekPosition(reply, START_OFFSET);
  }

  /** Like {@link #peekStart}. */
  public static ArchivePosition peekEnd(ByteBuf reply) {
    return peekPosition(reply, END_OFFSET);
  }

  /** Returns the entries of {@code reply} from {@code start}, and writes their {@code header}. */
  static ByteBuf sliceEntries(ByteBuf reply, HistoryStart start, ByteBuf header) {
    int previousOffset = START_OFFSET;
    int offset = HEADER_BYTES;
    while (start.skips(peekPosition(reply, offset))) {
      previousOffset = offset;
      int blockCount = reply.getInt(offset + POSITION_BYTES);
      offset += POSITION_BYTES + Integer.BYTES;
      // The payload follows the blocks.
      for (int index = 0; index <= blockCount; index++) {
        offset += Integer.BYTES + reply.getInt(offset);
      }
    }
    header.writeBytes(reply, 0, HEADER_BYTES);
    header.setBytes(START_OFFSET, reply, previousOffset, POSITION_BYTES);
    return reply.slice(offset, reply.writerIndex() - offset);
  }

  private static ArchivePosition peekPosition(ByteBuf bytes, int offset) {
    return new ArchivePosition(bytes.getLong(offset), bytes.getLong(offset + Long.BYTES));
  }

  ArchivePosition getStart() {
    return start;
  }

  ArchivePosition getEnd() {
    return end;
  }

  /**
   * Adds the entries to {@code target}. Their blocks are decompressed, until that has taken {@code
   * maxDecompressedBytes}. Blocks.
   */
  public void readEntries(
      List<HistoryEntry> target, ByteBufAllocator allocator, long maxDecompressedBytes)
      throws IOException {
    readEntries(target, allocator, maxDecompressedBytes, Long.MAX_VALUE);
  }

  /** Also omits the entries that follow once the objects take over {@code maxHeapBytes}. */
  void readEntries(
      List<HistoryEntry> target,
      ByteBufAllocator allocator,
      long maxDecompressedBytes,
      long maxHeapBytes)
      throws IOException {
    for (ArchivePosition position = start; end.isAfter(position); ) {
      if (heapBytes > maxHeapBytes) {
        isTruncated = true;
        return;
      }
      Entry entry = FileCopy.readEntry(input, position, formatVersion);
      storedBytes += countBytes(entry);
      List<Block> blocks = new ArrayList<>();
      try {
        ArchivedSlot slot =
            ArchivedSlot.decode(
                entry,
                bytes -> {
                  blocks.add(parseBlock(bytes, allocator, maxDecompressedBytes));
                  return blocks.getLast();
                });
        slot.listBlocks().forEach(Block::retain);
        target.add(new HistoryEntry(position, entry.position(), slot));
      } finally {
        blocks.forEach(Block::release);
      }
      position = entry.position();
      heapBytes += ExecutedSlot.HEAP_BYTES + blocks.size() * Block.HEAP_BYTES;
    }
  }

  /** Tells whether the heap limit has left entries unread. */
  boolean isTruncated() {
    return isTruncated;
  }

  /** Returns how many stored bytes of entries like the read ones take {@code maxHeapBytes}. */
  long estimateFittingBytes(long maxHeapBytes) {
    return (long) ((double) maxHeapBytes * storedBytes / Math.max(heapBytes, 1));
  }

  private Block parseBlock(
      ByteBuffer bytes, ByteBufAllocator allocator, long maxDecompressedBytes) {
    ByteBuf copy = allocator.buffer(bytes.remaining(), bytes.remaining()).writeBytes(bytes);
    try {
      Block block = Block.parse(copy);
      if (!block.isCompressed() || decompressedBytes >= maxDecompressedBytes) {
        return block;
      }
      // The parser's reference ends here, and this method's own lasts until its end.
      block.release();
      decompressedBytes += block.getUncompressedByteCount();
      return block.decompress(allocator);
    } finally {
      copy.release();
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
