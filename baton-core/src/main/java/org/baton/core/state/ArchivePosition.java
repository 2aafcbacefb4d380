package org.baton.core.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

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

  public static ArchivePosition readFrom(DataInput input) throws IOException {
    return new ArchivePosition(input.readLong(), input.readLong());
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeLong(slotIndex);
    output.writeLong(lastIndex);
  }

  public boolean isAfter(ArchivePosition other) {
    return slotIndex > other.slotIndex;
  }

  @Override
  public String toString() {
    return "slot " + slotIndex + " (index " + lastIndex + ")";
  }
}
