package org.baton.runtime.memory;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The system calls that Java lacks. One downcall serves them all, because linking one is slow. */
public final class Linux {
  private static final boolean IS_X86 = "amd64".equals(System.getProperty("os.arch"));

  static final boolean IS_AVAILABLE =
      "Linux".equals(System.getProperty("os.name"))
          && (IS_X86 || "aarch64".equals(System.getProperty("os.arch")));

  static final int ROBUST_LIST_HEAD_BYTES = 24;

  private static final int AT_FDCWD = -100;
  private static final int O_RDONLY = 0;
  private static final int O_RDWR = 2;
  private static final int O_CLOEXEC = 0x80000;
  private static final int F_OFD_GETLK = 36;
  private static final int F_OFD_SETLK = 37;
  private static final int FLOCK_BYTES = 32;
  private static final int STATFS_BYTES = 120;
  private static final int STATFS_FILES_OFFSET = 40;
  private static final int STATFS_FFREE_OFFSET = 48;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int FALLOC_FL_PUNCH_HOLE = 2;
  private static final int FADV_DONTNEED = 4;
  private static final int MADV_DONTDUMP = 16;
  private static final int MADV_POPULATE_READ = 22;
  private static final int MADV_COLLAPSE = 25;
  private static final int PROT_READ = 1;
  private static final int PROT_WRITE = 2;
  private static final int MAP_SHARED = 1;
  private static final int MAP_FIXED = 0x10;
  private static final int FUTEX_REQUEUE = 3;
  private static final int FUTEX_WAIT_BITSET = 9;
  private static final int FUTEX_WAKE_BITSET = 10;
  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_FLAGS_OFFSET = 8;
  private static final int SCHED_RUNTIME_OFFSET = 24;
  private static final int SCHED_FLAG_RESET_ON_FORK = 1;

  /** The kernel's default is 0.7 to 3 ms, depending on the number of CPUs. */
  private static final int SHORT_TIME_SLICE_NANOS = 500_000;

  /** A signal, such as a profiler's, can interrupt an allocation. */
  private static final int MAX_ALLOCATION_ATTEMPTS = 3;

  /** The types of a lock that belongs to a descriptor, so that members can share a process. */
  enum Lock {
    SHARED(0),
    EXCLUSIVE(1),
    NONE(2);

    private final short code;

    Lock(int code) {
      this.code = (short) code;
    }
  }

  private enum SystemCall {
    CLOSE(3, 57),
    MMAP(9, 222),
    MADVISE(28, 233),
    FCNTL(72, 25),
    STATFS(137, 43),
    GETTID(186, 178),
    FUTEX(202, 98),
    FADVISE(221, 223),
    OPENAT(257, 56),
    SET_ROBUST_LIST(273, 99),
    FALLOCATE(285, 47),
    SCHED_SETATTR(314, 274),
    SCHED_GETATTR(315, 275);

