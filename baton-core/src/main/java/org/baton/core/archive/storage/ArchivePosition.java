package org.baton.core.archive.storage;

/**
 * The boundary after a slot.
 *
 * @param lastIndex the index of the last message in or before that slot
 */
public record ArchivePosition(long slotIndex, long lastIndex) {
  /** The boundary before the first slot. */
  public static final ArchivePosition ORIGIN = new ArchivePosition(0, 0);

  public ArchivePosition {
    if (slotIndex < 0 || lastIndex < 0) {
      throw new IllegalArgumentException(
          "slotIndex " + slotIndex + " or lastIndex " + lastIndex + " is negative");
    }
  }

  public boolean isAfter(ArchivePosition other) {
    return slotIndex > other.slotIndex;
  }

  @Override
  public String toString() {
    return "slot " + slotIndex + " (index " + lastIndex + ")";
  }
}
