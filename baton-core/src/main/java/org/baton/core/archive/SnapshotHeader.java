package org.baton.core.archive;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import org.baton.core.state.GroupState;
import org.baton.spi.codec.Codec;

/**
 * The group's part of an archived snapshot. The application's bytes follow it.
 *
 * @param senderSequences the last message of each voter, by member id
 */
public record SnapshotHeader(GroupState state, Map<Long, Long> senderSequences) {
  private static final Codec<SnapshotHeader> CODEC = Codec.of(SnapshotHeader.class);

  void writeTo(OutputStream output) throws IOException {
    byte[] bytes = CODEC.encode(this);
    new DataOutputStream(output).writeInt(bytes.length);
    output.write(bytes);
  }

  public static SnapshotHeader readFrom(InputStream input) throws IOException {
    return CODEC.decode(input.readNBytes(new DataInputStream(input).readInt()));
  }
}
