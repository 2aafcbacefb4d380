package org.baton.core.member.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;

/** Reads a complete {@link Spool} from its start. */
final class SpoolInputStream extends InputStream {
  private final Spool spool;
  private final long byteCount;
  private final Runnable onClose;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private int nextChunkIndex;
  private boolean atLastChunk;

  SpoolInputStream(Spool spool, long byteCount, Runnable onClose) {
    this.byteCount = byteCount;
    this.spool = spool;
    this.onClose = onClose;
  }

  @Override
  public int read() throws IOException {
    return fillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int maxBytes) throws IOException {
    Objects.checkFromIndexSize(offset, maxBytes, bytes.length);
    if (maxBytes > 0 && !fillChunk()) {
      return -1;
    }
    int copiedBytes = Math.min(maxBytes, chunk.remaining());
    chunk.get(bytes, offset, copiedBytes);
    return copiedBytes;
  }

  /** Counts all unread bytes, including those in the spool's file. */
  @Override
  public int available() {
    long laterBytes = Math.max(byteCount - (long) nextChunkIndex * Spool.CHUNK_BYTES, 0);
    return (int) Math.min(laterBytes + chunk.remaining(), Integer.MAX_VALUE);
  }

  @Override
  public void close() {
    onClose.run();
  }

  private boolean fillChunk() throws IOException {
    if (!chunk.hasRemaining() && !atLastChunk) {
      byte[] bytes = spool.readChunk(nextChunkIndex++);
      atLastChunk = Spool.isLast(bytes);
      chunk = ByteBuffer.wrap(bytes);
    }
    return chunk.hasRemaining();
  }
}
