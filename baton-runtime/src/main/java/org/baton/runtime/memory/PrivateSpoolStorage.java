package org.baton.runtime.memory;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.core.memory.SpoolStorage;
import org.jspecify.annotations.Nullable;

/**
 * The spool of a private node, in files that have no name, and so end with the process. Each holds
 * several of the spool's files, which saves descriptors.
 */
public final class PrivateSpoolStorage implements SpoolStorage {
  private static final long SEGMENT_BYTES = 32 << 20;

  private record Extent(RandomAccessFile segment, long offset) {}

  private final Path directory = SpoolDirectory.getTemporaryDirectory();
  private final SpoolCapacity capacity = new SpoolCapacity(directory);
  private final Map<Long, Extent> extentsByFileId = new HashMap<>();

  /** Where the next file starts, unless it needs a new segment. */
  private @Nullable Extent nextExtent;

  private boolean closed;

  @Override
  public long readCapacityBytes(long usedBytes) throws IOException {
    return capacity.readBytes(usedBytes);
  }

  @Override
  public void writeFile(long fileId, List<ByteBuffer> parts) throws IOException {
    long byteCount = parts.stream().mapToLong(ByteBuffer::remaining).sum();
    Extent extent = findNextExtent();
    extent = reserveExtent(fileId, extent != null ? extent : createSegment(), byteCount);
    synchronized (extent.segment()) {
      extent.segment().seek(extent.offset());
      StreamCopies.writeParts(parts, extent.segment());
    }
  }

  @Override
  public void readFile(long fileId, ByteBuffer target) throws IOException {
    Extent extent;
    synchronized (this) {
      extent = extentsByFileId.get(fileId);
    }
    if (extent == null) {
      throw new NoSuchFileException("file " + fileId + " of the spool");
    }
    synchronized (extent.segment()) {
      extent.segment().seek(extent.offset());
      StreamCopies.fillBuffer(extent.segment(), target);
    }
  }

  @Override
  public void deleteFile(long fileId) throws IOException {
    RandomAccessFile unused = removeExtent(fileId);
    if (unused != null) {
      unused.close();
    }
  }

  @Override
  public void close() throws IOException {
    Set<Long> fileIds;
    synchronized (this) {
      closed = true;
      fileIds = Set.copyOf(extentsByFileId.keySet());
    }
    for (long fileId : fileIds) {
      deleteFile(fileId);
    }
  }

  private Extent createSegment() throws IOException {
    Path path = Files.createTempFile(directory, "baton-", ".spool");
    try {
      return new Extent(new RandomAccessFile(path.toFile(), "rw"), 0);
    } finally {
      Files.deleteIfExists(path);
    }
  }

  private synchronized @Nullable Extent findNextExtent() throws IOException {
    return nextExtent != null && nextExtent.segment().getFD().valid() ? nextExtent : null;
  }

  private synchronized Extent reserveExtent(long fileId, Extent extent, long byteCount)
      throws IOException {
    if (closed) {
      extent.segment().close();
      throw new ClosedChannelException();
    }
    extentsByFileId.put(fileId, extent);
    long endOffset = extent.offset() + byteCount;
    nextExtent = endOffset < SEGMENT_BYTES ? new Extent(extent.segment(), endOffset) : null;
    return extent;
  }

  /** Returns the file's segment if that has no other file. */
  private synchronized @Nullable RandomAccessFile removeExtent(long fileId) {
    Extent extent = extentsByFileId.remove(fileId);
    return extent == null
            || extentsByFileId.values().stream()
                .anyMatch(it -> it.segment().equals(extent.segment()))
        ? null
        : extent.segment();
  }
}
