package org.baton.runtime.memory;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;

/**
 * The mapped file in which the members of a host record who uses each segment, and where entries
 * are. Every change is one atomic instruction, so a member can stop anywhere without blocking
 * another.
 *
 * <pre>
 * one cache line each       fields, 8 bytes each, in native order
 * header                    random id
 * segment (1,024 times)     version (high half) and state (low half); write count
 * bucket (8,192 times)      insertion count; 7 times a hash's high half and a location
 * </pre>
 *
 * <p>A segment is overwritten only while nobody has pinned it. A dead member never unpins, so an
 * unchanged segment is evicted instead: its next version is another file, and the kernel frees the
 * old one with its last mapping.
 */
final class HostIndex {
  static final int SEGMENT_COUNT = 1024;
  static final int BUCKET_SIZE = 7;

  /** Returned instead of a version or a location. */
  static final int NONE = -1;

  private static final int BUCKET_COUNT = 8192;
  private static final int LINE_BYTES = 64;
  private static final int FILE_BYTES = LINE_BYTES * (1 + SEGMENT_COUNT + BUCKET_COUNT);
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  // The states of a segment. Each pin adds 1 to UNPINNED.
  private static final int ABSENT = 0;
  private static final int CLAIMED = 1;
  private static final int UNPINNED = 2;

  private final ByteBuffer memory;

  private HostIndex(ByteBuffer memory) {
    this.memory = memory;
  }

  /** The file is written in full before it is linked, so an access can never lack a page. */
  static HostIndex open(Path directory) throws IOException {
    Path path = directory.resolve("index");
    if (Files.notExists(path)) {
      Path draft = Files.createTempFile(directory, "index", null);
      try {
        long id = new SecureRandom().nextLong() | 1;
        Files.createLink(
            path, Files.write(draft, ByteBuffer.allocate(FILE_BYTES).putLong(id).array()));
      } catch (FileAlreadyExistsException _) {
        // Another member was first.
      } finally {
        Files.delete(draft);
      }
    }
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      return new HostIndex(file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES));
    }
  }

  long getId() {
    return read(0);
  }

  /** Takes a segment that nobody uses, for overwriting. Returns its version, or NONE. */
  int claim(int segment, boolean mayBeAbsent) {
    long word = read(getSegmentOffset(segment));
    boolean isFree = (int) word == UNPINNED || (mayBeAbsent && (int) word == ABSENT);
    if (!isFree || !replaceState(segment, word, getVersion(word), CLAIMED)) {
      return NONE;
    }
    recordWrite(segment);
    return getVersion(word);
  }

  /** Turns a claim into a pin. Returns false if the segment was evicted meanwhile. */
  boolean pinClaimed(int segment, int version) {
    return replaceState(segment, pack(version, CLAIMED), version, UNPINNED + 1);
  }

  /** Returns the version that can now be read until {@link #unpin}, or NONE. */
  int pin(int segment) {
    while (true) {
      long word = read(getSegmentOffset(segment));
      if ((int) word < UNPINNED) {
        return NONE;
      }
      if (replaceState(segment, word, getVersion(word), (int) word + 1)) {
        return getVersion(word);
      }
    }
  }

  void unpin(int segment, int version) {
    long word;
    do {
      word = read(getSegmentOffset(segment));
    } while (getVersion(word) == version && !replaceState(segment, word, version, (int) word - 1));
  }

  /** Returns the version whose file the caller must delete, or NONE. */
  int evict(int segment) {
    long word = read(getSegmentOffset(segment));
    int version = getVersion(word);
    return (int) word != ABSENT
            && replaceState(segment, word, (version + 1) & Integer.MAX_VALUE, ABSENT)
        ? version
        : NONE;
  }

  boolean isCurrent(int segment, int version) {
    return getVersion(read(getSegmentOffset(segment))) == version;
  }

  void recordWrite(int segment) {
    increment(getSegmentOffset(segment) + Long.BYTES);
  }

  long getWriteCount(int segment) {
    return read(getSegmentOffset(segment) + Long.BYTES);
  }

  /** Replaces the oldest location in the bucket of {@code hash}. */
  void addLocation(long hash, int location) {
    int position = Math.floorMod(increment(getBucketOffset(hash)), BUCKET_SIZE);
    LONGS.setVolatile(
        memory, getLocationOffset(hash, position), pack((int) (hash >>> Integer.SIZE), location));
  }

  /** Returns a location that may hold the key with {@code hash}, or NONE. */
  int getLocation(long hash, int position) {
    long word = read(getLocationOffset(hash, position));
    return word >>> Integer.SIZE == hash >>> Integer.SIZE ? (int) word : NONE;
  }

  private boolean replaceState(int segment, long expectedWord, int version, int state) {
    return LONGS.compareAndSet(
        memory, getSegmentOffset(segment), expectedWord, pack(version, state));
  }

  private long read(int offset) {
    return (long) LONGS.getVolatile(memory, offset);
  }

  private long increment(int offset) {
    return (long) LONGS.getAndAdd(memory, offset, 1L);
  }

  private static long pack(int high, int low) {
    return (long) high << Integer.SIZE | low;
  }

  private static int getVersion(long word) {
    return (int) (word >>> Integer.SIZE);
  }

  private static int getSegmentOffset(int segment) {
    return LINE_BYTES * (1 + segment);
  }

  private static int getBucketOffset(long hash) {
    return LINE_BYTES * (1 + SEGMENT_COUNT + ((int) hash & (BUCKET_COUNT - 1)));
  }

  private static int getLocationOffset(long hash, int position) {
    return getBucketOffset(hash) + Long.BYTES * (1 + position);
  }
}
