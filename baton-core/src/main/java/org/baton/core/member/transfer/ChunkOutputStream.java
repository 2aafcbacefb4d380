package org.baton.core.member.transfer;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Objects;

/** Cuts a stream into the chunks of a {@link Spool}. */
final class ChunkOutputStream extends OutputStream {
  /** Receives consecutive chunks, and owns them. */
  @FunctionalInterface
  interface Sink {
    void writeChunk(int chunkIndex, byte[] chunk) throws IOException;
  }

  private final Sink sink;
  private byte[] buffer = new byte[256];
  private int length;
  private int chunkIndex;

  ChunkOutputStream(Sink sink) {
    this.sink = sink;
  }

  @Override
  public void write(int value) throws IOException {
    buffer[length++] = (byte) value;
    advanceIfFull();
  }

  @Override
  public void write(byte[] bytes, int offset, int byteCount) throws IOException {
    Objects.checkFromIndexSize(offset, byteCount, bytes.length);
    for (int end = offset + byteCount; offset < end; ) {
      int copiedBytes = Math.min(end - offset, buffer.length - length);
      System.arraycopy(bytes, offset, buffer, length, copiedBytes);
      offset += copiedBytes;
      length += copiedBytes;
      advanceIfFull();
    }
  }

  /** Writes the last chunk. A writer may call {@link #close} and then fail, so that does not. */
  void finish() throws IOException {
    sink.writeChunk(chunkIndex, Arrays.copyOf(buffer, length));
  }

  private void advanceIfFull() throws IOException {
    if (length == Spool.CHUNK_BYTES) {
      sink.writeChunk(chunkIndex++, buffer);
      buffer = new byte[Spool.CHUNK_BYTES];
      length = 0;
    } else if (length == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(4 * length, Spool.CHUNK_BYTES));
    }
  }
}
