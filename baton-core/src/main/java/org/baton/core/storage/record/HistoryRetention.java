package org.baton.core.storage.record;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.baton.api.MemberConfig;
import org.baton.core.platform.Disk;
import org.baton.core.platform.FileIndex;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.HistoryFile;
import org.baton.core.storage.segment.RecordFiles;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Deletes the oldest history of a data directory. No decision uses the wall clock. Thread-safe. */
public final class HistoryRetention {
  private static final Logger LOG = PlainTextLogger.getLogger(HistoryRetention.class);

  /** By default, history has a quarter of the space that is free, or holds history or jars. */
  private static final int SHARE_DIVISOR = 4;

  /** Lagging members read the newest history, which may therefore have half of that space. */
  private static final int RECENT_SHARE_DIVISOR = 2;

  private static final long RECENT_SECONDS = 60;

  /** Inodes for the segments, snapshots and records that are created between two audits. */
  private static final int RESERVED_FILE_COUNT = 8;

  private record Entry(String fileName, long generation, HistoryFile file, long byteCount) {}

  private static final Comparator<Entry> OLDEST_FIRST =
      Comparator.comparingLong((Entry it) -> it.file().start().slotIndex())
          .thenComparing(Entry::fileName);

  private final Disk disk;
  private final MemberConfig config;
  private final HistoryAges ages;
  private final Map<String, Entry> entriesByName = new HashMap<>();
  private final NavigableMap<Long, NavigableSet<Entry>> entriesByGeneration = new TreeMap<>();
  private long historyBytes;

  /** The entries reflect this index after {@link #appliedChangeCount} of its changes. */
  private @Nullable FileIndex lastIndex;

  private int appliedChangeCount;

  public HistoryRetention(Disk disk, MemberConfig config, LongSupplier monotonicNanos) {
    this.disk = disk;
    this.config = config;
    ages =
        new HistoryAges(
            disk, config.historyAge(), () -> NANOSECONDS.toSeconds(monotonicNanos.getAsLong()));
  }

  /** Returns 0 until {@link #trimHistory} has found {@code file}. */
  public synchronized long getAgeSeconds(HistoryFile file) {
    return ages.getAgeSeconds(file.getName());
  }

  /** Gives the copy {@code file} the age of its original. */
  public synchronized void recordCopy(HistoryFile file, long ageSeconds) {
    ages.raiseAge(file.getName(), ageSeconds);
  }

  /**
   * Applies the configured limits, and frees enough space for the other files to double, for two
   * snapshot intervals, and for {@code extraBytes}. Blocks.
   *
   * @return the size of the remaining history
   */
  public synchronized long trimHistory(long extraBytes) throws IOException {
    FileIndex files = disk.getIndex();
    updateEntries(files);
    if (entriesByName.isEmpty()) {
      return 0;
    }
    // These are doubles because a setting or the free space may be Long.MAX_VALUE.
    double reserveBytes = extraBytes + computeReserveBytes(files);
    double spaceBytes = (double) disk.getUsableBytes() + historyBytes;
    // The jar of a swap that may yet be aborted must not lower the limit.
    long jarBytes = 0;
    for (String fileName : files.getOtherNames()) {
      jarBytes += ArchiveCatalog.isJarFile(fileName) ? readSize(fileName) : 0;
    }
    long missingFileCount = RESERVED_FILE_COUNT - disk.getUsableFileCount();
    long newestGeneration = findNewestGeneration();
    while (!entriesByName.isEmpty()) {
      Entry oldest = selectNextDeletion(newestGeneration);
      long ageSeconds = ages.getAgeSeconds(oldest.fileName());
      double limitBytes =
          Math.min(getLimitBytes(ageSeconds, spaceBytes + jarBytes), spaceBytes - reserveBytes);
      String cause;
      if (ageSeconds >= config.historyAge().toSeconds()) {
        cause = "its age of " + ageSeconds + " s has reached historyAge";
      } else if (historyBytes > limitBytes) {
        cause =
            "the history has "
                + historyBytes
                + " bytes, and its limit is "
                + (long) Math.max(limitBytes, 0);
      } else if (missingFileCount > 0) {
        cause = "the file system has fewer than " + RESERVED_FILE_COUNT + " free inodes";
      } else {
        break;
      }
      RecordFiles.delete(disk, oldest.fileName());
      LOG.info("data directory {}: deleted {}, because {}", disk, oldest.fileName(), cause);
      removeEntry(oldest.fileName());
      recordDeletion(oldest.file());
      missingFileCount = Math.max(missingFileCount - 1, 0);
    }
    ages.saveIfDue(entriesByName.keySet());
    return historyBytes;
  }

