package org.baton.core.storage.segment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;
import org.jspecify.annotations.Nullable;

/** Appends records to a new file, which has a temporary name until it is published. */
final class RecordWriter implements Closeable {
  static final String TEMPORARY_SUFFIX = ".tmp";

  /** Bounds the unsynced bytes, behind which the file system could delay a segment's sync. */
  private static final int SYNC_INTERVAL_BYTES = 8 << 20;

  private static final int COPY_BUFFER_BYTES = 256 << 10;

  /** Larger writes make larger pages in the cache, which a small overwrite dirties as a whole. */
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(64 << 10).asReadOnlyBuffer();

  private final Disk disk;
  private final String name;
  private final String temporaryName;
  private final Disk.File file;

  /** Present if the records replace zeros. {@link #file} then only adds further zeros. */
  private final Disk.@Nullable File overwriter;

  private final int formatVersion;
  private final List<ByteBuffer> queuedBuffers = new ArrayList<>();
  private long size;
  private long fileSize;
  private long syncedSize;
  private boolean published;

  private RecordWriter(Disk disk, String name, int formatVersion) throws IOException {
    this(disk, name, formatVersion, name + TEMPORARY_SUFFIX);
  }

  private RecordWriter(Disk disk, String name, int formatVersion, String temporaryName)
      throws IOException {
    disk.deleteFile(temporaryName);
    this(disk, name, formatVersion, temporaryName, disk.createFile(temporaryName), null);
  }

  private RecordWriter(
      Disk disk,
      String name,
      int formatVersion,
      String temporaryName,
      Disk.File file,
      Disk.@Nullable File overwriter) {
    this.disk = disk;
    this.name = name;
    this.formatVersion = formatVersion;
    this.temporaryName = temporaryName;
    this.file = file;
    this.overwriter = overwriter;
  }

  /** Returns a published segment in a new file. */
  static RecordWriter createSegment(Disk disk, String name, ArchivePosition start)
      throws IOException {
    return new RecordWriter(disk, name, RecordHeader.FORMAT_VERSION).begin(start, true);
  }

  /** Returns a published segment in the file {@code spareName}, and owns both of its handles. */
  static RecordWriter createSegment(
      Disk disk,
      String name,
      ArchivePosition start,
      String spareName,
      Disk.File zeros,
      long zeroCount,
      Disk.File overwriter)
      throws IOException {
    var writer =
        new RecordWriter(disk, name, RecordHeader.FORMAT_VERSION, spareName, zeros, overwriter);
    writer.fileSize = zeroCount;
    return writer.begin(start, true);
  }

  static RecordWriter create(Disk disk, String name, ArchivePosition start) throws IOException {
    return create(disk, name, start, RecordHeader.FORMAT_VERSION);
  }

  /** Only the copy of an older file has another {@code formatVersion} than the current one. */
  static RecordWriter create(Disk disk, String name, ArchivePosition start, int formatVersion)
      throws IOException {
    return new RecordWriter(disk, name, formatVersion).begin(start, false);
  }

  static RecordWriter create(
      Disk disk, String name, ArchivePosition start, int formatVersion, String temporaryName)
      throws IOException {
    return new RecordWriter(disk, name, formatVersion, temporaryName).begin(start, false);
  }

  private RecordWriter begin(ArchivePosition start, boolean publishes) throws IOException {
    closeOnFailure(
        () -> {
          ByteBuffer preamble = ByteBuffer.allocate(RecordHeader.PREAMBLE_BYTES);
          appendBytes(preamble.putInt(RecordHeader.MAGIC).putInt(formatVersion).flip());
          appendRecord(RecordKind.START, start);
          if (publishes) {
            publish();
          }
        });
    return this;
  }

  static void appendZeros(Disk.File target, long byteCount) throws IOException {
    for (long remaining = byteCount; remaining > 0; remaining -= ZEROS.capacity()) {
      target.append(ZEROS.slice(0, (int) Math.min(remaining, ZEROS.capacity())));
    }
  }

  /** Includes the queued records. */
  long getSize() {
    return size;
  }

  /** Writes the queued records and this one with one call. Does not consume {@code parts}. */
  void appendRecord(RecordKind kind, ArchivePosition position, ByteBuffer... parts)
      throws IOException {
    queueRecord(kind, position, parts);
    ByteBuffer[] buffers = queuedBuffers.toArray(ByteBuffer[]::new);
    queuedBuffers.clear();
    verifySize();
    writeBuffers(buffers);
  }

