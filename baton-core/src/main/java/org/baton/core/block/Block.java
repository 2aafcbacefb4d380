package org.baton.core.block;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.BlockId;

/**
 * The runs that one writer packed together. All integers are big-endian.
 *
 * <pre>
 * offset  size    field
 *      0     4    CRC32C of all following bytes
 *      4     4    encoding of the messages: 0, uncompressed
 *      8     8    writer id
 *     16     8    sequence in the writer's lane
 *     24     4    run count
 *     28    24    per run: sender id (8), first sequence (8), message count (4), byte count (4)
 *    ...          per run, per message: length (4), payload
 * </pre>
 *
 * <p>The run headers let the protocol thread order a block without reading its messages.
 */
public final class Block {
  private static final int ENCODING_OFFSET = 4;
  private static final int WRITER_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 16;
  private static final int RUN_COUNT_OFFSET = 24;
  private static final int HEADER_BYTES = 28;
  private static final int RUN_HEADER_BYTES = 24;
  private static final int UNCOMPRESSED = 0;

  private final BlockId id;
  private final ByteBuf bytes;
  private final ByteBuffer headers;
  private final ByteBuffer deliveryBuffer;
  private final int[] runOffsets;

  private Block(ByteBuf bytes, ByteBuffer view) {
    this.bytes = bytes;
    this.headers = view;
    this.deliveryBuffer = view.asReadOnlyBuffer();
    this.id = new BlockId(view.getLong(WRITER_OFFSET), view.getLong(SEQUENCE_OFFSET));
    this.runOffsets = new int[view.getInt(RUN_COUNT_OFFSET)];
    long offset = HEADER_BYTES + (long) RUN_HEADER_BYTES * runOffsets.length;
    for (int i = 0; i < runOffsets.length; i++) {
      runOffsets[i] = (int) offset;
      offset += Integer.toUnsignedLong(view.getInt(getRunHeaderOffset(i) + 20));
    }
    if (offset != view.limit()) {
      throw new MalformedMessageException(
          id + " has " + view.limit() + " bytes, but its run headers describe " + offset);
    }
  }

  /** Creates the block in which a run travels to its writer. Its lane sequence is 0. */
  static Block wrap(long senderId, SealedRun run, ByteBufAllocator allocator) {
    int contentBytes = RUN_HEADER_BYTES + run.getByteCount();
    ByteBuf bytes = writeHeader(new BlockId(senderId, 0), 1, contentBytes, allocator);
    bytes.writeLong(senderId).writeLong(run.getFirstSequence());
    bytes.writeInt(run.getMessageCount()).writeInt(run.getByteCount());
    return seal(bytes.writeBytes(run.getMessages()));
  }

  /** Creates a block with all runs of {@code parts}, in order. */
  static Block merge(BlockId id, List<Block> parts, ByteBufAllocator allocator) {
    int runCount = 0;
    int contentBytes = 0;
    for (Block part : parts) {
      runCount += part.getRunCount();
      contentBytes += part.getByteCount() - HEADER_BYTES;
    }
    ByteBuf bytes = writeHeader(id, runCount, contentBytes, allocator);
    for (Block part : parts) {
      part.copyRange(HEADER_BYTES, getRunHeaderOffset(part.getRunCount()), bytes);
    }
    for (Block part : parts) {
      part.copyRange(getRunHeaderOffset(part.getRunCount()), part.getByteCount(), bytes);
    }
    return seal(bytes);
  }

  /** Reads a block's id without verifying the block. */
  static BlockId peekId(ByteBuf bytes) {
    requireHeader(bytes);
    int start = bytes.readerIndex();
    return new BlockId(
        bytes.getLong(start + WRITER_OFFSET), bytes.getLong(start + SEQUENCE_OFFSET));
  }

  /** Verifies a received block, and retains {@code bytes}. */
  static Block parse(ByteBuf bytes) {
    requireHeader(bytes);
    ByteBuffer view = bytes.nioBuffer().slice();
    if (view.getInt(0) != computeChecksum(view)) {
      throw new MalformedMessageException(peekId(bytes) + " has a wrong checksum");
    }
    int encoding = view.getInt(ENCODING_OFFSET);
    int runCount = view.getInt(RUN_COUNT_OFFSET);
    if (encoding != UNCOMPRESSED
        || runCount < 0
        || runCount > (view.limit() - HEADER_BYTES) / RUN_HEADER_BYTES) {
      throw new MalformedMessageException(
          peekId(bytes) + " has encoding " + encoding + " and " + runCount + " runs");
    }
    Block block = new Block(bytes, view);
    bytes.retain();
    return block;
  }

  public BlockId getId() {
    return id;
  }

  public int getRunCount() {
    return runOffsets.length;
  }

  public long getSenderId(int runIndex) {
    return headers.getLong(getRunHeaderOffset(runIndex));
  }

  public long getFirstSequence(int runIndex) {
    return headers.getLong(getRunHeaderOffset(runIndex) + 8);
  }

  public int getMessageCount(int runIndex) {
    return headers.getInt(getRunHeaderOffset(runIndex) + 16);
  }

  /** Returns where the run's messages start in {@link #getDeliveryBuffer}. */
  public int getRunOffset(int runIndex) {
    return runOffsets[runIndex];
  }

  public byte[] copyMessages(int runIndex) {
    byte[] messages = new byte[headers.getInt(getRunHeaderOffset(runIndex) + 20)];
    headers.get(runOffsets[runIndex], messages);
    return messages;
  }

  /** Returns a read-only view whose position and limit belong to the delivery thread. */
  public ByteBuffer getDeliveryBuffer() {
    return deliveryBuffer;
  }

  public int getByteCount() {
    return headers.limit();
  }

  ByteBuf getBytes() {
    return bytes;
  }

  void release() {
    bytes.release();
  }

  private void copyRange(int start, int end, ByteBuf destination) {
    destination.writeBytes(bytes, bytes.readerIndex() + start, end - start);
  }

  private static ByteBuf writeHeader(
      BlockId id, int runCount, int contentBytes, ByteBufAllocator allocator) {
    ByteBuf bytes = allocator.buffer(HEADER_BYTES + contentBytes, HEADER_BYTES + contentBytes);
    bytes.writeInt(0).writeInt(UNCOMPRESSED);
    return bytes.writeLong(id.writerId()).writeLong(id.sequence()).writeInt(runCount);
  }

  private static Block seal(ByteBuf bytes) {
    ByteBuffer view = bytes.nioBuffer().slice();
    return new Block(bytes.setInt(0, computeChecksum(view)), view);
  }

  private static int getRunHeaderOffset(int runIndex) {
    return HEADER_BYTES + runIndex * RUN_HEADER_BYTES;
  }

  private static void requireHeader(ByteBuf bytes) {
    if (bytes.readableBytes() < HEADER_BYTES) {
      throw new MalformedMessageException("a block of " + bytes.readableBytes() + " bytes");
    }
  }

  private static int computeChecksum(ByteBuffer view) {
    CRC32C checksum = new CRC32C();
    checksum.update(view.duplicate().position(ENCODING_OFFSET));
    return (int) checksum.getValue();
  }
}
