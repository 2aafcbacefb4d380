package org.baton.core.storage.record;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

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
import org.baton.core.system.LocalMember;

/** Deletes the oldest history of a data directory. Thread-safe. */
public final class HistoryRetention {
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
  private final LongSupplier epochMicros;
  private final Map<String, Entry> entriesByName = new HashMap<>();

  public HistoryRetention(LocalMember local) {
    this(
        local.platform().getDisk().orElseThrow(), local.config(), local.platform()::getEpochMicros);
  }

  public HistoryRetention(Disk disk, MemberConfig config, LongSupplier epochMicros) {
    this.disk = disk;
    this.config = config;
    this.epochMicros = epochMicros;
  }

  /** Returns the time for a segment that becomes history now. */
  public long getEpochSeconds() {
    return MICROSECONDS.toSeconds(epochMicros.getAsLong());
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
      if (missingFileCount <= 0
          && historyBytes
              <= Math.min(
                  getLimitBytes(oldest, spaceBytes + jarBytes), spaceBytes - reserveBytes)) {
        break;
      }
      RecordFiles.delete(disk, oldest.fileName());
      historyBytes -= oldest.byteCount();
      missingFileCount = Math.max(missingFileCount - 1, 0);
    }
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

  /** Returns how large the history may be if it starts with {@code oldest}. */
  private double getLimitBytes(Entry oldest, double spaceBytes) {
    long ageSeconds = Math.max(getEpochSeconds() - oldest.file().retiredSeconds(), 0);
    if (ageSeconds >= config.historyAge().toSeconds()) {
      return 0;
    }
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