    @SuppressWarnings("restricted")
    private static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                    JAVA_LONG));

    private final long number;

    SystemCall(int x86Number, int armNumber) {
      number = IS_X86 ? x86Number : armNumber;
    }

    long invoke(long first, long second, long third, long fourth) {
      return invoke(first, second, third, fourth, 0, 0);
    }

    long invoke(long first, long second, long third, long fourth, long fifth, long sixth) {
      try {
        return (long) SYSCALL.invokeExact(number, first, second, third, fourth, fifth, sixth);
      } catch (Throwable e) {
        throw new LinkageError("the system call " + this + " failed", e);
      }
    }
  }

  private Linux() {}

  /**
   * Asks for a short time slice for the current thread. From Linux 6.12, it then preempts others
   * when it wakes, but gets no larger share of the CPU. Elsewhere, this has no effect.
   */
  public static void requestShortTimeSlice() {
    if (!IS_AVAILABLE) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      if (SystemCall.SCHED_GETATTR.invoke(0, attributes.address(), SCHED_ATTR_BYTES, 0) == 0) {
        attributes.set(JAVA_LONG, SCHED_FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, SHORT_TIME_SLICE_NANOS);
        SystemCall.SCHED_SETATTR.invoke(0, attributes.address(), 0, 0);
      }
    }
  }

  /** Returns {@link Long#MAX_VALUE} if the file system of {@code path} has no known limit. */
  public static long countFreeInodes(Path path) {
    if (!IS_AVAILABLE) {
      return Long.MAX_VALUE;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment statfs = arena.allocate(STATFS_BYTES, Long.BYTES);
      long name = arena.allocateFrom(path.toString()).address();
      boolean isLimited =
          SystemCall.STATFS.invoke(name, statfs.address(), 0, 0) == 0
              && statfs.get(JAVA_LONG, STATFS_FILES_OFFSET) > 0
              && statfs.get(JAVA_LONG, STATFS_FFREE_OFFSET) >= 0;
      return isLimited ? statfs.get(JAVA_LONG, STATFS_FFREE_OFFSET) : Long.MAX_VALUE;
    }
  }

  /** Evicts the clean pages of a range of the file from the page cache. Ignores any failure. */
  public static void dropPageCache(Path path, long offset, long byteCount) {
    if (!IS_AVAILABLE) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      long descriptor = SystemCall.OPENAT.invoke(AT_FDCWD, name, O_RDONLY | O_CLOEXEC, 0);
      if (descriptor >= 0) {
        SystemCall.FADVISE.invoke(descriptor, offset, byteCount, FADV_DONTNEED);
        closeFile((int) descriptor);
      }
    }
  }

  static int openFile(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      int descriptor = (int) SystemCall.OPENAT.invoke(AT_FDCWD, name, O_RDWR | O_CLOEXEC, 0);
      if (descriptor < 0) {
        throw new IOException("cannot open " + path);
      }
      return descriptor;
    }
  }

  static void closeFile(int descriptor) {
    SystemCall.CLOSE.invoke(descriptor, 0, 0, 0);
  }

  static boolean tryLockByte(int descriptor, long offset, Lock type) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flock = createFlock(arena, offset, type);
      return SystemCall.FCNTL.invoke(descriptor, F_OFD_SETLK, flock.address(), 0) == 0;
    }
  }

  /** Returns false only if no other descriptor holds a lock on the byte at {@code offset}. */
  static boolean isByteLocked(int descriptor, long offset) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flock = createFlock(arena, offset, Lock.EXCLUSIVE);
      SystemCall.FCNTL.invoke(descriptor, F_OFD_GETLK, flock.address(), 0);
      return flock.get(JAVA_SHORT, 0) != Lock.NONE.code;
    }
  }

  /** Without this, an access to a mapped page of a full file system would raise SIGBUS. */
  static boolean allocateRange(int descriptor, long offset, long byteCount) {
    for (int attempt = 0; attempt < MAX_ALLOCATION_ATTEMPTS; attempt++) {
      if (SystemCall.FALLOCATE.invoke(descriptor, 0, offset, byteCount) == 0) {
        return true;
      }
    }
    return false;
  }

  static void punchHole(int descriptor, long offset, long byteCount) {
    int mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    SystemCall.FALLOCATE.invoke(descriptor, mode, offset, byteCount);
  }

  /**
   * Clears and maps the allocated pages of a range, for writes too if it is a writable mapping of
   * tmpfs. Returns false before Linux 5.14.
   */
  static boolean populatePages(MemorySegment range) {
    return SystemCall.MADVISE.invoke(range.address(), range.byteSize(), MADV_POPULATE_READ, 0) == 0;
  }

  /** Returns false before Linux 6.1, and if a page is busy or no huge page is available. */
  static boolean collapsePages(MemorySegment range) {
    return SystemCall.MADVISE.invoke(range.address(), range.byteSize(), MADV_COLLAPSE, 0) == 0;
  }

  /** Replaces the mapping of {@code range} with the file's bytes from {@code offset}. */
  static void remapFile(MemorySegment range, int descriptor, long offset) throws IOException {
    int protection = range.isReadOnly() ? PROT_READ : PROT_READ | PROT_WRITE;
    long address =
        SystemCall.MMAP.invoke(
            range.address(),
            range.byteSize(),
            protection,
            MAP_SHARED | MAP_FIXED,
            descriptor,
            offset);
    if (address != range.address()) {
      throw new IOException("cannot map " + range.byteSize() + " bytes at offset " + offset);
    }
  }

  static void excludeFromCoreDumps(MemorySegment mapping) {
    SystemCall.MADVISE.invoke(mapping.address(), mapping.byteSize(), MADV_DONTDUMP, 0);
  }

  /** {@code deadline} is a timespec of the monotonic clock, or {@link MemorySegment#NULL}. */
  static void waitOnFutex(long address, int expected, int mask, MemorySegment deadline) {
    SystemCall.FUTEX.invoke(address, FUTEX_WAIT_BITSET, expected, deadline.address(), 0, mask);
  }

  static void wakeFutex(long address, int mask) {
    SystemCall.FUTEX.invoke(address, FUTEX_WAKE_BITSET, Integer.MAX_VALUE, 0, 0, mask);
  }

  /** Moves a waiter to the queue in which it is already, which neither wakes nor delays it. */
  static boolean hasFutexWaiter(long address) {
    return SystemCall.FUTEX.invoke(address, FUTEX_REQUEUE, 0, 1, address, 0) > 0;
  }

  static int getThreadId() {
    return (int) SystemCall.GETTID.invoke(0, 0, 0, 0);
  }

  static boolean setRobustList(MemorySegment head) {
    return SystemCall.SET_ROBUST_LIST.invoke(head.address(), ROBUST_LIST_HEAD_BYTES, 0, 0) == 0;
  }

  private static MemorySegment createFlock(Arena arena, long offset, Lock type) {
    MemorySegment flock = arena.allocate(FLOCK_BYTES, Long.BYTES);
    flock.set(JAVA_SHORT, 0, type.code);
    flock.set(JAVA_LONG, 8, offset);
    flock.set(JAVA_LONG, 16, 1);
    return flock;
  }
}
