package org.baton.core.storage.record;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.baton.api.MemberConfig;
import org.baton.core.platform.Disk;
import org.baton.core.storage.segment.HistoryFile;
import org.baton.core.storage.segment.RecordFiles;
import org.baton.core.text.PlainTextLogger;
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
      Comparator.comparingLong(Entry::generation)
          .thenComparingLong(it -> it.file().start().slotIndex())
          .thenComparing(Entry::fileName);

  private final Disk disk;
  private final MemberConfig config;
  private final HistoryAges ages;
  private final Map<String, Entry> entriesByName = new HashMap<>();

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
    List<String> fileNames = disk.listFiles();
    updateEntries(fileNames);
    ages.updateFiles(entriesByName.keySet());
    if (entriesByName.isEmpty()) {
      return 0;
    }
    // These are doubles because a setting or the free space may be Long.MAX_VALUE.
    double reserveBytes = extraBytes + computeReserveBytes(fileNames);
    long historyBytes = entriesByName.values().stream().mapToLong(Entry::byteCount).sum();
    double spaceBytes = (double) disk.getUsableBytes() + historyBytes;
    // The jar of a swap that may yet be aborted must not lower the limit.
    long jarBytes = 0;
    for (String fileName : fileNames) {
      jarBytes += ArchiveCatalog.isJarFile(fileName) ? readSize(fileName) : 0;
    }
    long missingFileCount = RESERVED_FILE_COUNT - disk.getUsableFileCount();
    for (Entry oldest : listInDeletionOrder()) {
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
      historyBytes -= oldest.byteCount();
      missingFileCount = Math.max(missingFileCount - 1, 0);
    }
    ages.saveIfDue();
    return historyBytes;
  }

  /**
   * History of a later generation than the newest archive's is not this group's, and goes first.
   */
  private List<Entry> listInDeletionOrder() throws IOException {
    long newestGeneration =
        new ArchiveCatalog(disk)
            .listArchives().stream()
                .mapToLong(it -> ArchiveCatalog.getGeneration(it).number())
                .max()
                .orElse(0);
    return entriesByName.values().stream()
        .sorted(
            Comparator.comparing((Entry it) -> it.generation() <= newestGeneration)
                .thenComparing(OLDEST_FIRST))
        .toList();
  }

  /** Tells whether a copied segment would leave the reserve free. Blocks. */
  public synchronized boolean hasSpaceForSegment() throws IOException {
    return disk.getUsableBytes() > computeReserveBytes(disk.listFiles());
  }

  /**
   * Tells whether the reserve could double beside {@code jarBytes}, as traffic continues. Blocks.
   */
  public synchronized boolean hasSpaceForPendingJar(long jarBytes) throws IOException {
    return disk.getUsableBytes() - jarBytes > 2 * computeReserveBytes(disk.listFiles());
  }

  private double computeReserveBytes(List<String> fileNames) throws IOException {
    double reserveBytes = 2.0 * config.snapshotIntervalBytes();
    for (String fileName : fileNames) {
      if (ArchiveCatalog.isArchiveFile(fileName) && !fileName.endsWith(HistoryFile.SUFFIX)) {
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

  private void updateEntries(List<String> fileNames) throws IOException {
    entriesByName.keySet().retainAll(new HashSet<>(fileNames));
    for (String name : fileNames) {
      Optional<HistoryFile> added =
          entriesByName.containsKey(name) ? Optional.empty() : HistoryFile.parseName(name);
      if (added.isPresent() && ArchiveCatalog.isArchiveFile(name)) {
        long generation = ArchiveCatalog.getGeneration(added.get().archiveName()).number();
        entriesByName.put(name, new Entry(name, generation, added.get(), readSize(name)));
      }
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
