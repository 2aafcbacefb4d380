package org.baton.runtime.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.Stream;
import org.baton.core.platform.Disk;
import org.baton.runtime.memory.Linux;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} in one directory, which at most one member at a time can open for writing. */
public final class FileDisk implements Disk, Closeable {
  private final Path directory;
  private final FileStore fileStore;
  private final @Nullable DirectoryLock lock;
  private final Set<FileChannel> openChannels = ConcurrentHashMap.newKeySet();
  private final StampedLock runningCalls = new StampedLock();
  private final AtomicBoolean closed = new AtomicBoolean();

  private FileDisk(Path directory, @Nullable DirectoryLock lock, FileStore fileStore) {
    this.directory = directory;
    this.fileStore = fileStore;
    this.lock = lock;
  }

  /**
   * Creates the directory, accessible only to its owner, if it is missing, and locks it. A used
   * directory on a read-only file system opens for reading, because a restart may need it.
   */
  public static FileDisk open(Path directory) throws IOException {
    createDurably(directory.toAbsolutePath());
    Path realPath = requireDirectory(directory);
    FileStore fileStore = Files.getFileStore(realPath);
    return new FileDisk(
        realPath,
        DirectoryLock.acquire(/* configuredPath= */ directory, /* directory= */ realPath),
        fileStore);
  }

  /** Takes no lock, so a member may be using the directory. */
  public static FileDisk openReadOnly(Path directory) throws IOException {
    return new FileDisk(requireDirectory(directory), null, Files.getFileStore(directory));
  }

  private static Path requireDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      String problem = Files.exists(directory) ? " is not a directory" : " does not exist";
      throw new IOException("data directory " + directory + problem);
    }
    return directory.toRealPath();
  }

  /** Returns what identifies the file's inode. */
  static Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.exists(directory)) {
      createDurably(parent);
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncPath(parent);
    }
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Call _ = beginDirectoryCall();
        Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> String.valueOf(path.getFileName()))
          .filter(name -> !name.equals(DirectoryLock.FILE_NAME))
          .toList();
    }
  }

  @Override
  public long getUsableBytes() throws IOException {
    try (Call _ = beginDirectoryCall()) {
      return fileStore.getUsableSpace();
    }
  }

  @Override
  public long getUsableFileCount() throws IOException {
    try (Call _ = beginDirectoryCall()) {
      return Linux.countFreeInodes(directory);
    }
  }

  @Override
  public boolean hasOtherLinks(String name) throws IOException {
    try (Call _ = beginDirectoryCall()) {
      return countLinks(resolveName(name)) > 1;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  static int countLinks(Path path) throws IOException {
    return (int) Files.getAttribute(path, "unix:nlink");
  }

  @Override
  public File createFile(String name) throws IOException {
    try (Call _ = beginDirectoryCall()) {
      // Without APPEND, a write that races with a truncation would restore the size, and hide it.
      return new ChannelFile(FileChannel.open(resolveForWriting(name), CREATE_NEW, APPEND));
    }
  }

  @Override
  public File openFile(String name) throws IOException {
    try (Call _ = beginDirectoryCall()) {
      Path path = resolveName(name);
      return new ChannelFile(
          lock == null ? SharedReaders.openFile(path) : GradualDeletion.openForReading(path));
    }
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    try (Call _ = beginDirectoryCall()) {
      Files.move(resolveName(source), resolveForWriting(target), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    try (Call _ = beginDirectoryCall()) {
      GradualDeletion.deleteIfExists(resolveForWriting(name));
    }
  }

  @Override
  public void syncDirectory() throws IOException {
    try (Call _ = beginDirectoryCall()) {
      syncPath(directory);
    }
  }

  private Path resolveForWriting(String name) throws IOException {
    if (lock == null || !lock.isWritable()) {
      throw new IOException("data directory " + directory + " is open read-only");
    }
    return resolveName(name);
  }

  private Path resolveName(String name) {
    if (!name.matches("\\w[\\w.-]*") || name.equals(DirectoryLock.FILE_NAME)) {
      throw new IllegalArgumentException("'" + name + "' is not a data file name");
    }
    return directory.resolve(name);
  }

  /** A running call, which {@link FileDisk#close} waits for. */
  private interface Call extends AutoCloseable {
    @Override
    void close();
  }

  /** Begins a call that uses the directory's names, which requires the lock. */
  private Call beginDirectoryCall() throws IOException {
    Call call = beginCall();
    try {
      if (lock != null) {
        lock.restoreIfDeleted();
      }
      return call;
    } catch (Throwable e) {
      call.close();
      throw e;
    }
  }

  private Call beginCall() throws IOException {
    // Only close() takes the write lock, and never releases it.
    long stamp = closed.get() ? 0 : runningCalls.tryReadLock();
    if (stamp == 0) {
      throw new ClosedChannelException() {
        @Override
        public String getMessage() {
          return "data directory " + directory + " is closed";
        }
      };
    }
    return () -> runningCalls.unlockRead(stamp);
  }

  /**
   * Makes later calls fail, also on open files, waits for the running ones, and then unlocks the
   * directory. So nothing of this member can write beside the directory's next user.
   */
  @Override
  public void close() throws IOException {
    if (closed.getAndSet(true)) {
      return;
    }
    runningCalls.writeLock();
    try (lock) {
      for (FileChannel channel : openChannels) {
        closeChannel(channel);
      }
    }
  }

  private void closeChannel(FileChannel channel) throws IOException {
    if (lock == null) {
      SharedReaders.closeFile(channel);
    } else {
      channel.close();
    }
  }

  public Path getDirectory() {
    return directory;
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private final class ChannelFile implements File {
    private final FileChannel channel;

    ChannelFile(FileChannel channel) {
      this.channel = channel;
      openChannels.add(channel);
    }

    @Override
    public long getSize() throws IOException {
      try (Call _ = beginCall()) {
        return channel.size();
      }
    }

    @Override
    public void read(long offset, ByteBuffer destination) throws IOException {
      long end = offset + destination.remaining();
      try (Call _ = beginCall()) {
        while (destination.hasRemaining()) {
          if (channel.read(destination, end - destination.remaining()) < 0) {
            throw new EOFException("the file ends before offset " + end);
          }
        }
      }
    }

    @Override
    public void append(ByteBuffer... sources) throws IOException {
      long remaining = Arrays.stream(sources).mapToLong(ByteBuffer::remaining).sum();
      try (Call _ = beginCall()) {
        while (remaining > 0) {
          remaining -= channel.write(sources);
        }
      }
    }

    /** Uses fdatasync, which also writes the size of a file that has grown. */
    @Override
    public void sync() throws IOException {
      try (Call _ = beginCall()) {
        channel.force(false);
      }
    }

    @Override
    public void close() throws IOException {
      openChannels.remove(channel);
      closeChannel(channel);
    }
  }
}