  /** {@link #size} includes {@code buffers}. */
  private void writeBuffers(ByteBuffer... buffers) throws IOException {
    if (overwriter == null) {
      file.append(buffers);
      fileSize = size;
      return;
    }
    // An overwrite of the last byte would restore the size after a truncation, and hide that.
    if (size >= fileSize) {
      appendZeros(file, size + 1 - fileSize);
      fileSize = size + 1;
    }
    overwriter.append(buffers);
  }

  /** Adds a record to the next {@link #appendRecord}, until which {@code parts} must stay valid. */
  void queueRecord(RecordKind kind, ArchivePosition position, ByteBuffer... parts)
      throws IOException {
    long length = 0;
    for (ByteBuffer part : parts) {
      length += part.remaining();
    }
    if (length > RecordHeader.MAX_PAYLOAD_BYTES) {
      throw new IOException(
          "an entry of " + length + " bytes exceeds " + RecordHeader.MAX_PAYLOAD_BYTES);
    }
    int checksum = RecordHeader.computeChecksum(parts);
    queuedBuffers.add(
        new RecordHeader(kind, (int) length, position, checksum).encode(name, size, formatVersion));
    for (ByteBuffer part : parts) {
      queuedBuffers.add(part.duplicate());
    }
    size += RecordHeader.BYTES + length;
  }

  /**
   * Appends {@code END} to a published segment, which declares that its directory has a successor.
   * That is false for a backup by hard links, so a linked file is replaced with a copy. Without
   * space for that, the segment gets no {@code END}, as after a crash.
   */
  void endSegment(ArchivePosition end) throws IOException {
    if (!disk.hasOtherLinks(name)) {
      appendRecord(RecordKind.END, end);
    } else if (hasSpaceForCopy()) {
      try (RecordWriter copy = copyRecords()) {
        copy.appendRecord(RecordKind.END, end);
        copy.publish();
      }
    }
  }

  /**
   * Returns the writer that continues this published segment. A backup that read a linked file
   * while its zeros are replaced could get a gap before later records, so a copy replaces such a
   * file.
   */
  RecordWriter detachFromLinks() throws IOException {
    if (overwriter == null || !disk.hasOtherLinks(name) || !hasSpaceForCopy()) {
      return this;
    }
    RecordWriter copy = copyRecords();
    copy.closeOnFailure(
        () -> {
          copy.publish();
          close();
        });
    return copy;
  }

  private boolean hasSpaceForCopy() throws IOException {
    verifySize();
    return disk.getUsableBytes() >= 2 * size;
  }

  private RecordWriter copyRecords() throws IOException {
    var copy = new RecordWriter(disk, name, formatVersion);
    copy.closeOnFailure(
        () -> {
          try (Disk.File source = disk.openFile(name)) {
            ByteBuffer buffer = ByteBuffer.allocate(COPY_BUFFER_BYTES);
            while (copy.size < size) {
              int length = (int) Math.min(size - copy.size, COPY_BUFFER_BYTES);
              source.read(copy.size, buffer.clear().limit(length));
              copy.appendBytes(buffer.flip());
              copy.syncIfDue();
            }
          }
        });
    return copy;
  }

  private void closeOnFailure(WriteGuard.Write write) throws IOException {
    try {
      write.run();
    } catch (IOException e) {
      try (RecordWriter _ = this) {
        throw e;
      }
    }
  }

  private void appendBytes(ByteBuffer bytes) throws IOException {
    size += bytes.remaining();
    writeBuffers(bytes);
  }

  void sync() throws IOException {
    file.sync();
    verifySize();
  }

  /** Appends and syncs succeed on a file that another program has truncated or extended. */
  private void verifySize() throws IOException {
    long actualSize = file.getSize();
    if (actualSize != fileSize) {
      throw new IOException(
          "the file %s in %s has %d bytes, but %d were written"
              .formatted(name, disk, actualSize, fileSize));
    }
  }

  void syncIfDue() throws IOException {
    if (size - syncedSize >= SYNC_INTERVAL_BYTES) {
      sync();
      syncedSize = size;
    }
  }

  /** Makes the records so far durable under the final name, replacing any file of that name. */
  void publish() throws IOException {
    publishAs(name);
  }

  void publishAs(String fileName) throws IOException {
    sync();
    disk.renameFile(temporaryName, fileName);
    published = true;
    disk.syncDirectory();
  }

  /** Deletes the file unless it was published. */
  @Override
  public void close() throws IOException {
    try (file;
        overwriter) {
      if (!published) {
        disk.deleteFile(temporaryName);
      }
    }
  }
}
