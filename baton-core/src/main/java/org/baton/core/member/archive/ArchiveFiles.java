package org.baton.core.member.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.baton.api.Artifact;
import org.baton.api.Snapshot;
import org.baton.core.block.CompressionPolicy;
import org.baton.core.platform.Disk;
import org.baton.core.platform.Platform;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.state.Generation;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.record.EndMark;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.record.SnapshotHeader;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.core.storage.segment.AtomicOutputStream;
import org.baton.core.storage.segment.CorruptFileException;
import org.baton.core.system.LocalMember;
import org.jspecify.annotations.Nullable;

/**
 * The blocking side of one archive that is being written. One thread at a time commits batches,
 * while another may write a snapshot, and a third may audit the files.
 */
final class ArchiveFiles {

  private static final long MAX_SEGMENT_BYTES = 64 << 20;

  /**
   * A smaller segment ends so soon that the syncs of its creation outweigh those of its entries.
   */
  private static final long MIN_SPARE_BYTES = 64 << 10;

  /** With less free space than this many segments, the archive keeps no spare one. */
  private static final int MIN_FREE_SEGMENT_COUNT = 16;

  /**
   * What one sync makes durable.
   *
   * @param jars the jars to add, which are durable before the entries that name them
   * @param entries taken as a whole, by the commit or by the end of the session
   * @param retainedHashes if present, all other jars are deleted afterwards
   * @param marksEnd an {@link EndMark} follows the sync
   * @param durablePosition how far the group had made the earlier batches durable
   */
  record Batch(
      List<JarWrite> jars,
      AtomicReference<List<PendingEntry>> entries,
      Optional<Set<String>> retainedHashes,
      boolean marksEnd,
      ArchivePosition durablePosition) {
    /** The caller closes the result. */
    List<PendingEntry> takeEntries() {
      return entries.getAndSet(List.of());
    }
  }

  /**
   * The entries up to {@code end} are synced, and the last batch of them had {@code entryBytes}.
   */
  record Commit(ArchivePosition end, long entryBytes) {}

  record PendingSnapshot(ArchivePosition position, SnapshotHeader header, Snapshot snapshot) {}

  private final Platform platform;
  private final AuditedDisk disk;
  private final ArchiveCatalog catalog;
  private final HistoryRetention retention;
  private final Archive archive;
  private final ArchiveWriter writer;
  private final long segmentBytes;
  private final CompressionPolicy compression;
  private final Generation generation;
  private final EndMark.Writer endMarks;
  private volatile @Nullable CountingOutputStream snapshotOutput;
  private volatile long usableBytes;
  private volatile boolean supersedesOthers;
  private volatile boolean onlyArchive;

  /** Creates an empty archive that starts at {@code start}. */
  ArchiveFiles(
      Disk directory,
      Durability durability,
      ArchivePosition start,
      LocalMember local,
      HistoryRetention retention)
      throws IOException {
    generation = durability.identifyGeneration();
    endMarks = new EndMark.Writer(directory);
    disk = new AuditedDisk(directory);
    catalog = new ArchiveCatalog(disk);
    archive = catalog.createArchive(generation, local);
    this.retention = retention;
    platform = local.platform();
    catalog.retireGenerations(durability::isSupersededAttempt, platform.getEpochSeconds());
    retention.trimHistory(0);
    usableBytes = disk.getUsableBytes();
    segmentBytes = Math.min(local.config().snapshotIntervalBytes(), MAX_SEGMENT_BYTES);
    writer = archive.createWriter(start, segmentBytes);
    compression =
        new CompressionPolicy(
            local.config().compression(), local.platform().getNetwork().getAllocator());
  }

  Commit commit(Batch batch) throws IOException {
    for (JarWrite jar : batch.jars()) {
      jar.writeTo(this::writeJar);
    }
    long earlierBytes = disk.getSegmentBytes();
    List<PendingEntry> entries = batch.takeEntries();
    try {
      writer.markDurable(batch.durablePosition());
      for (PendingEntry entry : entries) {
        entry.writeTo(writer, compression);
      }
    } finally {
      entries.forEach(PendingEntry::close);
    }
    ArchivePosition end = writer.sync();
    if (batch.marksEnd()) {
      endMarks.writeMark(new EndMark(generation, end.lastIndex(), end.slotIndex()));
    }
    writer.endFullSegment();
    if (batch.retainedHashes().isPresent()) {
      catalog.deleteJarsExcept(batch.retainedHashes().get());
    }
    measureSpace();
    return new Commit(end, disk.getSegmentBytes() - earlierBytes);
  }

  /** See {@link ArchiveWriter#markDurable}. */
  ArchivePosition markDurable(ArchivePosition position) throws IOException {
    writer.markDurable(position);
    return position;
  }

  /** Ends the segment before its size limit, and frees it if the newest snapshot covers it. */
  ArchiveFiles releaseSegment(long requiredBytes) throws IOException {
    writer.endSegment();
    retireObsoleteFiles();
    freeSpace(requiredBytes);
    measureSpace();
    return this;
  }

  /** Returns the size of the snapshot, and retires the files that it makes obsolete. */
  long writeSnapshot(PendingSnapshot pending, Runnable onProgress) throws IOException {
    CountingOutputStream counted = null;
    try (AtomicOutputStream output = archive.createSnapshot(pending.position())) {
      counted = new CountingOutputStream(output, onProgress);
      snapshotOutput = counted;
      pending.header().writeTo(counted);
      pending.snapshot().writeTo(counted);
      output.commit();
    } catch (IOException e) {
      // If the disk was full, the next attempt gets twice the space.
      freeSpace(counted == null ? 0 : 2 * counted.byteCount);
      throw e;
    } finally {
      snapshotOutput = null;
    }
    retireObsoleteFiles();
    freeSpace(0);
    measureSpace();
    return counted.byteCount;
  }

