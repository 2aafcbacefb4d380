package org.baton.core.storage.segment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;

/**
 * Appends slots to an archive's segments, on one thread at a time. After an {@link IOException},
 * every later append and sync fails too.
 */
public final class ArchiveWriter implements Closeable {
  private final Archive archive;
  private final long segmentBytes;
  private final WriteGuard guard;
  private final SpareSegment spare;
  private RecordWriter segment;
  private SegmentBlocks segmentBlocks = new SegmentBlocks();
  private ArchivePosition segmentStart;
  private ArchivePosition end;
  private ArchivePosition syncedEnd;
  private ArchivePosition durableEnd = ArchivePosition.ORIGIN;

  ArchiveWriter(Archive archive, ArchivePosition start, long segmentBytes) throws IOException {
    this.archive = archive;
    this.segmentBytes = segmentBytes;
    guard = new WriteGuard("archive " + archive.getName());
    segment = archive.createSegment(start);
    // No later segment needs this name.
    String spareName = archive.getSegmentName(start) + RecordWriter.TEMPORARY_SUFFIX;
    spare = new SpareSegment(archive.getDisk(), spareName, segmentBytes);
    segmentStart = start;
    end = start;
    syncedEnd = start;
  }

  /** The writer uses it for a segment once the caller has filled it. */
  public SpareSegment getSpare() {
    return spare;
  }

  /**
   * Appends {@code payload} and {@code blocks} as one entry, which a power loss keeps whole or not
   * at all. Consumes no buffer, and does not use any after the call.
   */
  public void append(ArchivePosition position, List<EntryBlock> blocks, ByteBuffer payload)
      throws IOException {
    if (!position.isAfter(end) || position.lastIndex() < end.lastIndex()) {
      throw new IllegalArgumentException(position + " does not follow " + end);
    }
    endFullSegment();
    guard.runWrite(
        () -> {
          if (!end.isAfter(syncedEnd)) {
            segment = segment.detachFromLinks();
          }
          ByteBuffer table = segmentBlocks.queueBlocks(segment, position, blocks);
          segment.appendRecord(RecordKind.DATA, position, table, payload);
          end = position;
        });
  }

  /** Makes all entries durable, and returns the position of the last. */
  public ArchivePosition sync() throws IOException {
    guard.runWrite(this::syncSegment);
    return syncedEnd;
  }

  /**
   * Notes that the group has made the slots up to {@code position} durable, unless that is known.
   * Does not sync: a lost mark only leaves an earlier one.
   */
  public void markDurable(ArchivePosition position) throws IOException {
    if (position.isAfter(durableEnd)) {
      durableEnd = position;
      guard.runWrite(() -> segment.appendRecord(RecordKind.DURABLE, position));
    }
  }

  /** Starts the next segment if this one is full. Only then can a snapshot make it obsolete. */
  public void endFullSegment() throws IOException {
    if (segment.getSize() >= segmentBytes) {
      endSegment();
    }
  }

  /** Starts the next segment, unless this one has no entry. */
  public void endSegment() throws IOException {
    if (end.isAfter(segmentStart)) {
      guard.runWrite(this::startNextSegment);
    }
  }

  private void syncSegment() throws IOException {
    if (end.isAfter(syncedEnd)) {
      segment.sync();
      // Not synced itself, which would double the cost. The next sync or the kernel writes it.
      segment.appendRecord(RecordKind.SYNCED, end);
      syncedEnd = end;
    }
  }

  private void startNextSegment() throws IOException {
    syncSegment();
    RecordWriter next = spare.tryCreateSegment(archive.getSegmentName(end), end);
    next = next == null ? archive.createSegment(end) : next;
    try (RecordWriter previous = segment) {
      segment = next;
      segmentBlocks = new SegmentBlocks();
      segmentStart = end;
      previous.endSegment(end);
    }
    spare.enable();
  }

  /** Does not sync. */
  @Override
  public void close() throws IOException {
    if (guard.markClosed()) {
      try (RecordWriter _ = segment) {
        spare.discard();
      }
    }
  }
}
