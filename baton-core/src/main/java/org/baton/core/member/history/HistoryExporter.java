package org.baton.core.member.history;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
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
import org.baton.core.state.GroupState;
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
    if (previous != null && tryExport(previous, false, request, output, failures)) {
      return true;
    }
    Iterable<Archive> archives = new ArchiveCatalog(disk).iterateNewestFirst(request.generation());
    for (Archive archive : archives) {
      if (tryExport(archive, false, request, output, failures)) {
        return true;
      }
    }
    if (request.start().minIndex() == 0) {
      for (Archive archive : selectEarliest(archives)) {
        if (tryExport(archive, true, request, output, failures)) {
          return true;
        }
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return false;
  }

  /** Returns those of {@code archives} that start with the lowest message index. */
  private static List<Archive> selectEarliest(Iterable<Archive> archives) throws IOException {
    TreeMap<Long, List<Archive>> archivesByIndex = new TreeMap<>();
    for (Archive archive : archives) {
      archive
          .findSegmentFrom(0)
          .ifPresent(
              start ->
                  archivesByIndex
                      .computeIfAbsent(start.lastIndex(), _ -> new ArrayList<>())
                      .add(archive));
    }
    return archivesByIndex.isEmpty() ? List.of() : archivesByIndex.firstEntry().getValue();
  }

  /** Spares a reader that continues its last batch the search through all later archives. */
  private Optional<Archive> findPreviousArchive(HistoryRequest.Entries request) {
    return bookmarks.reversed().stream()
        .filter(it -> it.position().slotIndex() == request.start().afterSlot())
        .map(it -> new Archive(disk, it.getArchiveName()).includeHistory())
        .filter(it -> ArchiveCatalog.getGeneration(it).equals(request.generation()))
        .findFirst();
  }

  /**
   * Adds a failed read to {@code failures}, because another archive may have the same entries.
   *
   * @param followsEmptySlots the archive must start after the request, and {@link
   *     #hasFirstCallback}
   */
  private boolean tryExport(
      Archive archive,
      boolean followsEmptySlots,
      HistoryRequest.Entries request,
      DataOutputStream output,
      List<IOException> failures)
      throws IOException {
    List<ArchiveReader.Entry> entries = List.of();
    try {
      boolean hasStart = archive.findSegmentFrom(0).filter(request.start()::skips).isPresent();
      if (followsEmptySlots ? !hasStart && hasFirstCallback(archive) : hasStart) {
        entries = readEntries(archive, request, followsEmptySlots);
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
   * The slots before a generation's first view need no sync, so no source may have them. They make
   * no callback, so an archive that starts among them continues a reader at any of them.
   */
  private static boolean hasFirstCallback(Archive archive) throws IOException {
    try (ArchiveReader reader = archive.readAfterSlot(archive.getStart().slotIndex())) {
      for (var entry = reader.readNext(); entry != null; entry = reader.readNext()) {
        ArchivedSlot slot = ArchivedSlot.decode(entry);
        if (slot.state().filter(GroupState::isProvisional).isPresent()) {
          return true;
        }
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

  private List<ArchiveReader.Entry> readEntries(
      Archive archive, HistoryRequest.Entries request, boolean followsEmptySlots)
      throws IOException {
    List<ArchiveReader.Entry> entries = new ArrayList<>();
    HistoryStart start = request.start();
    long firstSlot = followsEmptySlots ? archive.getStart().slotIndex() : 0;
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
