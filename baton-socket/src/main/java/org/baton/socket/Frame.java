package org.baton.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.baton.api.Member;
import org.baton.api.NamedSender;
import org.jspecify.annotations.Nullable;

/** A received frame. Each getter consumes the next field of {@code body}. */
record Frame(FrameType type, ByteBuffer body) {
  /** The body's length in 4 bytes, then the type. */
  static final int HEADER_BYTES = 5;

  /** The body of the largest {@link FrameType#SEND}. */
  static final int MAX_CLIENT_BODY_BYTES = Long.BYTES + Member.MAX_MESSAGE_BYTES;

  /** What a {@link FrameType#SEND_NAMED} may have beyond that. */
  private static final int MAX_NAMED_BYTES =
      Long.BYTES + Integer.BYTES + NamedSender.MAX_NAME_BYTES;

  /** Returns null if {@code input} ends between two frames. */
  static @Nullable Frame readFrom(InputStream input, int maxBodyBytes) throws IOException {
    byte[] header = new byte[HEADER_BYTES];
    int headerBytes = input.readNBytes(header, 0, HEADER_BYTES);
    if (headerBytes == 0) {
      return null;
    }
    if (headerBytes < HEADER_BYTES) {
      throw new ProtocolException("the stream ended inside a frame header");
    }
    long bodyBytes = Integer.toUnsignedLong(ByteBuffer.wrap(header).getInt());
    long limit =
        maxBodyBytes + (header[Integer.BYTES] == FrameType.SEND_NAMED.code ? MAX_NAMED_BYTES : 0L);
    if (bodyBytes > limit) {
      throw new ProtocolException(
          "body length " + bodyBytes + " exceeds the limit of " + limit + " bytes");
    }
    FrameType type = FrameType.fromCode(Byte.toUnsignedInt(header[Integer.BYTES]));
    byte[] body = new byte[(int) bodyBytes];
    if (input.readNBytes(body, 0, body.length) < body.length) {
      throw new ProtocolException("the stream ended inside the body of " + type);
    }
    return new Frame(type, ByteBuffer.wrap(body));
  }

  boolean getBoolean() throws ProtocolException {
    return requireBytes(1).get() != 0;
  }

  int getInt() throws ProtocolException {
    return requireBytes(Integer.BYTES).getInt();
  }

  long getLong() throws ProtocolException {
    return requireBytes(Long.BYTES).getLong();
  }

  String getString() throws ProtocolException {
    int length = getInt();
    requireBytes(Integer.toUnsignedLong(length));
    byte[] bytes = new byte[length];
    body.get(bytes);
    return new String(bytes, UTF_8);
  }

  void requireEnd() throws ProtocolException {
    if (body.hasRemaining()) {
      throw new ProtocolException(
          type + " has " + body.remaining() + " bytes after its last field");
    }
  }

  private ByteBuffer requireBytes(long byteCount) throws ProtocolException {
    if (body.remaining() < byteCount) {
      throw new ProtocolException(
          "%s has a body of %d bytes, but its field at offset %d needs %d"
              .formatted(type, body.limit(), body.position(), byteCount));
    }
    return body;
  }
}
