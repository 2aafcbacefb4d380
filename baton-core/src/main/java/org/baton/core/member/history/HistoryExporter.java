package org.baton.core.member.history;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.baton.api.Compression;
import org.baton.api.Snapshot;
import org.baton.core.block.CompressionPolicy;
import org.baton.core.member.transfer.MonitoredExport;
import org.baton.core.platform.Disk;
import org.baton.core.platform.ProgressDisk;
import org.baton.core.slot.SlotEvent;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.CorruptFileException;
import org.baton.core.storage.segment.FileCopy;
import org.baton.core.storage.segment.HistoryFile;

/** Answers requests from this member's data directory. Thread-safe. */
final class HistoryExporter implements HistoryStore {
  private static final int MAX_BOOKMARK_COUNT = 256;

  private final Disk disk;
  private final Compression compression;
  private final LongSupplier epochSeconds;
  private final ToLongFunction<HistoryFile> ageSeconds;

  /** Where the latest batches started and ended, which is where their readers retry or continue. */
  private final Deque<ArchiveReader.Bookmark> bookmarks = new ConcurrentLinkedDeque<>();

  HistoryExporter(
      Disk disk,
      Compression compression,
      LongSupplier epochSeconds,
      ToLongFunction<HistoryFile> ageSeconds) {
    this.compression = compression;
    this.disk = disk;
    this.epochSeconds = epochSeconds;
    this.ageSeconds = ageSeconds;
  }

  /**
   * A download of a segment waits for as long as the disk makes progress. One of entries does not,
   * because its member must try another source before it is evicted. Its retry uses a bookmark.
   */
  Snapshot prepareSegment(HistoryRequest.Segment segment) {
    var hasProgress = new AtomicBoolean();
    var catalog = new ArchiveCatalog(new ProgressDisk(disk, () -> hasProgress.set(true)));
    return new MonitoredExport(
        output -> exportSegment(catalog, segment, new DataOutputStream(output)),
        () -> hasProgress.getAndSet(false));
  }

  @Override
  public boolean exportEntries(HistoryRequest.Entries request, DataOutputStream output)
      throws IOException {
    List<IOException> failures = new ArrayList<>();
    Archive previous = findPreviousArchive(request).orElse(null);
    if (previous != null && tryExport(previous, request, output, failures)) {
      return true;
    }
    for (Archive archive : new ArchiveCatalog(disk).iterateNewestFirst(request.generation())) {
      if (tryExport(archive, request, output, failures)) {
        return true;
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return false;
  }

  /** Spares a reader that continues its last batch the search through all later archives. */
  private Optional<Archive> findPreviousArchive(HistoryRequest.Entries request) {
    return bookmarks.reversed().stream()
        .filter(it -> it.position().slotIndex() == request.start().afterSlot())
        .map(it -> new Archive(disk, it.getArchiveName()).includeHistory())
        .filter(it -> ArchiveCatalog.getGeneration(it).equals(request.generation()))
        .findFirst();
  }

  /** Adds a failed read to {@code failures}, because another archive may have the same entries. */
  private boolean tryExport(
      Archive archive,
      HistoryRequest.Entries request,
      DataOutputStream output,
      List<IOException> failures)
      throws IOException {
    List<ArchiveReader.Entry> entries = List.of();
    try {
      ArchivePosition start = archive.findSegmentFrom(0).orElse(null);
      if (start != null
          && (request.start().skips(start)
              || (request.start().isOrigin() && hasFirstCallback(archive)))) {
        entries = readEntries(archive, request);
      }
    } catch (IOException e) {
      failures.add(e);
    }
    if (!entries.isEmpty()) {
      EntryBatch.writeReply(entries, request.start(), output);
    }
    return !entries.isEmpty();
  }

  /**
   * No archive has a generation's first slots. They make no callback, so one that has the
   * announcement of the restart can stand for the whole generation.
   */
  private static boolean hasFirstCallback(Archive archive) throws IOException {
    try (ArchiveReader reader = archive.readAfterSlot(archive.getStart().slotIndex())) {
      for (var entry = reader.readNext(); entry != null; entry = reader.readNext()) {
        ArchivedSlot slot = ArchivedSlot.decode(entry);
        if (!slot.eventsBefore().isEmpty()
            || !slot.runs().isEmpty()
            || !slot.eventsAfter().isEmpty()) {
          return slot.eventsBefore().stream().anyMatch(SlotEvent.RestartEvent.class::isInstance);
        }
      }
    } catch (CorruptFileException _) {
      // Another archive may have an intact copy.
    }
    return false;
  }

  private List<ArchiveReader.Entry> readEntries(Archive archive, HistoryRequest.Entries request)
      throws IOException {
    List<ArchiveReader.Entry> entries = new ArrayList<>();
    HistoryStart start = request.start();
    long firstSlot = start.isOrigin() ? archive.getStart().slotIndex() : 0;
    try (ArchiveReader reader =
        start.minIndex() > 0
            ? archive.readFromIndex(start.minIndex())
            : archive.readAfterSlot(Math.max(start.afterSlot(), firstSlot))) {
      for (ArchiveReader.Bookmark bookmark : bookmarks.reversed()) {
        reader.skipTo(bookmark);
      }
      long remainingBytes = request.getLimitBytes();
      ArchiveReader.Bookmark end = null;
      while (remainingBytes > 0) {
        ArchiveReader.Entry entry = reader.readNext();
        if (entries.isEmpty()) {
          // A request beyond this archive's end is repeated too.
          reader.getLastSkippedBookmark().ifPresent(this::addBookmark);
        }
        if (entry == null || entry.position().slotIndex() > request.lastSlot()) {
          break;
        }
        entry = compressBlocks(entry);
        entries.add(entry);
        end = reader.getBookmark();
        remainingBytes -= EntryBatch.countBytes(entry);
      }
      if (end != null) {
        addBookmark(end);
      }
    } catch (CorruptFileException _) {
      // The entries so far are intact, and another archive may have the rest.
    }
    return entries;
  }

  private void addBookmark(ArchiveReader.Bookmark bookmark) {
    bookmarks.add(bookmark);
    if (bookmarks.size() > MAX_BOOKMARK_COUNT) {
      bookmarks.poll();
    }
  }

  /**
   * A writer skips blocks after an incompressible one. A reader must outpace the live traffic on
   * the rest of its link, so every block is tried here.
   */
  private ArchiveReader.Entry compressBlocks(ArchiveReader.Entry entry) {
    List<ByteBuffer> blocks =
        entry.blocks().stream().map(it -> CompressionPolicy.compressCopy(it, compression)).toList();
    return new ArchiveReader.Entry(
        entry.previous(), entry.position(), entry.formatVersion(), blocks, entry.payload());
  }

  private void exportSegment(
      ArchiveCatalog catalog, HistoryRequest.Segment request, DataOutputStream output)
      throws IOException {
    ArchivePosition end = request.end();
    Archive archive = catalog.findArchiveWithEntry(request.generation(), end).orElse(null);
    output.writeBoolean(archive != null);
    if (archive != null) {
      ArchivePosition start =
          archive
              .findLastSegment(end::isAfter)
              .orElseThrow(() -> new IOException("the segment with " + end + " was deleted"));
      Optional<HistoryFile> file = archive.findHistoryFile(start);
      output.writeLong(file.map(HistoryFile::retiredSeconds).orElseGet(epochSeconds::getAsLong));
      output.writeLong(file.map(ageSeconds::applyAsLong).orElse(0L));
      FileCopy.exportSegment(archive, start, end, output);
    }
  }
}
