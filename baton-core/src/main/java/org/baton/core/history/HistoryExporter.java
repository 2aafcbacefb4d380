package org.baton.core.history;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.LongSupplier;
import org.baton.api.Compression;
import org.baton.core.archive.ArchiveCatalog;
import org.baton.core.archive.storage.Archive;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.archive.storage.ArchiveReader;
import org.baton.core.archive.storage.CorruptFileException;
import org.baton.core.archive.storage.FileCopy;
import org.baton.core.archive.storage.HistoryFile;
import org.baton.core.block.CompressionPolicy;
import org.baton.core.platform.Disk;
import org.baton.core.transfer.FileTransfer;

/** Answers requests from this member's data directory. Thread-safe, and every method blocks. */
final class HistoryExporter implements FileTransfer.Exporter<HistoryRequest> {
  private static final int MAX_BOOKMARK_COUNT = 256;

  private final ArchiveCatalog catalog;
  private final Compression compression;
  private final LongSupplier epochSeconds;

  /** Where the latest batches ended, which is where their readers continue. */
  private final Deque<ArchiveReader.Bookmark> bookmarks = new ConcurrentLinkedDeque<>();

  HistoryExporter(Disk disk, Compression compression, LongSupplier epochSeconds) {
    this.compression = compression;
    this.catalog = new ArchiveCatalog(disk);
    this.epochSeconds = epochSeconds;
  }

  @Override
  public void exportFile(HistoryRequest request, OutputStream output) throws IOException {
    DataOutputStream data = new DataOutputStream(output);
    switch (request) {
      case HistoryRequest.Entries entries -> exportEntries(entries, data);
      case HistoryRequest.ProxiedEntries _ ->
          throw new IOException("only a proxy answers " + request);
      case HistoryRequest.Segment segment -> exportSegment(segment, data);
    }
  }

  private void exportEntries(HistoryRequest.Entries request, DataOutputStream output)
      throws IOException {
    for (Archive archive : catalog.listWithHistory(request.generation()).reversed()) {
      if (archive.getStart().slotIndex() <= request.afterSlot()) {
        List<ArchiveReader.Entry> entries = readEntries(archive, request);
        if (!entries.isEmpty()) {
          EntryBatch.writeReply(entries, output);
          return;
        }
      }
    }
    output.writeBoolean(false);
  }

  private List<ArchiveReader.Entry> readEntries(Archive archive, HistoryRequest.Entries request)
      throws IOException {
    List<ArchiveReader.Entry> entries = new ArrayList<>();
    try (ArchiveReader reader = archive.readAfterSlot(request.afterSlot())) {
      for (ArchiveReader.Bookmark bookmark : bookmarks.reversed()) {
        reader.skipTo(bookmark);
      }
      long remainingBytes = Math.min(request.maxBytes(), HistoryReader.MAX_BATCH_BYTES);
      ArchiveReader.Bookmark end = null;
      while (remainingBytes > 0) {
        ArchiveReader.Entry entry = reader.readNext();
        if (entry == null || entry.position().slotIndex() > request.lastSlot()) {
          break;
        }
        entry = compressBlocks(entry);
        entries.add(entry);
        end = reader.getBookmark();
        remainingBytes -= EntryBatch.countBytes(entry);
      }
      if (end != null && bookmarks.add(end) && bookmarks.size() > MAX_BOOKMARK_COUNT) {
        bookmarks.poll();
      }
    } catch (CorruptFileException _) {
      // The entries so far are intact, and another archive may have the rest.
    }
    return entries;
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

  private void exportSegment(HistoryRequest.Segment request, DataOutputStream output)
      throws IOException {
    ArchivePosition end = request.end();
    Archive archive = catalog.findArchiveWithEntry(request.generation(), end).orElse(null);
    output.writeBoolean(archive != null);
    if (archive != null) {
      ArchivePosition start =
          archive.listSegments().stream().filter(end::isAfter).toList().getLast();
      output.writeLong(
          archive
              .findHistoryFile(start)
              .map(HistoryFile::retiredSeconds)
              .orElseGet(epochSeconds::getAsLong));
      FileCopy.exportSegment(archive, start, end, output);
    }
  }
}
