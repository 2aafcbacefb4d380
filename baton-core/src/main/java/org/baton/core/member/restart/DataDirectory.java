package org.baton.core.member.restart;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.ClosedChannelException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.baton.core.member.restart.Inventory.Extent;
import org.baton.core.platform.Disk;
import org.baton.core.platform.ProgressDisk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.state.GroupState;
import org.baton.core.state.MemberSample;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.EndMark;
import org.baton.core.storage.record.SnapshotHeader;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.ArchiveState;
import org.baton.core.storage.segment.FileCopy;
import org.baton.core.storage.segment.HistoryFile;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/** Verifies, reads and copies the archives that a restart needs. Every method blocks. */
final class DataDirectory {
  private static final Logger LOG = PlainTextLogger.getLogger(DataDirectory.class);

  @FunctionalInterface
  interface Read {
    void run() throws IOException;
  }

  private final Disk disk;
  private final ArchiveCatalog catalog;
  private boolean readFailed;

  DataDirectory(Disk disk) {
    this(disk, () -> {});
  }

  /** {@code onProgress} runs before each operation on {@code baseDisk}. */
  DataDirectory(Disk baseDisk, Runnable onProgress) {

    this.disk = new ProgressDisk(baseDisk, onProgress);
    this.catalog = new ArchiveCatalog(disk);
  }

  /** Omits the files that cannot be read. See {@link #hasReadFailed}. */
  Inventory inspectFiles() throws AccessDeniedException {
    List<Archive> archives = new ArrayList<>();
    List<Extent> extents = new ArrayList<>();

    tryRead(
        () -> {
          // Updates the index with the changes of an operator.
          disk.listFiles();
          archives.addAll(catalog.listArchives());
        });

    for (Archive archive : archives) {
      tryRead(() -> extents.add(inspectArchive(archive)));
    }
    List<EndMark> endMarks = new ArrayList<>();
    tryRead(() -> EndMark.read(disk).ifPresent(endMarks::add));
    return new Inventory(extents, endMarks);
  }

  /** Treats an I/O error as damage, because a failing disk must still answer for its member. */
  void tryRead(Read read) throws AccessDeniedException {
    try {
      read.run();
    } catch (IOException e) {
      recordReadFailure(e);
    }
  }

  /** Throws {@code cause} if it is a missing permission, which is a mistake in the setup. */
  void recordReadFailure(IOException cause) throws AccessDeniedException {
    if (cause instanceof AccessDeniedException denied) {
      throw denied;
    }
    LOG.error("data directory {} counts as damaged: {}", disk, cause.toString());
    readFailed = true;
  }

  boolean hasReadFailed() {
    return readFailed;
  }

  GroupState readState(Extent extent) throws IOException {
    try (InputStream input = openSnapshot(extent)) {
      return SnapshotHeader.readFrom(input).state();
    }
  }

  /** Returns the state at the end of {@code extent}, which must have a snapshot. */
  GroupState readLastState(Extent extent) throws IOException {
    AtomicReference<GroupState> state = new AtomicReference<>(readState(extent));
    readEntries(extent, extent.start(), (slot, _) -> slot.state().ifPresent(state::set));
    return requireNonNull(state.get());
  }

  /** A group without state writes nothing after the header. */
  boolean hasApplicationBytes(Extent extent) throws IOException {
    try (InputStream input = openSnapshot(extent)) {
      var _ = SnapshotHeader.readFrom(input);
      return input.read() >= 0;
    }
  }

  /** The stream starts with a {@link SnapshotHeader}. */
  InputStream openSnapshot(Extent extent) throws IOException {
    return getArchive(extent).openSnapshot(extent.start());
  }

  /** Passes each entry after {@code position}, and the index of the preceding message. */
  void readEntries(Extent extent, ArchivePosition position, ObjLongConsumer<ArchivedSlot> consumer)
      throws IOException {
    if (!extent.end().isAfter(position)) {
      return;
    }
    try (ArchiveReader reader = getArchive(extent).readAfterSlot(position.slotIndex())) {
      // A damaged archive cannot be read beyond its end.
      while (extent.end().isAfter(reader.getPosition())) {
        ArchiveReader.Entry entry = reader.readNext();
        if (entry == null) {
          throw new IOException(
              "archive %s now ends at %s, before %s"
                  .formatted(extent.archiveName(), reader.getPosition(), extent.end()));
        }
        consumer.accept(ArchivedSlot.decode(entry), entry.previous().lastIndex());
      }
    }
  }

  void exportFile(StoredFile file, OutputStream output) throws IOException {
    switch (file) {
      case StoredFile.Snapshot(Extent extent) ->
          readVerified(
              extent, () -> FileCopy.exportSnapshot(getArchive(extent), extent.start(), output));
      case StoredFile.Segment(Extent extent, ArchivePosition position) ->
          readVerified(
              extent,
              () -> FileCopy.exportSegment(getArchive(extent), position, extent.end(), output));
    }
  }

