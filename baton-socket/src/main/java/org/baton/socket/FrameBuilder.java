package org.baton.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.baton.api.Peer;

/** Encodes consecutive frames into a buffer that grows as needed. */
final class FrameBuilder {
  private ByteBuffer buffer = ByteBuffer.allocate(64);
  private int frameOffset;

  FrameBuilder() {}

  FrameBuilder(FrameType type) {
    startFrame(type);
  }

  FrameBuilder startFrame(FrameType type) {
    frameOffset = buffer.position();
    reserveBytes(Frame.HEADER_BYTES).putInt(0).put(type.code);
    return this;
  }

  FrameBuilder putBoolean(boolean value) {
    extendBody(1).put((byte) (value ? 1 : 0));
    return this;
  }

  FrameBuilder putInt(int value) {
    extendBody(Integer.BYTES).putInt(value);
    return this;
  }

  FrameBuilder putLong(long value) {
    extendBody(Long.BYTES).putLong(value);
    return this;
  }

  /** Consumes the remaining bytes of {@code bytes}, and writes no length before them. */
  FrameBuilder putBytes(ByteBuffer bytes) {
    extendBody(bytes.remaining()).put(bytes);
    return this;
  }

  FrameBuilder putString(String value) {
    return putString(value.getBytes(UTF_8));
  }

  FrameBuilder putString(byte[] utf8) {
    extendBody(Integer.BYTES + utf8.length).putInt(utf8.length).put(utf8);
    return this;
  }

  FrameBuilder putPeer(Peer peer) {
    putLong(peer.id());
    return putString(peer.name()).putString(peer.host()).putString(peer.address());
  }

  /** Appends the complete frames of {@code other}. */
  void addFrames(FrameBuilder other) {
    reserveBytes(other.getByteCount()).put(other.toBuffer());
  }

  int getByteCount() {
    return buffer.position();
  }

  /** The result shares its content with this builder. */
  ByteBuffer toBuffer() {
    return buffer.slice(0, buffer.position());
  }

  void clear() {
    buffer.clear();
  }

  private ByteBuffer extendBody(int byteCount) {
    int bodyBytes = buffer.position() + byteCount - frameOffset - Frame.HEADER_BYTES;
    return reserveBytes(byteCount).putInt(frameOffset, bodyBytes);
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer = ByteBuffer.allocate(2 * buffer.position() + byteCount).put(buffer.flip());
    }
    return buffer;
  }
}
