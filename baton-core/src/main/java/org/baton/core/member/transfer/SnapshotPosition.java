package org.baton.core.member.transfer;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * A boundary between two slots. It is the header of a snapshot in transfer.
 *
 * @param slotIndex the last slot that the state includes
 * @param lastIndex the index of the last message that the state includes
 */
public record SnapshotPosition(long slotIndex, long lastIndex) {
  private static final int FORMAT_VERSION = 1;

  void writeTo(OutputStream output) throws IOException {
    DataOutputStream data = new DataOutputStream(output);
    data.writeInt(FORMAT_VERSION);
    data.writeLong(slotIndex);
    data.writeLong(lastIndex);
  }

  static SnapshotPosition readFrom(InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    int version = data.readInt();
    if (version != FORMAT_VERSION) {
      throw new IOException("snapshot format " + version + " is not " + FORMAT_VERSION);
    }
    return new SnapshotPosition(data.readLong(), data.readLong());
  }
}
