package org.baton.core.storage.segment;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of synced zeros, which becomes an archive's next segment. Syncing an overwrite
 * writes no metadata, and takes half as long as syncing an append. See
 * journal/decisions/preallocated-segments.md.
 *
 * <p>One thread may fill it while another writes the archive.
 */
public final class SpareSegment {
  /** One more step follows, for the entry that takes a segment beyond its size. */
  private static final int STEPS_PER_SEGMENT = 64;

  private static final int MIN_STEP_BYTES = 16 << 10;

  private final Disk disk;
  private final String name;
  private final long stepBytes;
  private final long fullBytes;
  private Disk.@Nullable File file;
  private volatile long size;
  private volatile boolean isEnabled;

  SpareSegment(Disk disk, String name, long segmentBytes) {
    this.disk = disk;
    this.name = name;
    this.stepBytes = Math.max(segmentBytes / STEPS_PER_SEGMENT, MIN_STEP_BYTES);
    this.fullBytes = segmentBytes + stepBytes;
  }

  /** Is false until the archive has ended a segment, because it may never do so. Does not block. */
  public boolean needsZeros() {
    return isEnabled && size < fullBytes;
  }

  /** Adds and syncs one step of zeros. After a failure, the caller must {@link #discard} them. */
  public synchronized void addZeros() throws IOException {
    if (!needsZeros()) {
      return;
    }
    if (file == null) {
      disk.deleteFile(name);
      file = disk.createFile(name);
    }
    RecordWriter.appendZeros(file, stepBytes);
    file.sync();
    size += stepBytes;
  }

  /** Frees the file. There is no further one until the archive ends its next segment. */
  public synchronized void discard() throws IOException {
    isEnabled = false;
    size = 0;
    if (file != null) {
      try (Disk.File _ = file) {
        file = null;
        disk.deleteFile(name);
      }
    }
  }

  /** Returns a published segment, or null unless the file is complete. Never waits for a step. */
  @Nullable RecordWriter tryCreateSegment(String segmentName, ArchivePosition start)
      throws IOException {
    return size < fullBytes ? null : convertFile(segmentName, start);
  }

  void enable() {
    isEnabled = true;
  }

  private synchronized @Nullable RecordWriter convertFile(String segmentName, ArchivePosition start)
      throws IOException {
    Disk.File zeros = file;
    long zeroCount = size;
    Disk.File overwriter = zeros == null ? null : tryReopen(zeros);
    if (zeros == null || overwriter == null) {
      discard();
      return null;
    }
    file = null;
    size = 0;
    return RecordWriter.createSegment(disk, segmentName, start, name, zeros, zeroCount, overwriter);
  }

  /** Returns null if another program has deleted, truncated or linked the file. */
  private Disk.@Nullable File tryReopen(Disk.File zeros) throws IOException {
    try {
      return zeros.getSize() != size || disk.hasOtherLinks(name)
          ? null
          : disk.openForOverwriting(name);
    } catch (NoSuchFileException _) {
      return null;
    }
  }
}
