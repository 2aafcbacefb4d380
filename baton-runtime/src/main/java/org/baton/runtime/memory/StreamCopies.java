package org.baton.runtime.memory;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Copies the spool's buffers through streams. The interrupt of a thread that uses a channel waits
 * for its running call, so a hung temporary directory would hold up a member's termination.
 */
final class StreamCopies {
  private static final int CHUNK_BYTES = 64 << 10;

  private StreamCopies() {}

  static void writeParts(List<ByteBuffer> parts, DataOutput output) throws IOException {
    byte[] chunk = new byte[CHUNK_BYTES];
    for (ByteBuffer part : parts) {
      while (part.hasRemaining()) {
        int byteCount = Math.min(part.remaining(), CHUNK_BYTES);
        part.get(chunk, 0, byteCount);
        output.write(chunk, 0, byteCount);
      }
    }
  }

  /** Throws {@link java.io.EOFException} if {@code input} ends before {@code target} is full. */
  static void fillBuffer(DataInput input, ByteBuffer target) throws IOException {
    byte[] chunk = new byte[CHUNK_BYTES];
    while (target.hasRemaining()) {
      int byteCount = Math.min(target.remaining(), CHUNK_BYTES);
      input.readFully(chunk, 0, byteCount);
      target.put(chunk, 0, byteCount);
    }
  }
}
