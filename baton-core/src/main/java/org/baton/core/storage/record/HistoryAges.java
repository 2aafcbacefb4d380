package org.baton.core.storage.record;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.baton.core.platform.Disk;
import org.baton.core.storage.segment.RecordFiles;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;
import org.slf4j.Logger;

/**
 * How long members have run with each history file, by the monotonic clock. Each age is a lower
 * bound of the true one, whatever the wall clock shows. Blocks, and is not thread-safe.
 */
final class HistoryAges {
  private static final Logger LOG = PlainTextLogger.getLogger(HistoryAges.class);
  private static final String FILE_NAME = "ages";
  private static final Codec<SavedAges> CODEC = Codec.of(SavedAges.class);

  /** A restart of the member loses one interval: a tenth of the age limit, and at most this. */
  private static final long MAX_SAVE_INTERVAL_SECONDS = 600;

  private record SavedAges(Map<String, Long> secondsByFileName) {}

  private final Disk disk;
  private final LongSupplier monotonicSeconds;
  private final long saveIntervalSeconds;

  /** The value of {@link #monotonicSeconds} at which each file had the age 0. */
  private final Map<String, Long> originsByFileName = new TreeMap<>();

  private boolean isLoaded;
  private long savedSeconds;

  HistoryAges(Disk disk, Duration ageLimit, LongSupplier monotonicSeconds) {
    this.disk = disk;
    this.monotonicSeconds = monotonicSeconds;
    saveIntervalSeconds = Math.clamp(ageLimit.toSeconds() / 10, 1, MAX_SAVE_INTERVAL_SECONDS);
  }

  /** A file without a saved age starts at 0. */
  void addFile(String fileName) {
    if (!isLoaded) {
      isLoaded = true;
      savedSeconds = monotonicSeconds.getAsLong();
      loadAges();
    }
    raiseAge(fileName, 0);
  }

  void removeFile(String fileName) {
    originsByFileName.remove(fileName);
  }

  void raiseAge(String fileName, long ageSeconds) {
    originsByFileName.merge(fileName, monotonicSeconds.getAsLong() - ageSeconds, Math::min);
  }

  /** Returns 0 for an unknown file. */
  long getAgeSeconds(String fileName) {
    Long origin = originsByFileName.get(fileName);
    return origin == null ? 0 : monotonicSeconds.getAsLong() - origin;
  }

  /** Saves the ages of {@code fileNames}. A failure only lets the files stay longer. */
  void saveIfDue(Set<String> fileNames) {
    if (monotonicSeconds.getAsLong() - savedSeconds >= saveIntervalSeconds) {
      savedSeconds = monotonicSeconds.getAsLong();
      originsByFileName.keySet().retainAll(fileNames);
      Map<String, Long> ages = new TreeMap<>();
      originsByFileName.keySet().forEach(fileName -> ages.put(fileName, getAgeSeconds(fileName)));
      try {
        RecordFiles.write(disk, FILE_NAME, CODEC.encode(new SavedAges(ages)));
      } catch (IOException e) {
        LOG.warn("data directory {}: cannot save the ages of the history: {}", disk, e.toString());
      }
    }
  }

  private void loadAges() {
    try {
      RecordFiles.read(disk, FILE_NAME)
          .ifPresent(bytes -> CODEC.decode(bytes).secondsByFileName().forEach(this::raiseAge));
    } catch (IOException | MalformedMessageException e) {
      LOG.warn("data directory {}: the ages of the history start at 0: {}", disk, e.toString());
    }
  }
}
