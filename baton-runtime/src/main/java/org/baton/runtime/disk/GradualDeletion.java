package org.baton.runtime.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Comparator.naturalOrder;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * Removes a file's name at once, and frees its space in small steps. Freeing 64 MiB in one call
 * delays every sync on the file system by up to 50 ms (journal/decisions/archive-acceptance.md).
 *
 * <p>A reader, in any process, locks the file and then checks its name. A deletion removes the name
 * and then locks the file, so at least one notices the other. A file with a reader is not
 * truncated.
 */
final class GradualDeletion {
  private static final Logger LOG = PlainTextLogger.getLogger(GradualDeletion.class);
  private static final long MIN_STEP_BYTES = 1 << 20;
  private static final int MAX_STEP_COUNT = 256;
  private static final long STEP_INTERVAL_MILLIS = 20;
  private static final ScheduledThreadPoolExecutor SCHEDULER =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("baton-deletion").factory());

  /** Each reader locks its own byte, because a JVM refuses overlapping locks, even shared ones. */
  private static final AtomicLong NEXT_LOCK_OFFSET = new AtomicLong();

  static {
    SCHEDULER.setKeepAliveTime(1, MINUTES);
    SCHEDULER.allowCoreThreadTimeOut(true);
  }

  private GradualDeletion() {}

  /** Opens a file that stays complete until it is closed, even if it is deleted. */
  static FileChannel openForReading(Path path) throws IOException {
    FileChannel file = FileChannel.open(path, READ);
    try {
      // If a deletion holds the lock, the name is already removed.
      tryLock(file, NEXT_LOCK_OFFSET.getAndIncrement(), 1, true);
      if (Files.notExists(path)) {
        throw new NoSuchFileException(path.toString());
      }
      return file;
    } catch (IOException e) {
      try (file) {
        throw e;
      }
    }
  }

  static void deleteIfExists(Path path) throws IOException {
    if (!isOnlyName(path) || Files.size(path) <= MIN_STEP_BYTES || !Files.isWritable(path)) {
      Files.deleteIfExists(path);
      return;
    }
    FileChannel file = FileChannel.open(path, WRITE);
    try {
      Path realPath = path.toRealPath();
      Files.delete(path);
      if (!tryLock(file, 0, Long.MAX_VALUE, false) || !hasNoLinks(realPath)) {
        file.close();
        return;
      }
      // Otherwise a power loss could restore the name of a truncated file.
      FileDisk.syncPath(path.resolveSibling("."));
      truncateInSteps(file, Math.max(MIN_STEP_BYTES, file.size() / MAX_STEP_COUNT));
    } catch (IOException e) {
      try (file) {
        throw e;
      }
    }
  }

  private static boolean tryLock(FileChannel file, long offset, long byteCount, boolean shared)
      throws IOException {
    try {
      return file.tryLock(offset, byteCount, shared) != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Truncation would also destroy the target of a symbolic link, or a backup by hard link. */
  private static boolean isOnlyName(Path path) throws IOException {
    return Files.isRegularFile(path, NOFOLLOW_LINKS) && FileDisk.countLinks(path) == 1;
  }

  /**
   * Tells whether the open file that was deleted at {@code realPath} has no other name. A backup
   * can add one after {@link #isOnlyName}, but not once the count is 0. Java has no {@code fstat}.
   */
  private static boolean hasNoLinks(Path realPath) {
    Path target = realPath.resolveSibling(realPath.getFileName() + " (deleted)");
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors
          .flatMap(it -> findLinkCount(it, target).stream())
          .max(naturalOrder())
          .equals(Optional.of(0));
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static Optional<Integer> findLinkCount(Path descriptor, Path target) {
    try {
      return Files.readSymbolicLink(descriptor).equals(target)
          ? Optional.of(FileDisk.countLinks(descriptor))
          : Optional.empty();
    } catch (IOException _) {
      // Another thread has closed that descriptor.
      return Optional.empty();
    }
  }

  private static void truncateInSteps(FileChannel file, long stepBytes) {
    try {
      if (file.size() > stepBytes) {
        file.truncate(file.size() - stepBytes);
        var _ =
            SCHEDULER.schedule(
                () -> truncateInSteps(file, stepBytes), STEP_INTERVAL_MILLIS, MILLISECONDS);
        return;
      }
    } catch (IOException e) {
      LOG.debug("the rest of a deleted file is freed at once", e);
    }
    try {
      file.close();
    } catch (IOException e) {
      LOG.debug("cannot close a deleted file", e);
    }
  }
}