  /**
   * Throws if a file is missing or truncated, and blocks if the disk hangs, also in an idle group.
   *
   * @param requiredBytes the free space that the next entry waits for, or 0
   */
  ArchiveFiles audit(long requiredBytes) throws IOException {
    disk.syncDirectory();
    disk.verifyFiles();
    if (!hasSpaceForSpare()) {
      writer.getSpare().discard();
    }
    if (supersedesOthers && !onlyArchive) {
      retireObsoleteFiles();
    }
    freeSpace(requiredBytes);
    measureSpace();
    return this;
  }

  /** Does not block. */
  boolean needsSpareSegment() {
    return writer.getSpare().needsZeros() && segmentBytes >= MIN_SPARE_BYTES && hasSpaceForSpare();
  }

  /** Takes one step. A failure only costs the spare, because the segments have their own syncs. */
  ArchiveFiles extendSpareSegment() throws IOException {
    try {
      writer.getSpare().addZeros();
    } catch (IOException _) {
      writer.getSpare().discard();
    }
    measureSpace();
    return this;
  }

  private boolean hasSpaceForSpare() {
    return usableBytes >= MIN_FREE_SEGMENT_COUNT * segmentBytes;
  }

  /** Does not block. */
  void supersedeOtherArchives() {
    supersedesOthers = true;
  }

  /** Tells whether a restart from this archive may need the file. Does not block. */
  boolean needsFile(String name) {
    return disk.isTracking(name);
  }

  boolean isOnlyArchive() {
    return onlyArchive;
  }

  /** Returns the free space after the last task, plus what an incomplete snapshot occupies. */
  long getUsableBytes() {
    return usableBytes;
  }

  private void measureSpace() throws IOException {
    CountingOutputStream incomplete = snapshotOutput;
    long snapshotBytes = incomplete == null ? 0 : incomplete.byteCount;
    usableBytes = Math.min(disk.getUsableBytes(), Long.MAX_VALUE - snapshotBytes) + snapshotBytes;
  }

  private synchronized void retireObsoleteFiles() throws IOException {
    if (supersedesOthers && !onlyArchive && !archive.listSnapshots().isEmpty()) {
      onlyArchive = catalog.retireArchivesBefore(archive, platform.getEpochSeconds());
    }
    archive.retireObsoleteFiles(platform.getEpochSeconds());
  }

  /** Gives up the oldest history first, and then the spare snapshots of all archives. */
  private void freeSpace(long requiredBytes) throws IOException {
    if (retention.trimHistory(requiredBytes) == 0 && disk.getUsableBytes() < requiredBytes) {
      retireSpareFiles();
      retention.trimHistory(requiredBytes);
    }
  }

  private synchronized void retireSpareFiles() throws IOException {
    for (Archive candidate : catalog.listArchives()) {
      List<ArchivePosition> snapshots = candidate.listSnapshots();
      if (snapshots.size() > 1
          && (candidate.getName().equals(archive.getName())
              || candidate.inspect().snapshot().equals(Optional.of(snapshots.getLast())))) {
        candidate.retireSpareFiles(platform.getEpochSeconds());
      }
    }
  }

  ArchiveFiles close() throws IOException {
    try (endMarks) {
      writer.close();
    }
    return this;
  }

  private boolean writeJar(
      Artifact jar, boolean isAccepted, long spareBytes, Set<String> usedHashes)
      throws IOException {
    if (reuseJar(jar.getHash())) {
      return true;
    }
    long requiredBytes = jar.getByteCount() + spareBytes;
    if (disk.getUsableBytes() < requiredBytes) {
      catalog.deleteJarsExcept(usedHashes);
    }
    if (isAccepted) {
      freeSpace(requiredBytes);
    }
    long historyBytes = retention.trimHistory(0);
    long freeBytes = disk.getUsableBytes();
    if (freeBytes < requiredBytes - historyBytes) {
      throw new IOException(
          "the jar needs %d free bytes in the data directory, which has %d"
              .formatted(requiredBytes, freeBytes));
    }
    if (!isAccepted && historyBytes > 0 && !retention.hasSpaceForPendingJar(requiredBytes)) {
      return false;
    }
    catalog.writeJar(jar);
    return true;
  }

  /** Returns true if an intact jar with {@code hash} is durable. Deletes a corrupt one. */
  private boolean reuseJar(String hash) throws IOException {
    String fileName = ArchiveCatalog.getJarFileName(hash);
    try {
      if (!catalog.readJar(hash).getHash().equals(hash)) {
        return false;
      }
    } catch (CorruptFileException _) {
      disk.deleteFile(fileName);
      return false;
    } catch (IOException _) {
      // The caller replaces a missing or unreadable file.
      return false;
    }
    disk.trackFile(fileName);
    // The previous writer may have crashed between its rename and its directory sync.
    disk.syncDirectory();
    return true;
  }

  /** Also ignores {@code close}, which would discard the snapshot before its commit. */
  private static final class CountingOutputStream extends OutputStream {
    private static final int PROGRESS_BYTES = 4096;

    private final OutputStream output;
    private final Runnable onProgress;
    private volatile long byteCount;

    CountingOutputStream(OutputStream output, Runnable onProgress) {
      this.onProgress = onProgress;
      this.output = output;
    }

    @Override
    public void write(int value) throws IOException {
      output.write(value);
      count(1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        output.write(bytes, offset, length);
      } finally {
        count(length);
      }
    }

    private void count(int length) {
      long endOffset = byteCount + length;
      if (byteCount % PROGRESS_BYTES + length >= PROGRESS_BYTES) {
        onProgress.run();
      }
      byteCount = endOffset;
    }
  }
}
