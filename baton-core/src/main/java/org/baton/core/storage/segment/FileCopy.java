package org.baton.core.storage.segment;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;
import org.baton.core.storage.segment.RecordReader.FileRecord;

/**
 * Copies a segment or a snapshot into an archive of another directory. The stream holds the file's
 * format version and its verified content, because the checksums depend on the file's name. The
 * copy appears only when it is complete and durable.
 */
public final class FileCopy {
  /** Belongs to no archive, because the writer of an archive deletes and reuses those names. */
  public static final String TEMPORARY_HISTORY_NAME = "backfill" + RecordWriter.TEMPORARY_SUFFIX;

  private FileCopy() {}

  public static void exportSnapshot(Archive archive, ArchivePosition position, OutputStream output)
      throws IOException {
    try (RecordReader reader =
        RecordReader.open(archive.getDisk(), archive.getSnapshotName(position))) {
      DataOutputStream data = new DataOutputStream(output);
      position.writeTo(data);
      data.writeInt(reader.getFormatVersion());
      FileRecord record;
      do {
        record = reader.readRecord();
        if (record == null) {
          throw reader.createInvalidRecordError();
        }
        data.write(record.kind().ordinal());
        writeBytes(data, record.payload());
      } while (record.kind() != RecordKind.END);
    }
  }

  /** Exports the entries after {@code position}, up to the end of their segment or {@code end}. */
  public static void exportSegment(
      Archive archive, ArchivePosition position, ArchivePosition end, OutputStream output)
      throws IOException {
    ArchivePosition last =
        archive.findSegmentFrom(position.slotIndex() + 1).filter(end::isAfter).orElse(end);
    DataOutputStream data = new DataOutputStream(output);
    try (ArchiveReader reader = archive.readAfterSlot(position.slotIndex())) {
      do {
        ArchiveReader.Entry entry = reader.readNext();
        if (entry == null) {
          throw new IOException("archive " + archive.getName() + " ends before " + last);
        }
        if (data.size() == 0) {
          entry.previous().writeTo(data);
          data.writeInt(entry.formatVersion());
        }
        data.writeBoolean(true);
        writeEntry(data, entry);
      } while (last.isAfter(reader.getPosition()));
    }
    data.writeBoolean(false);
  }

  /** Also creates the empty segment that follows the snapshot. */
  public static void importSnapshot(InputStream input, Archive archive) throws IOException {
    DataInputStream data = new DataInputStream(input);
    ArchivePosition position = ArchivePosition.readFrom(data);
    archive.createSegment(position).close();
    try (RecordWriter writer =
        RecordWriter.create(
            archive.getDisk(), archive.getSnapshotName(position), position, data.readInt())) {
      for (int kind = data.read(); kind >= 0; kind = data.read()) {
        writer.appendRecord(RecordKind.values()[kind], position, readBytes(data));
      }
      writer.publish();
    }
  }

  public static void importSegment(InputStream input, Archive archive) throws IOException {
    copySegment(
        input,
        archive,
        start -> archive.getSegmentName(start) + RecordWriter.TEMPORARY_SUFFIX,
        archive::getSegmentName);
  }

  /** Stores the segment as history, which no restart sees. One call at a time per directory. */
  public static HistoryFile importHistory(InputStream input, Archive archive, long retiredSeconds)
      throws IOException {
    Function<ArchivePosition, HistoryFile> files =
        start -> new HistoryFile(archive.getName(), start, retiredSeconds);
    return files.apply(
        copySegment(
            input, archive, _ -> TEMPORARY_HISTORY_NAME, files.andThen(HistoryFile::getName)));
  }

  /** Writes all of {@code entry} but its format version and the preceding position. */
  public static void writeEntry(DataOutputStream data, ArchiveReader.Entry entry)
      throws IOException {
    entry.position().writeTo(data);
    data.writeInt(entry.blocks().size());
    for (ByteBuffer block : entry.blocks()) {
      writeBytes(data, block);
    }
    writeBytes(data, entry.payload());
  }

  public static ArchiveReader.Entry readEntry(
      DataInputStream data, ArchivePosition previous, int formatVersion) throws IOException {
    ArchivePosition position = ArchivePosition.readFrom(data);
    List<ByteBuffer> blocks = new ArrayList<>();
    for (int remaining = data.readInt(); remaining > 0; remaining--) {
      blocks.add(readBytes(data));
    }
    return new ArchiveReader.Entry(previous, position, formatVersion, blocks, readBytes(data));
  }

  /** Returns the segment's start. */
  private static ArchivePosition copySegment(
      InputStream input,
      Archive archive,
      Function<ArchivePosition, String> temporaryNames,
      Function<ArchivePosition, String> fileNames)
      throws IOException {
    DataInputStream data = new DataInputStream(input);
    ArchivePosition start = ArchivePosition.readFrom(data);
    int version = data.readInt();
    try (RecordWriter writer =
        RecordWriter.create(
            archive.getDisk(),
            archive.getSegmentName(start),
            start,
            version,
            temporaryNames.apply(start))) {
      ArchivePosition position = start;
      while (data.readBoolean()) {
        ArchiveReader.Entry entry = readEntry(data, position, version);
        position = entry.position();
        ByteBuffer table =
            version == 2
                ? ByteBuffer.allocate(0)
                : SegmentBlocks.queueCopies(writer, position, entry.blocks());
        writer.appendRecord(RecordKind.DATA, position, table, entry.payload());
        writer.syncIfDue();
      }
      // No reader sees the marker before the sync, because the file has no name until then.
      writer.appendRecord(RecordKind.SYNCED, position);
      writer.publishAs(fileNames.apply(start));
    }
    return start;
  }

  private static void writeBytes(DataOutputStream data, ByteBuffer bytes) throws IOException {
    data.writeInt(bytes.remaining());
    data.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
  }

  private static ByteBuffer readBytes(DataInputStream data) throws IOException {
    byte[] bytes = new byte[data.readInt()];
    data.readFully(bytes);
    return ByteBuffer.wrap(bytes);
  }
}
