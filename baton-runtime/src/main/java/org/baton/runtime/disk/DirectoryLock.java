package org.baton.runtime.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps other members out of a data directory, with a lock on one of its files. Thread-safe. */
final class DirectoryLock implements Closeable {
  static final String FILE_NAME = "lock";

  /** A process loses its POSIX lock when it closes any descriptor of the file, so it opens one. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path configuredPath;
  private final Path directory;
  private final Path lockPath;
  private @Nullable FileChannel channel;
  private @Nullable Object fileKey;
  private volatile boolean isWritable = true;
  private boolean isLost;

  private DirectoryLock(Path configuredPath, Path directory) {
    this.configuredPath = configuredPath;
    this.directory = directory;
    this.lockPath = directory.resolve(FILE_NAME);
  }

  /** Errors name {@code configuredPath}, whose real path is {@code directory}. */
  static DirectoryLock acquire(Path configuredPath, Path directory) throws IOException {
    DirectoryLock lock = new DirectoryLock(configuredPath, directory);
    if (!LOCKED_DIRECTORIES.add(directory)) {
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
    }
    if (opened.tryLock(0, Long.MAX_VALUE, !isWritable) == null) {
      isLost = true;
      throw createInUseError();
    }
    fileKey = FileDisk.readFileKey(lockPath);
  }

  private IOException createInUseError() {
    return new IOException("data directory " + configuredPath + " is in use by another member");
  }

  @Override
  public synchronized void close() throws IOException {
    try (FileChannel _ = channel) {
      channel = null;
    } finally {
      LOCKED_DIRECTORIES.remove(directory);
    }
  }
}
