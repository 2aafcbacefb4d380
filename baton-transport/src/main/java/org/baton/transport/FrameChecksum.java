package org.baton.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC-32C that ends a handshake frame, and every frame of a connection without TLS. */
final class FrameChecksum {
  static final int BYTES = Integer.BYTES;

  private FrameChecksum() {}

  /** Returns the checksum of the remaining bytes of {@code parts}, whose positions stay. */
  static int computeChecksum(ByteBuffer... parts) {
    var checksum = new CRC32C();
    for (ByteBuffer part : parts) {
      checksum.update(part.duplicate());
    }
    return (int) checksum.getValue();
  }

  /** Tells whether the readable bytes of {@code frame} end with the checksum of the others. */
  static boolean isIntact(ByteBuf frame) {
    int contentBytes = frame.readableBytes() - BYTES;
    return contentBytes >= 0
        && frame.getInt(frame.writerIndex() - BYTES)
            == computeChecksum(frame.nioBuffer(frame.readerIndex(), contentBytes));
  }
}
