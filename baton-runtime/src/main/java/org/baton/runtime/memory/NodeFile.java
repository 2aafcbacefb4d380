package org.baton.runtime.memory;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Set;
import org.baton.runtime.memory.Linux.Lock;

/**
 * An open descriptor of a node's sparse file, which keeps working if the file is deleted. Each
 * member holds a shared lock on one byte, so an exclusive lock proves that no member is left. After
 * {@link #close}, methods have no effect. Thread-safe.
 */
final class NodeFile {
  static final long HUGE_PAGE_BYTES = 2 << 20;

  static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rw-------");
  private static final int USAGE_LOCK_OFFSET = 0;
  private static final int SLOT_LOCKS_OFFSET = 1;
  private static final int CLOSED = -1;

  private final Path path;
  private final SpoolDirectory spoolDirectory;
  private int descriptor;

  private NodeFile(Path path) throws IOException {
    if (!Files.readAttributes(path, "unix:isRegularFile,uid,permissions", NOFOLLOW_LINKS)
        .equals(Map.of("isRegularFile", true, "uid", getUserId(), "permissions", OWNER_ONLY))) {
      throw new IOException(path + " is not a file of this user with mode 600");
    }
    this.path = path;
    spoolDirectory = new SpoolDirectory(path);
    descriptor = Linux.openFile(path);
  }

  static NodeFile create(Path path) throws IOException {
    return open(Files.createFile(path, PosixFilePermissions.asFileAttribute(OWNER_ONLY)));
  }

  static NodeFile open(Path path) throws IOException {
    NodeFile file = new NodeFile(path);
    if (!Linux.tryLockByte(file.descriptor, USAGE_LOCK_OFFSET, Lock.SHARED)) {
      file.close();
      throw new IOException("cannot lock " + path);
    }
    return file;
  }

  /** An empty file stays, because its creator may be about to lock it. */
  static void deleteIfUnused(Path path) throws IOException {
    if (Files.size(path) > 0) {
      new NodeFile(path).close();
    }
  }

  static int getUserId() {
    return (int) new UnixSystem().getUid();
  }

  /**
   * The mapping ends when it is unreachable. The file grows as necessary. Addresses and offsets are
   * equal modulo {@link #HUGE_PAGE_BYTES}, which the kernel does not arrange.
   */
  synchronized MemorySegment map(FileChannel.MapMode mode, long offset, long byteCount)
      throws IOException {
    try (FileChannel channel = FileChannel.open(getDescriptorPath(), READ, WRITE)) {
      MemorySegment area = channel.map(mode, offset, byteCount + HUGE_PAGE_BYTES, Arena.ofAuto());
      MemorySegment mapping =
          area.asSlice(Math.floorMod(offset - area.address(), HUGE_PAGE_BYTES), byteCount);
      Linux.remapFile(mapping, descriptor, offset);
      // A core dump would allocate every hole.
      Linux.excludeFromCoreDumps(area);
      return mapping;
    }
  }

  SpoolDirectory getSpoolDirectory() {
    return spoolDirectory;
  }

  long readFreeBytes() {
    return getDescriptorPath().toFile().getUsableSpace();
  }

  synchronized boolean allocateRange(long offset, long byteCount) {
    return Linux.allocateRange(descriptor, offset, byteCount);
  }

  /** Returns false once this file is closed, because that could allocate its pages again. */
  synchronized boolean populatePages(MemorySegment range) {
    return descriptor != CLOSED && Linux.populatePages(range);
  }

  /** Like {@link #populatePages}, for {@link Linux#collapsePages}. */
  synchronized boolean collapsePages(MemorySegment range) {
    return descriptor != CLOSED && Linux.collapsePages(range);
  }

  synchronized boolean tryLockSlot(int slotIndex) {
    return Linux.tryLockByte(descriptor, SLOT_LOCKS_OFFSET + (long) slotIndex, Lock.EXCLUSIVE);
  }

  /** Ignores the locks of this descriptor. */
  synchronized boolean isSlotLocked(int slotIndex) {
    return Linux.isByteLocked(descriptor, SLOT_LOCKS_OFFSET + (long) slotIndex);
  }

  /**
   * Releases the locks. The last member deletes the file and the spool, and frees their memory at
   * once.
   */
  synchronized void close() throws IOException {
    spoolDirectory.close();
    try {
      Linux.tryLockByte(descriptor, USAGE_LOCK_OFFSET, Lock.NONE);
      if (Linux.tryLockByte(descriptor, USAGE_LOCK_OFFSET, Lock.EXCLUSIVE)) {
        Files.deleteIfExists(path);
        Linux.punchHole(descriptor, MappedRegion.DATA_OFFSET, MappedRegion.DATA_BYTES);
        spoolDirectory.deleteFiles();
      }
    } finally {
      Linux.closeFile(descriptor);
      descriptor = CLOSED;
    }
  }

  private synchronized Path getDescriptorPath() {
    return Path.of("/proc/self/fd/" + descriptor);
  }
}
