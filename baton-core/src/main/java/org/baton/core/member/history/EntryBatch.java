package org.baton.core.member.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.ArchiveReader.Entry;
import org.baton.core.storage.segment.FileCopy;

/** One or more consecutive entries of an archive, which one thread at a time reads from a spool. */
public final class EntryBatch implements Closeable {
  private final DataInputStream input;
  private final ArchivePosition end;
  private final int formatVersion;
  private ArchivePosition position;

  private EntryBatch(InputStream spooled) throws IOException {
    input = new DataInputStream(spooled);
    position = ArchivePosition.readFrom(input);
    end = ArchivePosition.readFrom(input);
    formatVersion = input.readInt();
  }

  /**
   * Reads only the header, which does not block. Throws unless the entries include {@code start}.
   */
  static EntryBatch open(InputStream spooled, HistoryStart start) throws IOException {
    EntryBatch batch = new EntryBatch(spooled);
    if (!start.skips(batch.position) || start.skips(batch.end)) {
      throw new IOException(
          "the entries from " + batch.position + " to " + batch.end + " lack " + start);
    }
    return batch;
  }

  static long countBytes(Entry entry) {
    return entry.payload().remaining()
        + entry.blocks().stream().mapToLong(it -> it.remaining()).sum();
  }

  /** Writes the whole reply to a {@link HistoryRequest}. */
  static void writeReply(List<Entry> entries, DataOutputStream output) throws IOException {
    Entry first = entries.getFirst();
    writeHeader(first.previous(), entries.getLast().position(), first.formatVersion(), output);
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

  public ArchivePosition getEnd() {
    return end;
  }

  public boolean hasNext() {
    return end.isAfter(position);
  }

  /** Blocks. */
  public Entry readEntry() throws IOException {
    Entry entry = FileCopy.readEntry(input, position, formatVersion);
    position = entry.position();
    return entry;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
