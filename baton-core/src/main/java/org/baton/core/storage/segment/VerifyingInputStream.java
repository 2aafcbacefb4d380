package org.baton.core.storage.segment;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.baton.core.storage.segment.RecordHeader.RecordKind;
import org.baton.core.storage.segment.RecordReader.FileRecord;

/** Reads what an {@link AtomicOutputStream} wrote. Returns only bytes whose checksum matches. */
final class VerifyingInputStream extends InputStream {
  private final RecordReader reader;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private boolean ended;

  VerifyingInputStream(RecordReader reader) {
    this.reader = reader;
  }

  @Override
  public int read() throws IOException {
    return fillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    if (length > 0 && !fillChunk()) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(bytes, offset, count);
    return count;
  }

  /** Returns false at the end of the file. */
  private boolean fillChunk() throws IOException {
    while (!chunk.hasRemaining() && !ended) {
      FileRecord next = reader.readRecord();
      if (next == null || (next.kind() != RecordKind.DATA && next.kind() != RecordKind.END)) {
        throw reader.createInvalidRecordError();
      }
      ended = next.kind() == RecordKind.END;
      chunk = next.payload();
    }
    return !ended;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
