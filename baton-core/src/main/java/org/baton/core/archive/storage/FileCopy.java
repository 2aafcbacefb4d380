package org.baton.core.archive.storage;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.List;
import java.util.function.Predicate;
import org.baton.core.archive.storage.RecordHeader.RecordKind;
import org.baton.core.archive.storage.RecordReader.FileRecord;
import org.baton.core.platform.Disk;

/**
 * Copies a segment or a snapshot into an archive of another directory. The stream holds the file's
 * format version and its verified records, because their checksums depend on the file's name. The
 * copy has the same offsets, and appears only when it is complete and durable.
 */
public final class FileCopy {
  private FileCopy() {}

  public static void exportSnapshot(Archive archive, ArchivePosition position, OutputStream output)
      throws IOException {
    try (RecordReader reader =
        RecordReader.open(archive.getDisk(), archive.getSnapshotName(position))) {
      exportRecords(reader, position, record -> record.kind() == RecordKind.END, output);
    }
  }

  /** Exports the segment with the first entry after {@code position}, at most up to {@code end}. */
  public static void exportSegment(
      Archive archive, ArchivePosition position, ArchivePosition end, OutputStream output)
      throws IOException {
    List<ArchivePosition> segments = archive.listSegments();
    int nextIndex = (int) segments.stream().takeWhile(start -> !start.isAfter(position)).count();
    if (nextIndex == 0) {
      throw new IOException("archive " + archive.getName() + " has no segment at " + position);
    }
    ArchivePosition start = segments.get(nextIndex - 1);
    ArchivePosition last =
        segments.stream().skip(nextIndex).findFirst().filter(end::isAfter).orElse(end);
    try (RecordReader reader = archive.openSegment(start)) {
      exportRecords(
          reader,
          start,
          record -> record.kind() == RecordKind.DATA && record.position().equals(last),
          output);
    }
  }

  /** Also creates the empty segment that follows the snapshot. */
  public static void importSnapshot(InputStream input, Archive archive) throws IOException {
    DataInputStream data = new DataInputStream(input);
    ArchivePosition position = readPosition(data);
    archive.createSegment(position).close();
    importRecords(data, archive.getDisk(), archive.getSnapshotName(position), position);
  }

  public static void importSegment(InputStream input, Archive archive) throws IOException {
    DataInputStream data = new DataInputStream(input);
    ArchivePosition start = readPosition(data);
    importRecords(data, archive.getDisk(), archive.getSegmentName(start), start);
  }

  private static void exportRecords(
      RecordReader reader, ArchivePosition start, Predicate<FileRecord> isLast, OutputStream output)
      throws IOException {
    DataOutputStream data = new DataOutputStream(output);
    writePosition(data, start);
    data.writeInt(reader.getFormatVersion());
    FileRecord record;
    do {
      record = reader.readRecord();
      if (record == null) {
        throw reader.createInvalidRecordError();
      }
      data.write(record.kind().ordinal());
      writePosition(data, record.position());
      data.writeInt(record.payload().remaining());
      Channels.newChannel(data).write(record.payload());
    } while (!isLast.test(record));
  }

  private static void importRecords(
      DataInputStream data, Disk disk, String fileName, ArchivePosition start) throws IOException {
    try (RecordWriter writer = RecordWriter.create(disk, fileName, start, data.readInt())) {
      for (int kind = data.read(); kind >= 0; kind = data.read()) {
        ArchivePosition position = readPosition(data);
        byte[] payload = new byte[data.readInt()];
        data.readFully(payload);
        writer.appendRecord(RecordKind.values()[kind], position, ByteBuffer.wrap(payload));
      }
      writer.publish();
    }
  }

  private static void writePosition(DataOutputStream data, ArchivePosition position)
      throws IOException {
    data.writeLong(position.slotIndex());
    data.writeLong(position.lastIndex());
  }

  private static ArchivePosition readPosition(DataInputStream data) throws IOException {
    return new ArchivePosition(data.readLong(), data.readLong());
  }
}
