package org.baton.runtime.memory;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.core.memory.SpoolStorage;

/**
 * The files of a node's spool, in a directory that exists only while it has any. They are never
 * synced, so those that are deleted within the kernel's writeback delay do not reach the device.
 */
final class SpoolDirectory implements SpoolStorage {
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private final Path path;
  private final SpoolCapacity capacity;
  private volatile boolean closed;

  SpoolDirectory(Path nodeFile) {
    path = getTemporaryDirectory().resolve(nodeFile.getFileName() + ".spool");
    capacity = new SpoolCapacity(getTemporaryDirectory());
  }

  static Path getTemporaryDirectory() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  @Override
  public long readCapacityBytes(long usedBytes) throws IOException {
    return capacity.readBytes(usedBytes);
  }

  @Override
  public void writeFile(long fileId, List<ByteBuffer> parts) throws IOException {
    if (!Files.exists(path, NOFOLLOW_LINKS)) {
      Files.createDirectory(path, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    }
    Path file =
        Files.createFile(
            resolveFile(fileId), PosixFilePermissions.asFileAttribute(NodeFile.OWNER_ONLY));
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      StreamCopies.writeParts(parts, output);
    }
    if (closed) {
      // The node's last member may have deleted the directory before this write.
      deleteFile(fileId);
    }
  }

  @Override
  public void readFile(long fileId, ByteBuffer target) throws IOException {
    Path file = resolveFile(fileId);
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      StreamCopies.fillBuffer(input, target);
    } catch (EOFException e) {
      throw new IOException(file + " lacks some of its " + target.limit() + " bytes", e);
    }
  }

  @Override
  public void deleteFile(long fileId) throws IOException {
    if (Files.exists(path, NOFOLLOW_LINKS)) {
      Files.deleteIfExists(resolveFile(fileId));
      deleteIfEmpty();
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  /** No member of the node is left. */
  void deleteFiles() throws IOException {
    if (Files.exists(path, NOFOLLOW_LINKS)) {
      requireOwnDirectory();
      try (DirectoryStream<Path> files = Files.newDirectoryStream(path)) {
        for (Path file : files) {
          Files.deleteIfExists(file);
        }
      }
      deleteIfEmpty();
    }
  }

  private void deleteIfEmpty() throws IOException {
    try {
      Files.deleteIfExists(path);
    } catch (DirectoryNotEmptyException _) {
      // The deletion of its last file removes it.
    }
  }

  private Path resolveFile(long fileId) throws IOException {
    requireOwnDirectory();
    return path.resolve(Long.toString(fileId));
  }

  /** Every user can create files in the temporary directory. */
  private void requireOwnDirectory() throws IOException {
    if (!Files.readAttributes(path, "unix:isDirectory,uid,permissions", NOFOLLOW_LINKS)
        .equals(
            Map.of("isDirectory", true, "uid", NodeFile.getUserId(), "permissions", OWNER_ONLY))) {
      throw new IOException(path + " is not a directory of this user with mode 700");
    }
  }
}
