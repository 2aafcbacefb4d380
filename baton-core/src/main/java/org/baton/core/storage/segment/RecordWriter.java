package org.baton.core.storage.segment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;

/** Appends records to a new file, which has a temporary name until it is published. */
final class RecordWriter implements Closeable {
  static final String TEMPORARY_SUFFIX = ".tmp";

  /** Bounds the unsynced bytes, behind which the file system could delay a segment's sync. */
  private static final int SYNC_INTERVAL_BYTES = 8 << 20;

  private static final int COPY_BUFFER_BYTES = 256 << 10;

  private final Disk disk;
  private final String name;
  private final Disk.File file;
  private final int formatVersion;
  private final List<ByteBuffer> queuedBuffers = new ArrayList<>();
  private long size;
  private long appendedSize;
  private long syncedSize;
  private boolean published;

  private RecordWriter(Disk disk, String name, int formatVersion) throws IOException {
    disk.deleteFile(name + TEMPORARY_SUFFIX);
    this.disk = disk;
    this.name = name;
    this.file = disk.createFile(name + TEMPORARY_SUFFIX);
    this.formatVersion = formatVersion;
  }

  static RecordWriter create(Disk disk, String name, ArchivePosition start) throws IOException {
    return create(disk, name, start, RecordHeader.FORMAT_VERSION);
  }

  /** Only the copy of an older file has another {@code formatVersion} than the current one. */
  static RecordWriter create(Disk disk, String name, ArchivePosition start, int formatVersion)
      throws IOException {
    var writer = new RecordWriter(disk, name, formatVersion);
    try {
      ByteBuffer preamble = ByteBuffer.allocate(RecordHeader.PREAMBLE_BYTES);
      writer.appendBytes(preamble.putInt(RecordHeader.MAGIC).putInt(formatVersion).flip());
      writer.appendRecord(RecordKind.START, start);
      return writer;
    } catch (IOException e) {
      try (writer) {
        throw e;
      }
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
    file.append(buffers);
    appendedSize = size;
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
   * That is false for a backup by hard links, so a linked file is replaced with a copy. If that
   * would take more than half of the free space, the segment gets no {@code END}, as after a crash.
   */
  void endSegment(ArchivePosition end) throws IOException {
    if (!disk.hasOtherLinks(name)) {
      appendRecord(RecordKind.END, end);
      return;
    }
    verifySize();
    if (disk.getUsableBytes() < 2 * size) {
      return;
    }
    try (Disk.File source = disk.openFile(name);
        var copy = new RecordWriter(disk, name, formatVersion)) {
      ByteBuffer buffer = ByteBuffer.allocate(COPY_BUFFER_BYTES);
      while (copy.size < size) {
        source.read(
            copy.size, buffer.clear().limit((int) Math.min(size - copy.size, COPY_BUFFER_BYTES)));
        copy.appendBytes(buffer.flip());
        copy.syncIfDue();
      }
      copy.appendRecord(RecordKind.END, end);
      copy.publish();
    }
  }

  private void appendBytes(ByteBuffer bytes) throws IOException {
    size += bytes.remaining();
    file.append(bytes);
    appendedSize = size;
  }

  void sync() throws IOException {
    file.sync();
    verifySize();
  }

  /** Appends and syncs succeed on a file that another program has truncated or extended. */
  private void verifySize() throws IOException {
    long actualSize = file.getSize();
    if (actualSize != appendedSize) {
      throw new IOException(
          "the file %s in %s has %d bytes, but %d were written"
              .formatted(name, disk, actualSize, appendedSize));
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
    disk.renameFile(name + TEMPORARY_SUFFIX, fileName);
    published = true;
    disk.syncDirectory();
  }

  /** Deletes the file unless it was published. */
  @Override
  public void close() throws IOException {
    try (file) {
      if (!published) {
        disk.deleteFile(name + TEMPORARY_SUFFIX);
      }
    }
  }
}
