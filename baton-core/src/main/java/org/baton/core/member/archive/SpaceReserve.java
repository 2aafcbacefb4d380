package org.baton.core.member.archive;

/**
 * The free space that segments must leave for the next snapshot, because only a snapshot lets them
 * be deleted. It assumes that the state grows by at most the size of the stored messages.
 */
final class SpaceReserve {
  /** Room for the view record and its replacement, per member that it lists. */
  private static final int RECORD_BYTES_PER_MEMBER = 512;

  private static final long MIN_SLOT_LIMIT_BYTES = 32 << 10;

  private long recordBytes;
  private long lastSnapshotBytes;
  private long laterEntryBytes;
  private long coveredEntryBytes;
  private boolean isProvisional;

  /**
   * Returns an eighth of {@code usableBytes}, rounded down to a power of two so that it rarely
   * changes.
   */
  static long computeMaxSlotBytes(long usableBytes) {
    return Long.highestOneBit(Math.max(usableBytes / 8, MIN_SLOT_LIMIT_BYTES));
  }

  /** Returns how many bytes of entries may be appended to a disk with {@code usableBytes}. */
  long getAvailableBytes(long usableBytes, long firstEntryBytes) {
    long spareBytes = usableBytes - getReservedBytes();
    // No snapshot would free anything, so waiting cannot help the first entry.
    return laterEntryBytes == 0
        ? Math.max(spareBytes / 2, Math.min(spareBytes, firstEntryBytes))
        : spareBytes / 2;
  }

  /** Returns the free space in which an entry of {@code entryBytes} may be appended. */
  long getRequiredBytes(long entryBytes) {
    return getReservedBytes() + 2 * entryBytes;
  }

  SpaceMonitor.Requirement getRequirement(long entryBytes) {
    return new SpaceMonitor.Requirement(getRequiredBytes(entryBytes), lastSnapshotBytes);
  }

  private long getReservedBytes() {
    return recordBytes + (isProvisional ? 0 : lastSnapshotBytes) + laterEntryBytes;
  }

  /** A provisional generation needs no second snapshot, and its first view frees the old files. */
  void setProvisional(boolean value) {
    isProvisional = value;
  }

  void setRecordedMemberCount(int memberCount) {
    recordBytes = (long) memberCount * RECORD_BYTES_PER_MEMBER;
  }

  void recordEntries(long byteCount) {
    laterEntryBytes += byteCount;
  }

  void beginSnapshot() {
    coveredEntryBytes = laterEntryBytes;
  }

  void commitSnapshot(long byteCount) {
    lastSnapshotBytes = byteCount;
    laterEntryBytes -= coveredEntryBytes;
    coveredEntryBytes = 0;
  }
}
