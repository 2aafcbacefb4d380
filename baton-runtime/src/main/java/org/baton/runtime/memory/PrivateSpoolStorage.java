package org.baton.runtime.memory;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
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

  private record Extent(FileChannel segment, long offset) {}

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
    ByteBuffer[] sources = parts.toArray(ByteBuffer[]::new);
    // The node's only member writes one file at a time.
    extent.segment().position(extent.offset());
    while (parts.getLast().hasRemaining()) {
      extent.segment().write(sources);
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
    for (long offset = extent.offset() - target.position(); target.hasRemaining(); ) {
      if (extent.segment().read(target, offset + target.position()) < 0) {
        throw new EOFException("file " + fileId + " of the spool is incomplete");
      }
    }
  }

  @Override
  public void deleteFile(long fileId) throws IOException {
    FileChannel unused = removeExtent(fileId);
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
      return new Extent(FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE), 0);
    } finally {
      Files.deleteIfExists(path);
    }
  }

  private synchronized @Nullable Extent findNextExtent() {
    return nextExtent != null && nextExtent.segment().isOpen() ? nextExtent : null;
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
  private synchronized @Nullable FileChannel removeExtent(long fileId) {
    Extent extent = extentsByFileId.remove(fileId);
    return extent == null
            || extentsByFileId.values().stream()
                .anyMatch(it -> it.segment().equals(extent.segment()))
        ? null
        : extent.segment();
  }
}