  /**
   * Throws {@link StaleInventoryException} if {@code read} fails and {@code extent} has changed.
   */
  void readVerified(Extent extent, Read read) throws IOException {
    try {
      read.run();
    } catch (IOException e) {
      throw isUnchanged(extent) ? e : new StaleInventoryException(e);
    }
  }

  private boolean isUnchanged(Extent extent) throws ClosedChannelException {
    try {
      return inspectArchive(getArchive(extent)).withMembers(extent.members()).equals(extent);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException _) {
      return false;
    }
  }

  /** Stores and closes what {@link #exportFile} wrote. Returns what the directory has gained. */
  Inventory importFile(
      StoredFile file, Generation generation, LocalMember writer, InputStream input)
      throws IOException {
    try (input) {
      return importArchive(file, catalog.createArchive(generation, writer), input);
    }
  }

  private Inventory importArchive(StoredFile file, Archive archive, InputStream input)
      throws IOException {
    Extent source;
    try {
      if (file instanceof StoredFile.Snapshot(Extent extent)) {
        source = extent;
        FileCopy.importSnapshot(input, archive);
      } else {
        source = ((StoredFile.Segment) file).extent();
        FileCopy.importSegment(input, archive);
      }
    } catch (IOException e) {
      try (Closeable _ = archive::delete) {
        throw e;
      }
    }
    return new Inventory(List.of(inspectArchive(archive).withMembers(source.members())), List.of());
  }

  /** An interrupted snapshot may have left no room for the records and the tail of a restart. */
  void deleteTemporaryFiles() {
    try {
      for (Archive archive : catalog.listArchives()) {
        archive.deleteTemporaryFiles();
      }
      if (disk.getIndex().getOtherNames().contains(FileCopy.TEMPORARY_HISTORY_NAME)) {
        disk.deleteFile(FileCopy.TEMPORARY_HISTORY_NAME);
      }
    } catch (IOException e) {
      LOG.warn("data directory {}: cannot delete an incomplete file: {}", disk, e.toString());
    }
  }

  void deleteArchives(List<Extent> extents) throws IOException {
    for (Extent extent : extents) {
      getArchive(extent).delete();
    }
  }

  /** Deletes the end mark first, because without its archive it would show a loss. */
  void deleteGeneration(long number, Inventory inventory) throws IOException {
    EndMark.deleteMarks(disk, number);
    deleteArchives(inventory.listExtents(number));
  }

  void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  void retireArchives(List<Extent> extents, long epochSeconds) throws IOException {
    for (Extent extent : extents) {
      getArchive(extent).retire(epochSeconds);
    }
  }

  boolean hasHistory() throws IOException {
    return disk.listFiles().stream().anyMatch(name -> HistoryFile.parseName(name).isPresent());
  }

  /** Deletes the older snapshot of {@code extent}, unless a newer one is corrupt. */
  void deleteSpareSnapshot(Extent extent, long epochSeconds) throws IOException {
    Archive archive = getArchive(extent);
    if (archive.listSnapshots().reversed().indexOf(extent.start()) == 0) {
      archive.retireSpareFiles(epochSeconds);
    }
  }

  private Extent inspectArchive(Archive archive) throws IOException {

    ArchiveState state = archive.inspect();
    Stream.concat(state.warnings().stream(), state.damage().stream())
        .forEach(fault -> LOG.warn("data directory {}: {}", disk, fault));
    Extent extent =
        new Extent(
            archive.getName(),
            ArchiveCatalog.getGeneration(archive),
            state.snapshot().isPresent(),
            state.start(),
            state.end(),
            state.damage().isPresent(),
            state.syncedEnd(),
            MemberSample.EMPTY);
    return extent.generation().hasFounder() ? extent : extent.withMembers(sampleMembers(extent));
  }

  /** Samples the last state of {@code extent}, or else its last slot with messages. */
  private MemberSample sampleMembers(Extent extent) throws IOException {
    AtomicReference<MemberSample> archiving =
        new AtomicReference<>(
            extent.hasSnapshot() ? readState(extent).sampleArchivingMembers() : MemberSample.EMPTY);
    AtomicReference<MemberSample> senders = new AtomicReference<>(MemberSample.EMPTY);
    readEntries(
        extent,
        extent.start(),
        (slot, _) -> {
          slot.state().map(GroupState::sampleArchivingMembers).ifPresent(archiving::set);
          if (!slot.runs().isEmpty()) {
            senders.set(slot.sampleSenders());
          }
        });
    return requireNonNull(
        MemberSample.EMPTY.equals(archiving.get()) ? senders.get() : archiving.get());
  }

  private Archive getArchive(Extent extent) {
    return new Archive(disk, extent.archiveName());
  }
}
