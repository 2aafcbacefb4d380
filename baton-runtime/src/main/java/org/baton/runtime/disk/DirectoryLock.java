package org.baton.runtime.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Keeps other members out of a data directory, with a lock on the first byte of one of its files.
 * The second byte is locked while the member archives. Thread-safe.
 */
final class DirectoryLock implements Closeable {
  static final String FILE_NAME = "lock";

  /** A process loses its POSIX lock when it closes any descriptor of the file, so it opens one. */
  private static final Map<Path, DirectoryLock> LOCKS_BY_DIRECTORY = new ConcurrentHashMap<>();

  private static final Logger LOG = PlainTextLogger.getLogger(DirectoryLock.class);
  private static final long MEMBER_OFFSET = 0;
  private static final long ARCHIVING_OFFSET = 1;

  private final Path configuredPath;
  private final Path directory;
  private final Path lockPath;
  private @Nullable FileChannel channel;
  private @Nullable Object fileKey;
  private volatile boolean isWritable = true;
  private volatile boolean isArchiving;
  private @Nullable FileLock archivingLock;
  private boolean isLost;

  private DirectoryLock(Path configuredPath, Path directory) {
    this.configuredPath = configuredPath;
    this.directory = directory;
    this.lockPath = directory.resolve(FILE_NAME);
  }

  /** Errors name {@code configuredPath}, whose real path is {@code directory}. */
  static DirectoryLock acquire(Path configuredPath, Path directory) throws IOException {
    DirectoryLock lock = new DirectoryLock(configuredPath, directory);
    if (LOCKS_BY_DIRECTORY.putIfAbsent(directory, lock) != null) {
      throw lock.createInUseError();
    }
    try {
      lock.lockFile(lock.openFirstChannel());
      return lock;
    } catch (IOException e) {
      try (lock) {
        throw e;
      }
    }
  }

  /** Returns false for a directory on a read-only file system. */
  boolean isWritable() {
    return isWritable;
  }

  /**
   * Creates and locks the file again if another program has deleted or replaced it. If another
   * member was faster, the directory is that member's, and this and every later call throw.
   */
  synchronized void restoreIfDeleted() throws IOException {
    if (isLost) {
      throw createInUseError();
    }
    if (isWritable && !isFileCurrent()) {
      FileDisk.createDurably(directory);
      lockFile(FileChannel.open(lockPath, CREATE, WRITE));
    }
  }

  private boolean isFileCurrent() throws IOException {
    try {
      return FileDisk.readFileKey(lockPath).equals(fileKey);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private FileChannel openFirstChannel() throws IOException {
    try {
      return FileChannel.open(lockPath, CREATE, WRITE);
    } catch (FileSystemException e) {
      if (e instanceof AccessDeniedException || !Files.isRegularFile(lockPath)) {
        throw e;
      }
      isWritable = false;
      return FileChannel.open(lockPath, READ);
    }
  }

  private synchronized void lockFile(FileChannel opened) throws IOException {
    try (FileChannel _ = channel) {
      channel = opened;
      fileKey = null;
      archivingLock = null;
    }
    if (opened.tryLock(MEMBER_OFFSET, 1, !isWritable) == null) {
      isLost = true;
      throw createInUseError();
    }
    fileKey = FileDisk.readFileKey(lockPath);
    updateArchiving(() -> isArchiving);
  }

  /** Reads {@code latest} under the monitor, so calls may overtake each other. */
  synchronized void updateArchiving(BooleanSupplier latest) {
    isArchiving = latest.getAsBoolean() && isWritable;
    try {
      if (isArchiving && archivingLock == null && channel != null) {
        // Only a reader's probe can be in the way.
        archivingLock = channel.lock(ARCHIVING_OFFSET, 1, false);
      } else if (!isArchiving && archivingLock != null) {
        archivingLock.release();
        archivingLock = null;
      }
    } catch (IOException e) {
      LOG.warn("cannot show readers whether {} archives: {}", directory, e.toString());
    }
  }

  /** Tells whether a member archives into {@code directory}, which is a real path. */
  static boolean isArchiving(Path directory) {
    AtomicBoolean result = new AtomicBoolean();
    // No member of this process may acquire its lock before the probe has closed the file.
    LOCKS_BY_DIRECTORY.compute(
        directory,
        (_, own) -> {
          result.set(own == null ? isArchivingByteLocked(directory) : own.isArchiving);
          return own;
        });
    return result.get();
  }

  private static boolean isArchivingByteLocked(Path directory) {
    try (FileChannel probe = FileChannel.open(directory.resolve(FILE_NAME), READ)) {
      return probe.tryLock(ARCHIVING_OFFSET, 1, true) == null;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private IOException createInUseError() {
    return new IOException("data directory " + configuredPath + " is in use by another member");
  }

  @Override
  public synchronized void close() throws IOException {
    try (FileChannel _ = channel) {
      channel = null;
      archivingLock = null;
    } finally {
      LOCKS_BY_DIRECTORY.remove(directory);
    }
  }
}
