package org.baton.core.storage.segment;

import java.io.IOException;
import java.util.Optional;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;

/** Verifies any file of records in steps, as it is on the device. */
public final class FileVerifier {
  /** Bounds the reads of one step. */
  private static final int MIN_RECORD_COST_BYTES = 256;

  /**
   * The records before {@code offset} are intact.
   *
   * @param position that of the last entry among them, or the origin if there is none
   */
  public record Progress(long offset, ArchivePosition position, boolean isComplete) {
    public static final Progress START = new Progress(0, ArchivePosition.ORIGIN, false);
  }

  private record Segment(Archive archive, ArchivePosition start) {}

  private FileVerifier() {}

  /**
   * Verifies about {@code maxBytes} after {@code previous}. The last segment of an archive may be
   * growing, or end with an incomplete write. Any other must reach the start of its successor, and
   * the last one of a retired archive its recorded end.
   *
   * @throws CorruptFileException if a record that was synced is damaged or missing
   */
  public static Progress verifyStep(Disk disk, String name, Progress previous, long maxBytes)
      throws IOException {
    Segment segment = findSegment(disk, name).orElse(null);
    String originalName = name;
    ArchivePosition position = previous.position();
    Optional<ArchivePosition> successor = Optional.empty();
    ArchivePosition minEnd = ArchivePosition.ORIGIN;
    if (segment != null) {
      originalName = segment.archive().getSegmentName(segment.start());
      position = position.isAfter(segment.start()) ? position : segment.start();
      // A segment is synced before its successor exists, so this lookup precedes the reads.
      successor =
          segment.archive().includeHistory().findSegmentFrom(segment.start().slotIndex() + 1);
      minEnd =
          successor.isPresent()
              ? successor.get()
              : segment.archive().findRetiredEnd(segment.start()).orElse(minEnd);
    }
    try (RecordReader reader = RecordReader.openUncached(disk, name, originalName)) {
      reader.skipTo(previous.offset());
      for (long byteCount = 0; byteCount < maxBytes; ) {
        RecordReader.FileRecord next = reader.readRecord();
        if (next == null && (segment == null || lacksEntries(reader, position, successor))) {
          throw reader.createInvalidRecordError();
        }
        if (next == null || next.kind() == RecordKind.END) {
          if (minEnd.isAfter(position)) {
            throw reader.createError(
                "the entries after %s are missing, up to %s".formatted(position, minEnd));
          }
          return new Progress(reader.getOffset(), position, true);
        }
        position = next.kind() == RecordKind.DATA ? next.position() : position;
        byteCount +=
            Math.max(RecordHeader.BYTES + next.payload().remaining(), MIN_RECORD_COST_BYTES);
      }
      return new Progress(reader.getOffset(), position, false);
    }
  }

  /** The markers after the last entry are not synced, so a power loss may leave any of them. */
  private static boolean lacksEntries(
      RecordReader reader, ArchivePosition position, Optional<ArchivePosition> successor)
      throws IOException {
    return successor.isPresent()
        ? !successor.get().equals(position)
        : reader.findLaterSyncProof().filter(it -> it.isAfter(position)).isPresent();
  }

  private static Optional<Segment> findSegment(Disk disk, String name) {
    return HistoryFile.parseName(name)
        .map(it -> new Segment(new Archive(disk, it.archiveName()), it.start()))
        .or(
            () ->
                Archive.matchSegmentName(name)
                    .map(
                        it ->
                            new Segment(
                                new Archive(disk, it.group(1)), Archive.parsePosition(it))));
  }
}
