package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes straight to a channel's socket, which spares a pass through Netty's pipeline and outbound
 * queue. That queue gets only the bytes that the socket does not accept, and all bytes under NIO.
 */
final class SocketWriter implements ByteSink {
  private final Channel channel;
  private final @Nullable Socket socket;

  SocketWriter(Channel channel) {
    this.channel = channel;
    socket = SocketBackend.findNativeSocket(channel);
  }

  @Override
  public void writeBytes(ByteBuffer... parts) throws IOException {
    // The channel's water mark makes it writable only while its outbound queue is empty.
    if (socket != null && channel.isWritable() && socket.isOpen()) {
      if (parts.length == 1) {
        skipBytes(parts, socket.send(parts[0], parts[0].position(), parts[0].limit()));
      } else {
        skipBytes(parts, socket.writev(parts, 0, parts.length, Integer.MAX_VALUE));
      }
    }
    int byteCount = 0;
    for (ByteBuffer part : parts) {
      byteCount += part.remaining();
    }
    if (byteCount > 0) {
      ByteBuf remainder = channel.alloc().directBuffer(byteCount, byteCount);
      for (ByteBuffer part : parts) {
        remainder.writeBytes(part);
      }
      channel.writeAndFlush(remainder, channel.voidPromise());
    }
  }

  @Override
  public void endStream() {}

  private static void skipBytes(ByteBuffer[] parts, long byteCount) {
    long remainingCount = byteCount;
    for (ByteBuffer part : parts) {
      int count = (int) Math.min(remainingCount, part.remaining());
      part.position(part.position() + count);
      remainingCount -= count;
    }
  }
}
