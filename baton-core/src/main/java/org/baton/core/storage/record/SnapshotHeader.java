package org.baton.core.storage.record;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import org.baton.core.slot.SenderNames;
import org.baton.core.state.GroupState;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.Since;

/**
 * The group's part of an archived snapshot. The application's bytes follow it.
 *
 * @param senderSequences the last message of each voter, by member id
 * @param timeMicros the group time
 * @param lastEntrySlot the last slot of the snapshot that archives store; later ones are empty
 */
public record SnapshotHeader(
    GroupState state,
    Map<Long, Long> senderSequences,
    WithheldSwaps withheldSwaps,
    @Since(2) long timeMicros,
    @Since(2) SenderNames names,
    @Since(2) long lastEntrySlot) {
  private static final Codec<SnapshotHeader> CODEC = Codec.of(SnapshotHeader.class);

  /** Precedes the length. Format 2 starts with the length, which is never negative. */
  private static final int FORMAT_MARKER = -3;

  public void writeTo(OutputStream output) throws IOException {
    byte[] bytes = CODEC.encode(this);
    DataOutputStream data = new DataOutputStream(output);
    data.writeInt(FORMAT_MARKER);
    data.writeInt(bytes.length);
    data.write(bytes);
  }

  public static SnapshotHeader readFrom(InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    int markerOrLength = data.readInt();
    return markerOrLength == FORMAT_MARKER
        ? CODEC.decode(data.readNBytes(data.readInt()))
        : V2Migration.decodeSnapshotHeader(data.readNBytes(markerOrLength));
  }
}
