package org.baton.runtime.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.Closeable;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.StampedLock;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.baton.core.platform.Disk;
import org.baton.runtime.memory.Linux;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} in one directory, which at most one member at a time can open for writing. */
public final class FileDisk implements Disk, Closeable {
  private static final long OPEN_TIMEOUT_SECONDS = 5;
  private static final Pattern FILE_NAME_PATTERN = Pattern.compile("\\w[\\w.-]*");
  private static final Set<String> VOLATILE_FILE_SYSTEMS =
      Set.of("tmpfs", "ramfs", "devtmpfs", "rootfs");

  /** {@code lock} is null if the directory is open for reading only. */
  private record OpenDirectory(Path path, FileStore fileStore, @Nullable DirectoryLock lock) {}

  private final Path configuredPath;
  private final CompletableFuture<OpenDirectory> opening;
  private final Set<FileChannel> openChannels = ConcurrentHashMap.newKeySet();
  private final StampedLock runningCalls = new StampedLock();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final AtomicBoolean isArchiving = new AtomicBoolean();

  private FileDisk(Path configuredPath, CompletableFuture<OpenDirectory> opening) {
    this.configuredPath = configuredPath.toAbsolutePath();
    this.opening = opening;
  }

  public static FileDisk open(Path directory) throws IOException {
    return open(directory, /* mayBeVolatile= */ true);
  }

  /**
   * Creates the directory, accessible only to its owner, if it is missing, and locks it. A used
   * directory on a read-only file system opens for reading, because a restart may need it.
   *
   * <p>A restart may also need the answer of a member whose disk hangs, so this method returns
   * after 5 s at the latest. Calls then wait for the lock, or throw {@link UncheckedIOException}.
   *
   * @param mayBeVolatile omits {@link #requirePersistence}
   */
  public static FileDisk open(Path directory, boolean mayBeVolatile) throws IOException {
    CompletableFuture<OpenDirectory> opening =
        CompletableFuture.supplyAsync(
            () -> lockDirectory(directory, mayBeVolatile),
            Thread.ofPlatform().name("baton-disk-open").daemon()::start);
    try {
      opening.thenRun(() -> {}).completeOnTimeout(null, OPEN_TIMEOUT_SECONDS, SECONDS).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
    return new FileDisk(directory, opening);
  }

  private static OpenDirectory lockDirectory(Path directory, boolean mayBeVolatile) {
    try {
      if (!mayBeVolatile) {
        requirePersistence(directory);
      }
      createDurably(directory.toAbsolutePath());
      Path realPath = requireDirectory(directory);
      FileStore fileStore = Files.getFileStore(realPath);
      return new OpenDirectory(
          realPath,
          fileStore,
          DirectoryLock.acquire(/* configuredPath= */ directory, /* directory= */ realPath));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws if {@code directory} is, or would be created, on a file system in memory. */
  public static void requirePersistence(Path directory) throws IOException {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = requireNonNull(existing.getParent());
    }
    String type = Files.getFileStore(existing).type();
    if (VOLATILE_FILE_SYSTEMS.contains(type)) {
      throw new IOException(
          "data directory %s is on %s, so a reboot loses accepted messages; use a directory on a disk, or set allow-volatile-data-directory (in Java, allowVolatileDataDirectory)"
              .formatted(directory, type));
    }
  }

  /** Takes no lock, so a member may be using the directory. */
  public static FileDisk openReadOnly(Path directory) throws IOException {
    var opened =
        new OpenDirectory(requireDirectory(directory), Files.getFileStore(directory), null);
    return new FileDisk(directory, CompletableFuture.completedFuture(opened));
  }

  /** Unchecked, because a directory that another member has locked must not count as damaged. */
  private OpenDirectory awaitDirectory() {
    try {
      return opening.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof UncheckedIOException failure ? failure : e;
    }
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
        Stream<Path> paths = Files.list(getDirectory())) {
      return paths
          .map(path -> String.valueOf(path.getFileName()))
          .filter(name -> !name.equals(DirectoryLock.FILE_NAME))
          .toList();
    }
  }

  @Override
  public long getUsableBytes() throws IOException {
    try (Call _ = beginDirectoryCall()) {
      return awaitDirectory().fileStore().getUsableSpace();
    }
  }

  @Override
  public long getUsableFileCount() throws IOException {
    try (Call _ = beginDirectoryCall()) {
      return Linux.countFreeInodes(getDirectory());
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
          awaitDirectory().lock() == null
              ? SharedReaders.openFile(path)
              : GradualDeletion.openForReading(path));
    }
  }

  @Override
  public File openForOverwriting(String name) throws IOException {
    try (Call _ = beginDirectoryCall()) {
      return new ChannelFile(FileChannel.open(resolveForWriting(name), WRITE));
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
      syncPath(getDirectory());
    }
  }

  @Override
  public void dropCache(String name, long offset, long byteCount) throws IOException {
    try (Call _ = beginDirectoryCall()) {
      Linux.dropPageCache(resolveName(name), offset, byteCount);
    }
  }

  @Override
  public void setArchiving(boolean value) {
    if (isArchiving.getAndSet(value) != value) {
      Thread.ofPlatform()
          .name("baton-disk-lock")
          .daemon()
          .start(() -> requireNonNull(awaitDirectory().lock()).updateArchiving(isArchiving::get));
    }
  }

  /** Tells whether a member, in any process, has {@link #setArchiving} for this directory. */
  public boolean isArchiving() {
    return DirectoryLock.isArchiving(getDirectory());
  }

  private Path resolveForWriting(String name) throws IOException {
    DirectoryLock lock = awaitDirectory().lock();
    if (lock == null || !lock.isWritable()) {
      throw new IOException("data directory " + this + " is open read-only");
    }
    return resolveName(name);
  }

  private Path resolveName(String name) {
    if (!FILE_NAME_PATTERN.matcher(name).matches() || name.equals(DirectoryLock.FILE_NAME)) {
      throw new IllegalArgumentException("'" + name + "' is not a data file name");
    }
    return getDirectory().resolve(name);
  }

  /** A running call, which {@link FileDisk#close} waits for. */
  private interface Call extends AutoCloseable {
    @Override
    void close();
  }

  /** Begins a call that uses the directory's names, which requires the lock. */
  private Call beginDirectoryCall() throws IOException {
    DirectoryLock lock = awaitDirectory().lock();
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
          return "data directory " + getDirectory() + " is closed";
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
    try (var _ = opening.handle((opened, _) -> opened == null ? null : opened.lock()).join()) {
      for (FileChannel channel : openChannels) {
        closeChannel(channel);
      }
    }
  }

  private void closeChannel(FileChannel channel) throws IOException {
    if (awaitDirectory().lock() == null) {
      SharedReaders.closeFile(channel);
    } else {
      channel.close();
    }
  }

  /** Does not block. The path is a real one once the directory is open. */
  public Path getDirectory() {
    return opening.state() == Future.State.SUCCESS ? opening.resultNow().path() : configuredPath;
  }

  @Override
  public String toString() {
    return getDirectory().toString();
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
