package org.baton.core.storage.segment;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;

/** Writes a file that appears, complete and durable, only on {@link #commit}. */
public final class AtomicOutputStream extends OutputStream {
  private static final int CHUNK_BYTES = 64 << 10;

  private final ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
  private final RecordWriter writer;
  private final ArchivePosition position;
  private final WriteGuard guard;

  AtomicOutputStream(Disk disk, String name, ArchivePosition position) throws IOException {
    this.position = position;
    guard = new WriteGuard(name);
    writer = RecordWriter.create(disk, name, position);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    guard.checkUsable();
    for (int index = offset; index < offset + length; ) {
      int count = Math.min(offset + length - index, chunk.remaining());
      chunk.put(bytes, index, count);
      index += count;
      if (!chunk.hasRemaining()) {
        guard.runWrite(this::appendChunk);
      }
    }
  }

  private void appendChunk() throws IOException {
    writer.appendRecord(RecordKind.DATA, position, chunk.flip());
    chunk.clear();
    writer.syncIfDue();
  }

  /** Replaces any file of the same name, and closes this stream. */
  public void commit() throws IOException {
    try (this) {
      guard.runWrite(
          () -> {
            appendChunk();
            writer.appendRecord(RecordKind.END, position);
            writer.publish();
          });
    }
  }

  /** Discards the file unless it was committed. */
  @Override
  public void close() throws IOException {
    if (guard.markClosed()) {
      writer.close();
    }
  }
}
