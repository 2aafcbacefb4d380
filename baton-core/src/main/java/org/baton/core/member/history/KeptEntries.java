package org.baton.core.member.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;

/** Entries in direct memory, with their compressed blocks, encoded as in an {@link EntryBatch}. */
final class KeptEntries {
  /** The version of the archive's format that {@link ArchivedSlot#encode} writes. */
  private static final int FORMAT_VERSION = 4;

  /** {@code bytes} are the result of {@link EntryBatch#encodeEntry}. */
  record Entry(ArchivePosition previous, ArchivePosition position, ByteBuf bytes) {}

  private final TreeMap<Long, Entry> entriesBySlot = new TreeMap<>();
  private long byteCount;

  /** The allocator's pool reuses the memory of the removed entries. */
  void addEntry(
      ArchivePosition previous,
      ArchivePosition position,
      ArchivedSlot slot,
      ByteBufAllocator allocator) {
    List<ByteBuffer> blocks = slot.listBlocks().stream().map(it -> it.sliceSmallestForm()).toList();
    ByteBuf bytes;
    try {
      bytes = EntryBatch.encodeEntry(position, blocks, ByteBuffer.wrap(slot.encode()), allocator);
    } catch (OutOfMemoryError _) {
      // The application shares that memory. Readers get this entry from another source.
      trimTo(byteCount / 2);
      return;
    }
    entriesBySlot.put(position.slotIndex(), new Entry(previous, position, bytes));
    byteCount += bytes.readableBytes();
  }

  long getByteCount() {
    return byteCount;
  }

  boolean containsSlot(long slotIndex) {
    return entriesBySlot.containsKey(slotIndex);
  }

  Collection<Entry> listEntriesAfter(long slotIndex) {
    return entriesBySlot.tailMap(slotIndex, false).values();
  }

  /** Removes the oldest entries until at most {@code maxBytes} are left. */
  void trimTo(long maxBytes) {
    while (byteCount > maxBytes) {
      removeOldestEntry();
    }
  }

  void removeEntries(long lastSlot) {
    while (!entriesBySlot.isEmpty() && entriesBySlot.firstKey() <= lastSlot) {
      removeOldestEntry();
    }
  }

  private void removeOldestEntry() {
    ByteBuf bytes = entriesBySlot.pollFirstEntry().getValue().bytes();
    byteCount -= bytes.readableBytes();
    bytes.release();
  }

  /** Returns the consecutive entries that follow the request's start. The caller releases them. */
  List<Entry> retainEntries(HistoryRequest.Entries request) {
    List<Entry> entries = new ArrayList<>();
    long remainingBytes = request.getLimitBytes();
    for (Entry entry : listEntriesAfter(request.start().afterSlot())) {
      if (request.start().skips(entry.position())) {
        continue;
      }
      boolean isNext =
          entries.isEmpty()
              ? request.start().skips(entry.previous())
              : entry.previous().equals(entries.getLast().position());
      if (!isNext || remainingBytes <= 0 || entry.position().slotIndex() > request.lastSlot()) {
        break;
      }
      entry.bytes().retain();
      entries.add(entry);
      remainingBytes -= entry.bytes().readableBytes();
    }
    return entries;
  }

  /** Writes what precedes the bytes of {@code entries} in a reply. */
  static void writeHeader(List<Entry> entries, DataOutputStream output) throws IOException {
    writeHeader(entries.getFirst().previous(), entries.getLast().position(), output);
  }

  static void writeHeader(ArchivePosition start, ArchivePosition end, DataOutputStream output)
      throws IOException {
    EntryBatch.writeHeader(start, end, FORMAT_VERSION, output);
  }
}
