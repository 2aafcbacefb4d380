package org.baton.core.archive.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.baton.core.archive.storage.RecordHeader.RecordKind;
import org.baton.core.platform.Disk;

/** Appends records to a new file, which has a temporary name until it is published. */
final class RecordWriter implements Closeable {
  static final String TEMPORARY_SUFFIX = ".tmp";

  private final Disk disk;
  private final String name;
  private final Disk.File file;
  private long size;
  private boolean published;

  private RecordWriter(Disk disk, String name, Disk.File file) {
    this.disk = disk;
    this.name = name;
    this.file = file;
  }

  static RecordWriter create(Disk disk, String name, ArchivePosition start) throws IOException {
    disk.deleteFile(name + TEMPORARY_SUFFIX);
    var writer = new RecordWriter(disk, name, disk.createFile(name + TEMPORARY_SUFFIX));
    try {
      ByteBuffer preamble = ByteBuffer.allocate(RecordHeader.PREAMBLE_BYTES);
      writer.file.append(
          preamble.putInt(RecordHeader.MAGIC).putInt(RecordHeader.FORMAT_VERSION).flip());
      writer.size = RecordHeader.PREAMBLE_BYTES;
      writer.appendRecord(RecordKind.START, start);
      return writer;
    } catch (IOException e) {
      try (writer) {
        throw e;
      }
    }
  }

  long getSize() {
    return size;
  }

  /** Does not consume {@code parts}. */
  void appendRecord(RecordKind kind, ArchivePosition position, ByteBuffer... parts)
      throws IOException {
    ByteBuffer[] buffers = new ByteBuffer[parts.length + 1];
    long length = 0;
    for (int index = 0; index < parts.length; index++) {
      buffers[index + 1] = parts[index].duplicate();
      length += parts[index].remaining();
    }
    if (length > RecordHeader.MAX_PAYLOAD_BYTES) {
      throw new IOException(
          "an entry of " + length + " bytes exceeds " + RecordHeader.MAX_PAYLOAD_BYTES);
    }
    int checksum = RecordHeader.computeChecksum(parts);
    buffers[0] = new RecordHeader(kind, (int) length, position, checksum).encode(name, size);
    file.append(buffers);
    size += RecordHeader.BYTES + length;
  }

  void sync() throws IOException {
    file.sync();
  }

  /** Makes the records so far durable under the final name, replacing any file of that name. */
  void publish() throws IOException {
    file.sync();
    disk.renameFile(name + TEMPORARY_SUFFIX, name);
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
