package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Joins the frames of one connection into few writes. Small frames are copied into a buffer that
 * stays in the CPU cache, and share a system call and a TLS record. A large body is not copied.
 */
final class FrameEncoder {
  private static final int MAX_COPIED_BODY_BYTES = 12 << 10;

  private final ByteSink sink;
  private final ByteBuffer batch;
  private final boolean hasChecksums;

  /** Other encoders may use {@code batch} after each {@link #flushBatch}. */
  FrameEncoder(ByteSink sink, ByteBuffer batch, boolean hasChecksums) {
    this.hasChecksums = hasChecksums;
    this.sink = sink;
    this.batch = batch;
  }

  /** Returns a single frame that shares {@code content}, for a write through Netty's pipeline. */
  static ByteBuf wrapFrame(ByteBuf content, boolean hasChecksums) {
    int length = content.readableBytes();
    return hasChecksums
        ? Unpooled.wrappedBuffer(
            Unpooled.copyInt(length, ~length),
            content,
            Unpooled.copyInt(FrameChecksum.computeChecksum(content.nioBuffers())))
        : Unpooled.wrappedBuffer(Unpooled.copyInt(length), content);
  }

  /** Consumes {@code body}. */
  void writeFrame(byte[] header, ByteBuffer body) throws IOException {
    int length = header.length + body.remaining();
    writePrefix(length);
    if (hasChecksums) {
      int checksum = FrameChecksum.computeChecksum(ByteBuffer.wrap(header), body);
      writePrefix(~length);
      writeContent(header, body);
      writePrefix(checksum);
    } else {
      writeContent(header, body);
    }
  }

  private void writeContent(byte[] header, ByteBuffer body) throws IOException {
    if (header.length <= batch.remaining()) {
      batch.put(header);
    } else {
      copyBytes(ByteBuffer.wrap(header));
    }
    if (body.remaining() > MAX_COPIED_BODY_BYTES && body.isDirect()) {
      writeBatch(batch.flip(), body);
    } else {
      copyBytes(body);
    }
  }

  /** Writes one of the negative lengths of {@link FrameDecoder}. */
  void writeNotice(int notice) throws IOException {
    writePrefix(notice);
    flushBatch();
  }

  void flushBatch() throws IOException {
    if (batch.position() > 0) {
      writeBatch(batch.flip());
    }
  }

  /** Drops the bytes of a failed write, which the next user of the batch would send. */
  void discardBatch() {
    batch.clear();
  }

  void endStream() throws IOException {
    sink.endStream();
  }

  private void writePrefix(int prefix) throws IOException {
    if (batch.remaining() < FrameDecoder.PREFIX_BYTES) {
      flushBatch();
    }
    batch.putInt(prefix);
  }

  private void copyBytes(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      if (!batch.hasRemaining()) {
        flushBatch();
      }
      int limit = source.limit();
      batch.put(source.limit(Math.min(limit, source.position() + batch.remaining())));
      source.limit(limit);
    }
  }

  private void writeBatch(ByteBuffer... parts) throws IOException {
    try {
      sink.writeBytes(parts);
    } finally {
      batch.clear();
    }
  }
}
