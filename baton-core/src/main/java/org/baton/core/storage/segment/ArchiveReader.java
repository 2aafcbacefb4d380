package org.baton.core.storage.segment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;
import org.baton.core.storage.segment.RecordReader.FileRecord;
import org.jspecify.annotations.Nullable;

/** Reads an archive's entries in order and without gaps. A writer may be appending meanwhile. */
public final class ArchiveReader implements Closeable {
  private final Archive archive;
  private final Predicate<ArchivePosition> isSkipped;

  /** The block records since the last entry, by offset. */
  private final Map<Long, ByteBuffer> recentBlocks = new HashMap<>();

  /** The start of the segment that followed the current one before that was read. */
  private Optional<ArchivePosition> nextSegment;

  /** Like {@link #nextSegment}, for the last segment of a retired archive. */
  private Optional<ArchivePosition> retiredEnd;

  private RecordReader segment;
  private ArchivePosition position;
  private ArchivePosition syncedPosition;
  private @Nullable Bookmark lastSkippedBookmark;
  private long entryOffset;
  private boolean segmentEnded;
  private boolean finished;

  /**
   * One slot.
   *
   * @param previous the position before it, so its first message has {@code previous.lastIndex + 1}
   * @param formatVersion that of its segment. In version 2 the blocks are part of {@code payload}
   */
  public record Entry(
      ArchivePosition previous,
      ArchivePosition position,
      int formatVersion,
      List<ByteBuffer> blocks,
      ByteBuffer payload) {}

  /** Where the record of the entry at {@code position} starts in a segment. */
  public record Bookmark(String segmentName, long offset, ArchivePosition position) {
    public String getArchiveName() {
      return segmentName.substring(0, segmentName.indexOf('-'));
    }
  }

  /** {@code start} is that of the first segment to read. */
  ArchiveReader(Archive archive, ArchivePosition start, Predicate<ArchivePosition> isSkipped)
      throws IOException {
    this.archive = archive;
    this.isSkipped = isSkipped;
    position = start;
    syncedPosition = position;
    nextSegment = archive.findSegmentFrom(position.slotIndex() + 1);
    retiredEnd = findRetiredEnd();
    segment = archive.openSegment(position);
  }

  private Optional<ArchivePosition> findRetiredEnd() throws IOException {
    return nextSegment.isPresent() ? Optional.empty() : archive.findRetiredEnd(position);
  }

  /**
   * Returns the next entry, or null after the last complete one.
   *
   * @throws CorruptFileException if the next entry had been synced, but is corrupt or missing
   */
  public @Nullable Entry readNext() throws IOException {
    while (!finished) {
      FileRecord next = segmentEnded ? null : segment.readRecord();
      if (next == null) {
        leaveSegment();
      } else if (next.kind() == RecordKind.BLOCK) {
        recentBlocks.put(next.offset(), next.payload());
      } else if (next.kind() == RecordKind.DATA) {
        Entry entry = acceptEntry(next);
        if (!isSkipped.test(entry.position())) {
          return entry;
        }
        lastSkippedBookmark = getBookmark();
      } else if (next.kind() != RecordKind.DURABLE) {
        acceptSyncProof(next);
      }
    }
    return null;
  }

  private void acceptSyncProof(FileRecord marker) throws IOException {
    if (!marker.position().equals(position)) {
      throw segment.createError("a marker for " + marker.position() + " follows " + position);
    }
    syncedPosition = position;
    segmentEnded = marker.kind() == RecordKind.END;
  }

  private Entry acceptEntry(FileRecord data) throws IOException {
    if (!data.position().isAfter(position) || data.position().lastIndex() < position.lastIndex()) {
      throw segment.createError(data.position() + " does not follow " + position);
    }
    int version = segment.getFormatVersion();
    List<ByteBuffer> blocks =
        version == 2 ? List.of() : SegmentBlocks.readBlocks(segment, data.payload(), recentBlocks);
    recentBlocks.clear();
    Entry entry = new Entry(position, data.position(), version, blocks, data.payload().slice());
    position = data.position();
    entryOffset = data.offset();
    return entry;
  }

  /** Continues in the next segment, or decides whether this is the true end of the archive. */
  private void leaveSegment() throws IOException {
    if (segmentEnded && !isAtNextSegment()) {
      // A writer has created it since the last lookup.
      nextSegment = archive.findSegmentFrom(position.slotIndex());
    }
    if (segmentEnded && !isAtNextSegment()) {
      // The index lacks it if that writer is another process.
      archive.getDisk().listFiles();
      nextSegment = archive.findSegmentFrom(position.slotIndex());
    }
    if (isAtNextSegment()) {
      nextSegment = archive.findSegmentFrom(position.slotIndex() + 1);
      retiredEnd = findRetiredEnd();
      RecordReader next = openNextSegment();
      try (RecordReader _ = segment) {
        segment = next;
        syncedPosition = position;
        segmentEnded = false;
      }
    } else if (segmentEnded) {
      throw createMissingSegmentError();
    } else if (nextSegment.isPresent()
        || segment.hasLaterSyncProof()
        || retiredEnd.filter(it -> it.isAfter(position)).isPresent()) {
      throw segment.createInvalidRecordError();
    } else {
      finished = true;
    }
  }

  private boolean isAtNextSegment() {
    return nextSegment.equals(Optional.of(position));
  }

  private RecordReader openNextSegment() throws IOException {
    try {
      return archive.openSegment(position);
    } catch (NoSuchFileException _) {
      throw createMissingSegmentError();
    }
  }

  /** Retention deletes the oldest segment first, so it never leaves an earlier one. */
  private CorruptFileException createMissingSegmentError() throws IOException {
    boolean wasDeleted = archive.findSegmentFrom(0).stream().allMatch(it -> it.isAfter(position));
    return new CorruptFileException(
        archive.getSegmentName(position),
        wasDeleted
            ? "the segment was deleted as obsolete before this reader reached it"
            : "the segment is missing");
  }

  /** Returns the position after the last valid entry so far, skipped ones included. */
  public ArchivePosition getPosition() {
    return position;
  }

  /** Returns the last position so far that a marker or the start of a segment follows. */
  ArchivePosition getSyncedPosition() {
    return syncedPosition;
  }

  /** Call it after {@link #readNext} has returned an entry. */
  public Bookmark getBookmark() {
    return new Bookmark(segment.getOriginalName(), entryOffset, position);
  }

  /** Returns the bookmark of the last entry that {@link #readNext} has read and skipped. */
  public Optional<Bookmark> getLastSkippedBookmark() {
    return Optional.ofNullable(lastSkippedBookmark);
  }

  /**
   * Spares a new reader the entries up to {@code bookmark}, which it would skip anyway. Does
   * nothing if a copy with other offsets has replaced the segment.
   */
  public void skipTo(Bookmark bookmark) throws IOException {
    if (bookmark.segmentName().equals(segment.getOriginalName())
        && bookmark.position().isAfter(position)
        && isSkipped.test(bookmark.position())
        && segment.skipEntry(bookmark.offset(), bookmark.position())) {
      position = bookmark.position();
    }
  }

  /** Returns the size of the incomplete write at the end, once {@link #readNext} returned null. */
  long countTornBytes() throws IOException {
    return segment.countRemainingBytes();
  }

  @Override
  public void close() throws IOException {
    segment.close();
  }
}
