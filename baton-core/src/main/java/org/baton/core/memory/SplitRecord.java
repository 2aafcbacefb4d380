package org.baton.core.memory;

import static org.baton.core.memory.Layout.ENTRY_HEADER_BYTES;
import static org.baton.core.memory.LogView.SEGMENT_HEADER_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A record in chunks that are not consecutive, so that the log holds any record for which it has
 * enough free chunks. Each reader copies it.
 *
 * <p>Its entry has no body, and is followed by one part per chunk. A part is an entry whose header
 * is the address of the next part. The record's size includes those headers, so a position still
 * stands for one byte of a chunk.
 */
record SplitRecord(NodeRegion region, List<Part> parts) {
  /** Marks the header of a split record. */
  static final long FLAG = Long.MIN_VALUE;

  record Part(long address, int byteCount, long nextAddress) {}

  static boolean isSplit(long header) {
    return (header & FLAG) != 0;
  }

  static int countChunks(long byteCount, int chunkBytes) {
    return (int)
        Math.ceilDiv(
            SEGMENT_HEADER_BYTES + ENTRY_HEADER_BYTES + byteCount, chunkBytes - ENTRY_HEADER_BYTES);
  }

  /** Writes the entry of a record with {@code header}. {@link #writeBody} must follow. */
  static SplitRecord create(NodeRegion region, int[] chunkIndexes, long header) {
    int chunkBytes = region.getChunkBytes();
    long address = Layout.getChunkAddress(chunkIndexes[0], chunkBytes) + SEGMENT_HEADER_BYTES;
    long splitHeader = FLAG | (header + (long) chunkIndexes.length * ENTRY_HEADER_BYTES);
    region.writeEntry(address, splitHeader, 0, _ -> {});
    return listParts(
        region,
        address,
        (_, index) ->
            Layout.getChunkAddress(chunkIndexes[(index + 1) % chunkIndexes.length], chunkBytes));
  }

  static SplitRecord load(NodeRegion region, long address) {
    return listParts(region, address, (partAddress, _) -> region.readHeader(partAddress));
  }

  void writeBody(Consumer<ByteBuffer> body) {
    ByteBuffer bytes = allocateBody();
    body.accept(bytes.duplicate());
    for (Part part : parts) {
      ByteBuffer slice = bytes.slice(bytes.position(), part.byteCount());
      region.writeEntry(part.address(), part.nextAddress(), part.byteCount(), it -> it.put(slice));
      bytes.position(bytes.position() + part.byteCount());
    }
  }

  ByteBuffer readBody() {
    ByteBuffer bytes = allocateBody();
    parts.forEach(part -> bytes.put(region.readBody(part.address(), part.byteCount())));
    return bytes.flip();
  }

  long getEndAddress() {
    return parts.getLast().address() + Layout.getEntryBytes(parts.getLast().byteCount());
  }

  /** Returns the distance from the record's position to the next one. */
  int getEntryBytes() {
    return Layout.getEntryBytes(countBodyBytes() + parts.size() * ENTRY_HEADER_BYTES);
  }

  private int countBodyBytes() {
    return parts.stream().mapToInt(Part::byteCount).sum();
  }

  /** A decompressor needs a buffer of the same kind as the region's. */
  private ByteBuffer allocateBody() {
    return region.readBody(parts.getFirst().address() - ENTRY_HEADER_BYTES, 0).isDirect()
        ? ByteBuffer.allocateDirect(countBodyBytes())
        : ByteBuffer.allocate(countBodyBytes());
  }

  private interface PartLinks {
    long getNextAddress(long partAddress, int partIndex);
  }

  private static SplitRecord listParts(NodeRegion region, long recordAddress, PartLinks links) {
    List<Part> parts = new ArrayList<>();
    long address = recordAddress + ENTRY_HEADER_BYTES;
    int maxEntryBytes = region.getChunkBytes() - SEGMENT_HEADER_BYTES - ENTRY_HEADER_BYTES;
    for (int remainingBytes = (int) region.readHeader(recordAddress); remainingBytes > 0; ) {
      int entryBytes = Math.min(remainingBytes, maxEntryBytes);
      long nextAddress = links.getNextAddress(address, parts.size());
      parts.add(new Part(address, entryBytes - ENTRY_HEADER_BYTES, nextAddress));
      remainingBytes -= entryBytes;
      address = nextAddress;
      maxEntryBytes = region.getChunkBytes();
    }
    return new SplitRecord(region, parts);
  }
}
