package org.baton.runtime.memory;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.sun.security.auth.module.UnixSystem;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * The private directory of the members of one user, group and host.
 *
 * <p>Each process holds a shared lock on a file in it, so an exclusive lock proves that no member
 * is left. The last member deletes the directory. After a crash, the next one to start or stop
 * does.
 */
public final class HostDirectory {
  private static final String PREFIX = "baton-blocks-";
  private static final String LOCK_FILE = "lock";
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  /** Part of the name, so members with different file layouts do not share. */
  private static final int FORMAT_VERSION = 1;

  private static final long USER_ID = new UnixSystem().getUid();

  /** A lock belongs to the process, and closing any descriptor of its file would release it. */
  private static final Map<Path, HostDirectory> OPEN_DIRECTORIES = new HashMap<>();

  private final Path path;
  private final FileChannel lockFile;
  private int memberCount;

  private HostDirectory(Path path, FileChannel lockFile) {
    this.path = path;
    this.lockFile = lockFile;
  }

  static synchronized HostDirectory open(Path parent, String group, String host)
      throws IOException {
    String identity = FORMAT_VERSION + "/" + USER_ID + "/" + group + "/" + host;
    Path path =
        parent
            .toRealPath()
            .resolve(PREFIX + UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)));
    HostDirectory directory = OPEN_DIRECTORIES.get(path);
    if (directory == null) {
      deleteAbandoned(parent);
      directory = new HostDirectory(path, createAndLock(path));
      OPEN_DIRECTORIES.put(path, directory);
    }
    directory.memberCount++;
    return directory;
  }

  /** Deletes this user's directories in {@code parent} that no running member uses. */
  public static synchronized void deleteAbandoned(Path parent) throws IOException {
    for (Path path : listFiles(parent.toRealPath(), PREFIX + "*")) {
      try {
        if (!OPEN_DIRECTORIES.containsKey(path) && isPrivate(path)) {
          deleteIfUnlocked(path);
        }
      } catch (NoSuchFileException | FileNotFoundException | DirectoryNotEmptyException _) {
        // Another process is deleting or recreating the directory.
      }
    }
  }

  Path getPath() {
    return path;
  }

  void close() throws IOException {
    synchronized (HostDirectory.class) {
      if (--memberCount == 0) {
        OPEN_DIRECTORIES.remove(path);
        lockFile.close();
        deleteAbandoned(requireNonNull(path.getParent()));
      }
    }
  }

  private static FileChannel createAndLock(Path path) throws IOException {
    while (true) {
      try {
        Files.createDirectories(path, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        if (!isPrivate(path)) {
          throw new IOException(path + " is not a directory of this user with mode 700");
        }
        FileChannel lockFile = FileChannel.open(path.resolve(LOCK_FILE), CREATE, READ, WRITE);
        try {
          lockFile.lock(0, Long.MAX_VALUE, true);
          if (lockFile.size() == 0) {
            return lockFile;
          }
        } catch (IOException e) {
          // For example an interrupt. The caller gets no HostDirectory to close.
          lockFile.close();
          deleteAbandoned(requireNonNull(path.getParent()));
          throw e;
        }
        lockFile.close();
      } catch (NoSuchFileException _) {
        // Another process deleted the directory before it was locked.
      }
    }
  }

  /**
   * A deleted lock file gets a byte, which tells a process that had opened it to start again.
   * Unlike a {@link FileChannel}, a {@link RandomAccessFile} does I/O on an interrupted thread.
   */
  private static void deleteIfUnlocked(Path path) throws IOException {
    try (var lockFile = new RandomAccessFile(path.resolve(LOCK_FILE).toFile(), "rw")) {
      if (lockFile.getChannel().tryLock() != null && lockFile.length() == 0) {
        for (Path file : listFiles(path, "{index,segment}*")) {
          Files.deleteIfExists(file);
        }
        Files.delete(path.resolve(LOCK_FILE));
        lockFile.write(0);
        Files.delete(path);
      }
    }
  }

  private static boolean isPrivate(Path path) throws IOException {
    return Files.readAttributes(path, "unix:isDirectory,uid,permissions", NOFOLLOW_LINKS)
        .equals(Map.of("isDirectory", true, "uid", (int) USER_ID, "permissions", OWNER_ONLY));
  }

  private static List<Path> listFiles(Path directory, String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory, glob)) {
      stream.forEach(files::add);
    }
    return files;
  }
}