  /** Updates the {@link TrimMark}. A failure only leaves an earlier one. */
  private void recordDeletion(HistoryFile file) {
    Archive archive = new Archive(disk, file.archiveName()).includeHistory();
    ArchivePosition start = file.start();
    try {
      ArchivePosition end = archive.findSegmentFrom(start.slotIndex() + 1).orElse(null);
      if (end == null) {
        end = archive.findRetiredEnd(start).orElse(start);
        archive.deleteRetiredEnd();
      }
      if (end.lastIndex() > start.lastIndex()) {
        new TrimMark(ArchiveCatalog.getGeneration(archive), start.lastIndex() + 1, end.lastIndex())
            .addTo(disk);
      }
    } catch (IOException e) {
      LOG.warn(
          "data directory {}: cannot record the deletion of {}: {}",
          disk,
          file.getName(),
          e.toString());
    }
  }

  /** History of a later generation than {@code newestGeneration} is not this group's. */
  private Entry selectNextDeletion(long newestGeneration) {
    return entriesByGeneration.lastKey() > newestGeneration
        ? requireNonNull(entriesByGeneration.higherEntry(newestGeneration)).getValue().first()
        : entriesByGeneration.firstEntry().getValue().first();
  }

  private long findNewestGeneration() throws IOException {
    return new ArchiveCatalog(disk)
        .listArchives().stream()
            .mapToLong(it -> ArchiveCatalog.getGeneration(it).number())
            .max()
            .orElse(0);
  }

  /** Tells whether a copied segment would leave the reserve free. Blocks. */
  public synchronized boolean hasSpaceForSegment() throws IOException {
    return disk.getUsableBytes() > computeReserveBytes(disk.getIndex());
  }

  /**
   * Tells whether the reserve could double beside {@code jarBytes}, as traffic continues. Blocks.
   */
  public synchronized boolean hasSpaceForPendingJar(long jarBytes) throws IOException {
    return disk.getUsableBytes() - jarBytes > 2 * computeReserveBytes(disk.getIndex());
  }

  private double computeReserveBytes(FileIndex files) throws IOException {
    double reserveBytes = 2.0 * config.snapshotIntervalBytes();
    for (String fileName : files.getOtherNames()) {
      if (ArchiveCatalog.isArchiveFile(fileName)) {
        reserveBytes += readSize(fileName);
      }
    }
    return reserveBytes;
  }

  /** Returns how large the history may be if its oldest file has {@code ageSeconds}. */
  private double getLimitBytes(long ageSeconds, double spaceBytes) {
    return config.historyBytes() == MemberConfig.AUTOMATIC_HISTORY_BYTES
        ? spaceBytes / (ageSeconds <= RECENT_SECONDS ? RECENT_SHARE_DIVISOR : SHARE_DIVISOR)
        : (double) config.historyBytes();
  }

  /** Reads all names only if {@code files} is a new index. */
  private void updateEntries(FileIndex files) throws IOException {
    Set<String> historyNames = files.getHistoryNames();
    boolean isNew = !files.equals(lastIndex);
    int skippedCount = isNew ? 0 : appliedChangeCount;
    List<String> changes = files.listHistoryChanges(skippedCount);
    Set<String> names = new TreeSet<>(changes);
    if (isNew) {
      names.addAll(entriesByName.keySet());
      names.addAll(historyNames);
    }
    for (String name : names) {
      if (!historyNames.contains(name)) {
        removeEntry(name);
      } else if (!entriesByName.containsKey(name)) {
        addEntry(name);
      }
    }
    lastIndex = files;
    appliedChangeCount = skippedCount + changes.size();
  }

  private void addEntry(String name) throws IOException {
    HistoryFile file = HistoryFile.parseName(name).orElse(null);
    if (file != null && ArchiveCatalog.isArchiveFile(name)) {
      long generation = ArchiveCatalog.getGeneration(file.archiveName()).number();
      var entry = new Entry(name, generation, file, readSize(name));
      entriesByName.put(name, entry);
      entriesByGeneration.computeIfAbsent(generation, _ -> new TreeSet<>(OLDEST_FIRST)).add(entry);
      historyBytes += entry.byteCount();
      ages.addFile(name);
    }
  }

  private void removeEntry(String name) {
    Entry entry = entriesByName.remove(name);
    if (entry != null) {
      entriesByGeneration.computeIfPresent(
          entry.generation(),
          (_, entries) -> entries.remove(entry) && entries.isEmpty() ? null : entries);
      historyBytes -= entry.byteCount();
      ages.removeFile(name);
    }
  }

  /** Returns 0 for a file that was deleted or renamed meanwhile. */
  private long readSize(String fileName) throws IOException {

    try (Disk.File file = disk.openFile(fileName)) {
      return file.getSize();
    } catch (NoSuchFileException _) {
      return 0;
    }
  }
}
