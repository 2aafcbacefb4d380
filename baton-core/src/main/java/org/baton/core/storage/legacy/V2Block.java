package org.baton.core.storage.legacy;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A block inside an entry. All integers are big-endian.
 *
 * <pre>
 * offset  size    field
 *      0     4    CRC32C of all following bytes
 *      4     4    compression of the messages: 0 none, 1 an LZ4 block, 2 a Zstandard frame
 *      8     8    writer id
 *     16     8    sequence in the writer's lane
 *     24     4    run count
 *     28    24    per run: sender id (8), first sequence (8), message count (4), byte count (4)
 *    ...          per run, per message: length (4), payload
 * </pre>
 */
public record V2Block(
    Compression compression, long writerId, long sequence, List<Run> runs, ByteBuffer messages) {
  public enum Compression {
    NONE,
    LZ4,
    ZSTD
  }

  public record Run(long senderId, long firstSequence, int messageCount, int byteCount) {}

  /** Skips the checksum, because that of the entry covers the same bytes. */
  public static V2Block parse(ByteBuf bytes) {
    bytes.skipBytes(Integer.BYTES);
    Compression compression = Compression.values()[bytes.readInt()];
    long writerId = bytes.readLong();
    long sequence = bytes.readLong();
    List<Run> runs = new ArrayList<>();
    for (int remaining = bytes.readInt(); remaining > 0; remaining--) {
      runs.add(new Run(bytes.readLong(), bytes.readLong(), bytes.readInt(), bytes.readInt()));
    }
    return new V2Block(compression, writerId, sequence, runs, bytes.nioBuffer());
  }
}
