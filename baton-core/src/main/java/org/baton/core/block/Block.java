package org.baton.core.block;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.baton.api.Compression;
import org.baton.core.platform.Network;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.jspecify.annotations.Nullable;

/**
 * The runs that one writer packed together. All integers are big-endian.
 *
 * <pre>
 * offset  size    field
 *      0     4    CRC32C of all following bytes
 *      4     2    1 if the run headers are tagged, which needs feature level 2; otherwise 0
 *      6     2    compression of the messages: 0 none, 1 an LZ4 block, 2 a Zstandard frame
 *      8     8    writer id
 *     16     8    sequence in the writer's lane
 *     24     4    run count
 *     28    32    per run: sender id (8), first sequence (8), message count (4), byte count (4),
 *                 timestamp in microseconds since 1970 (8); if tagged, also the {@linkplain
 *                 NamedRuns tag} (8) and the last message's number (8)
 *    ...          per run, per message: length (4), payload
 * </pre>
 *
 * <p>The run headers let the protocol thread order a block without decompressing its messages.
 */
public final class Block {
  /** An estimate of the objects that a retained block keeps on the heap. */
  public static final long HEAP_BYTES = 1024;

  private static final int TAGGED_OFFSET = 4;
  private static final int COMPRESSION_OFFSET = 6;
  private static final int WRITER_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 16;
  private static final int RUN_COUNT_OFFSET = 24;
  private static final int HEADER_BYTES = 28;
  private static final int RUN_HEADER_BYTES = 32;
  private static final int TAG_BYTES = 16;
  private static final int RUN_BYTE_COUNT_OFFSET = 20;
  private static final int RUN_TIMESTAMP_OFFSET = 24;
  private static final Compression[] COMPRESSIONS = Compression.values();
  static final ByteBufAllocator HEAP_ALLOCATOR = new UnpooledByteBufAllocator(false);

  /** One entry of the run table. */
  public record RunHeader(
      long senderId, long firstSequence, int messageCount, int byteCount, long timestampMicros) {
    private void writeTo(ByteBuf bytes) {
      bytes.writeLong(senderId).writeLong(firstSequence).writeInt(messageCount).writeInt(byteCount);
      bytes.writeLong(timestampMicros);
    }
  }

  /** A copy of the bytes before the messages, which stays valid after the block's release. */
  private record HeaderCopy(BlockId id, ByteBuffer bytes) implements BlockHeader {
    @Override
    public BlockId getId() {
      return id;
    }

    @Override
    public int getRunCount() {
      return bytes.getInt(RUN_COUNT_OFFSET);
    }

    @Override
    public long getSenderId(int runIndex) {
      return bytes.getLong(getRunHeaderOffset(bytes, runIndex));
    }

    @Override
    public long getTimestampMicros(int runIndex) {
      return bytes.getLong(getRunHeaderOffset(bytes, runIndex) + RUN_TIMESTAMP_OFFSET);
    }

    @Override
    public int getByteCount(int runIndex) {
      return bytes.getInt(getRunHeaderOffset(bytes, runIndex) + RUN_BYTE_COUNT_OFFSET);
    }
  }

  private final BlockId id;
  private final ByteBuf bytes;
  private final ByteBuffer view;
  private final Compression compression;
  private final int runHeaderBytes;

  /** Where each run starts in the uncompressed messages, followed by where the last one ends. */
  private final int[] runOffsets;

  /** The compressed form of a block from shared memory. It saves the archive a compression. */
  private @Nullable ByteBuf compressedBytes;

  /** Present if no reference count protects the bytes, which must then be copied to be retained. */
  private @Nullable ByteBufAllocator copyAllocator;

  private Block(ByteBuf bytes, ByteBuffer view) {
    this.bytes = bytes;
    this.view = view;
    this.id = new BlockId(view.getLong(WRITER_OFFSET), view.getLong(SEQUENCE_OFFSET));
    this.compression = COMPRESSIONS[view.getShort(COMPRESSION_OFFSET)];
    this.runHeaderBytes = getRunHeaderBytes(view.getShort(TAGGED_OFFSET) != 0);
    this.runOffsets = new int[view.getInt(RUN_COUNT_OFFSET) + 1];
    long messageBytes = 0;
    for (int i = 1; i < runOffsets.length; i++) {
      messageBytes +=
          Integer.toUnsignedLong(view.getInt(getRunHeaderOffset(i - 1) + RUN_BYTE_COUNT_OFFSET));
      runOffsets[i] = (int) messageBytes;
    }
    if (isCompressed()
        ? messageBytes > Network.MAX_FRAME_BYTES
        : messageBytes != view.limit() - getMessagesOffset()) {
      throw new MalformedMessageException(
          id + " has " + view.limit() + " bytes, but its runs claim " + messageBytes);
    }
  }

  /** Creates the block in which runs travel to their writer. Its lane sequence is 0. */
  public static Block wrap(
      long nodeId, List<SealedRun> runs, long timestampMicros, ByteBufAllocator allocator) {
    boolean isTagged = false;
    int messageBytes = 0;
    for (SealedRun run : runs) {
      isTagged |= run.getTag() != NamedRuns.UNNAMED;
      messageBytes += run.getByteCount();
    }
    ByteBuf bytes =
        writeHeader(new BlockId(nodeId, 0), isTagged, runs.size(), messageBytes, allocator);
    for (SealedRun run : runs) {
      new RunHeader(
              run.getSenderId(),
              run.getFirstSequence(),
              run.getMessageCount(),
              run.getByteCount(),
              timestampMicros)
          .writeTo(bytes);
      if (isTagged) {
        bytes.writeLong(run.getTag()).writeLong(run.findLastNumber());
      }
    }
    runs.forEach(run -> bytes.writeBytes(run.getMessages()));
    return seal(bytes);
  }

  /** Creates a block with all runs of the uncompressed {@code parts}, in order. */
  public static Block merge(BlockId id, List<Block> parts, ByteBufAllocator allocator) {
    int runCount = 0;
    int messageBytes = 0;
    boolean isTagged = false;
    for (Block part : parts) {
      runCount += part.getRunCount();
      messageBytes += part.getMessageBytes();
      isTagged |= part.isTagged();
    }
    ByteBuf bytes = writeHeader(id, isTagged, runCount, messageBytes, allocator);
    for (Block part : parts) {
      part.copyRunHeaders(isTagged, bytes);
    }
    for (Block part : parts) {
      part.copyRange(part.getMessagesOffset(), part.getByteCount(), bytes);
    }
    return seal(bytes);
  }

  /** Creates a block on the heap from {@code messages}, which have {@code compression} already. */
  public static Block assemble(
      BlockId id, List<RunHeader> runs, Compression compression, ByteBuffer messages) {
    ByteBuf bytes = writeHeader(id, false, runs.size(), messages.remaining(), HEAP_ALLOCATOR);
    runs.forEach(run -> run.writeTo(bytes));
    return seal(bytes.setShort(COMPRESSION_OFFSET, compression.ordinal()).writeBytes(messages));
  }

  /** Reads a block's id without verifying the block. */
  public static BlockId peekId(ByteBuf bytes) {
    requireHeader(bytes);
    int start = bytes.readerIndex();
    return new BlockId(
        bytes.getLong(start + WRITER_OFFSET), bytes.getLong(start + SEQUENCE_OFFSET));
  }

  /** Tells whether a result of {@link #sliceBytes} is compressed, without verifying it. */
  public static boolean peekIsCompressed(ByteBuffer bytes) {
    return COMPRESSIONS[bytes.getShort(bytes.position() + COMPRESSION_OFFSET)] != Compression.NONE;
  }

  /** Verifies a received block, and retains {@code bytes}. */
  public static Block parse(ByteBuf bytes) {
    requireHeader(bytes);
    ByteBuffer view = bytes.nioBuffer().slice();
    if (view.getInt(0) != computeChecksum(view)) {
      throw new MalformedMessageException(peekId(bytes) + " has a wrong checksum");
    }
    int compression = view.getShort(COMPRESSION_OFFSET);
    int runCount = view.getInt(RUN_COUNT_OFFSET);
    int tagged = view.getShort(TAGGED_OFFSET);
    if ((tagged & ~1) != 0
        || compression < 0
        || compression >= COMPRESSIONS.length
        || runCount < 0
        || runCount > (view.limit() - HEADER_BYTES) / getRunHeaderBytes(tagged != 0)) {
      throw new MalformedMessageException(
          peekId(bytes)
              + " has compression "
              + view.getInt(TAGGED_OFFSET)
              + " and "
              + runCount
              + " runs");
    }
    Block block = new Block(bytes, view);
    bytes.retain();
    return block;
  }

  /** Verifies a copy of {@code bytes} on the heap. The block needs no release. */
  public static Block parseCopy(ByteBuffer bytes) {
    return parse(HEAP_ALLOCATOR.buffer(bytes.remaining()).writeBytes(bytes));
  }

  /** Takes ownership of what {@link #writeShared} wrote on this host, without verifying it. */
  static Block adopt(ByteBuf bytes) {
    int end = bytes.readableBytes() - Integer.BYTES;
    int uncompressedByteCount = bytes.getInt(end);
    ByteBuf uncompressed = bytes.slice(0, uncompressedByteCount);
    Block block = new Block(uncompressed, uncompressed.nioBuffer().slice());
    if (uncompressedByteCount < end) {
      block.compressedBytes = bytes.slice(uncompressedByteCount, end - uncompressedByteCount);
    }
    return block;
  }

  /**
   * Presents what {@link #writeShared} or {@link #writeCompact} wrote, for as long as {@code bytes}
   * stay intact.
   */
  public static Block borrow(ByteBuffer bytes, ByteBufAllocator copyAllocator) {
    Block block = adopt(Unpooled.wrappedBuffer(bytes));
    block.copyAllocator = copyAllocator;
    return block;
  }

  /**
   * Fills {@code target}, which has {@link #getSharedByteCount} bytes, with the uncompressed block,
   * the compressed block if there is one, and the size of the former.
   */
  public void writeShared(ByteBuffer target) {
    writeShared(target, this);
  }

  /** {@code source} is any form of this block. */
  void writeShared(ByteBuffer target, Block source) {
    ByteBuffer uncompressed = target.slice(0, getUncompressedByteCount());
    source.writeUncompressed(uncompressed);
    if (isCompressed()) {
      target.put(uncompressed.limit(), view, 0, getByteCount());
    }
    target.putInt(target.limit() - Integer.BYTES, uncompressed.limit());
  }

  /** Like {@link #writeShared}, with this block as it is in place of the uncompressed one. */
  public void writeCompact(ByteBuffer target) {
    target.put(0, view, 0, getByteCount()).putInt(getByteCount(), getByteCount());
  }

  public int getCompactByteCount() {
    return getByteCount() + Integer.BYTES;
  }

  private void writeUncompressed(ByteBuffer target) {
    if (!isCompressed()) {
      target.put(0, view, 0, getByteCount());
      return;
    }
    target
        .put(0, view, 0, getMessagesOffset())
        .putShort(COMPRESSION_OFFSET, (short) Compression.NONE.ordinal());
    Compressors.decompress(
        compression, sliceMessages(), target.slice(getMessagesOffset(), getMessageBytes()));
    target.putInt(0, computeChecksum(target));
  }

  public int getSharedByteCount() {
    return getUncompressedByteCount() + (isCompressed() ? getByteCount() : 0) + Integer.BYTES;
  }

  /** Returns a compressed copy of this uncompressed block. */
  Block compress(Compression algorithm, ByteBufAllocator allocator) {
    int capacity = Compressors.getMaxCompressedBytes(getMessageBytes());
    // A compressor needs two buffers of one kind, and a parsed copy is on the heap.
    ByteBuf scratch = (view.isDirect() ? allocator : HEAP_ALLOCATOR).buffer(capacity, capacity);
    try {
      scratch.writerIndex(
          Compressors.compress(algorithm, sliceMessages(), scratch.nioBuffer(0, capacity)));
      int byteCount = getMessagesOffset() + scratch.readableBytes();
      ByteBuf copy = allocator.buffer(byteCount, byteCount);
      copyRange(0, getMessagesOffset(), copy);
      return seal(copy.setShort(COMPRESSION_OFFSET, algorithm.ordinal()).writeBytes(scratch));
    } finally {
      scratch.release();
    }
  }

  /** Returns an uncompressed copy. {@code allocator} must supply buffers of this block's kind. */
  public Block decompress(ByteBufAllocator allocator) {
    int byteCount = getUncompressedByteCount();
    ByteBuf copy = allocator.buffer(byteCount, byteCount);
    try {
      writeUncompressed(copy.nioBuffer(0, byteCount).slice());
      return new Block(copy.writerIndex(byteCount).retain(), copy.nioBuffer().slice());
    } finally {
      copy.release();
    }
  }

  /** Returns a copy under {@code newId}, with the same compression. */
  public Block copyWithId(BlockId newId, ByteBufAllocator allocator) {
    ByteBuf copy = allocator.buffer(getByteCount(), getByteCount());
    copyRange(0, getByteCount(), copy);
    return seal(copy, newId);
  }

  /** Passes the bytes of a result of {@link #wrap} on to a block with {@code newId}. */
  public Block replaceId(BlockId newId) {
    return seal(bytes, newId);
  }

  /** Returns the uncompressed messages in a new buffer. */
  ByteBuf decompressMessages() {
    int byteCount = getMessageBytes();
    ByteBufAllocator allocator = Objects.requireNonNullElse(copyAllocator, bytes.alloc());
    // A decompressor needs two buffers of one kind.
    ByteBuf messages = (view.isDirect() ? allocator : HEAP_ALLOCATOR).buffer(byteCount, byteCount);
    try {
      Compressors.decompress(compression, sliceMessages(), messages.nioBuffer(0, byteCount));
      return messages.writerIndex(byteCount).retain();
    } finally {
      messages.release();
    }
  }

  public BlockId getId() {
    return id;
  }

  public BlockHeader copyHeader() {
    return new HeaderCopy(
        id, ByteBuffer.allocate(getMessagesOffset()).put(0, view, 0, getMessagesOffset()));
  }

  public int getRunCount() {
    return runOffsets.length - 1;
  }

  public long getSenderId(int runIndex) {
    return view.getLong(getRunHeaderOffset(runIndex));
  }

  public long getFirstSequence(int runIndex) {
    return view.getLong(getRunHeaderOffset(runIndex) + 8);
  }

  public int getMessageCount(int runIndex) {
    return view.getInt(getRunHeaderOffset(runIndex) + 16);
  }

  /** See {@link NamedRuns}. */
  public long getTag(int runIndex) {
    return isTagged() ? peekTag(view, runIndex) : NamedRuns.UNNAMED;
  }

  /** Returns the number of a named run's last message. */
  public long getLastNumber(int runIndex) {
    return peekLastNumber(view, runIndex);
  }

  /** Like {@link #getTag}, for a named run in the bytes of {@link #writeShared}. */
  public static long peekTag(ByteBuffer block, int runIndex) {
    return block.getLong(getRunHeaderOffset(block, runIndex) + RUN_HEADER_BYTES);
  }

  /** Like {@link #getLastNumber}, in the bytes of {@link #writeShared}. */
  public static long peekLastNumber(ByteBuffer block, int runIndex) {
    return block.getLong(getRunHeaderOffset(block, runIndex) + RUN_HEADER_BYTES + Long.BYTES);
  }

  /** Returns where a run starts in the uncompressed messages. The run count gives their end. */
  int getRunOffset(int runIndex) {
    return runOffsets[runIndex];
  }

  public boolean isCompressed() {
    return compression != Compression.NONE;
  }

  /** Returns the messages as they are stored, which may be compressed. Thread-safe. */
  ByteBuffer sliceMessages() {
    return view.slice(getMessagesOffset(), view.limit() - getMessagesOffset());
  }

  public int getUncompressedByteCount() {
    return getMessagesOffset() + getMessageBytes();
  }

  public int getByteCount() {
    return view.limit();
  }

  /** Returns the size in which the block travelled, and in which the nodes retain it. */
  public int getStoredByteCount() {
    return compressedBytes == null ? getByteCount() : compressedBytes.readableBytes();
  }

  /** Returns the whole block, for {@link #parseCopy}. Thread-safe. */
  public ByteBuffer sliceBytes() {
    return view.slice(0, view.limit());
  }

  public ByteBuf getBytes() {
    return bytes;
  }

  /** Returns the smallest form at hand, which stays valid until any thread releases it. */
  public Block retainSmallestForm() {
    ByteBuf source = Objects.requireNonNullElse(compressedBytes, bytes);
    ByteBuf smallest =
        copyAllocator == null
            ? source.retain()
            : copyAllocator.buffer(source.readableBytes()).writeBytes(source.nioBuffer());
    return new Block(smallest, smallest.nioBuffer().slice());
  }

  /** Returns the bytes of the smallest form at hand, without a copy. */
  public ByteBuffer sliceSmallestForm() {
    return Objects.requireNonNullElse(compressedBytes, bytes).nioBuffer().slice();
  }

  /** Keeps a block of the store valid until one more {@link #release}. Thread-safe. */
  public void retain() {
    bytes.retain();
  }

  public void release() {
    bytes.release();
  }

  private int getMessagesOffset() {
    return getRunHeaderOffset(getRunCount());
  }

  private int getMessageBytes() {
    return runOffsets[getRunCount()];
  }

  private boolean isTagged() {
    return runHeaderBytes > RUN_HEADER_BYTES;
  }

  private void copyRunHeaders(boolean needsTags, ByteBuf destination) {
    if (needsTags == isTagged()) {
      copyRange(HEADER_BYTES, getMessagesOffset(), destination);
      return;
    }
    for (int index = 0; index < getRunCount(); index++) {
      copyRange(getRunHeaderOffset(index), getRunHeaderOffset(index + 1), destination);
      destination.writeZero(TAG_BYTES);
    }
  }

  private void copyRange(int start, int end, ByteBuf destination) {
    destination.writeBytes(bytes, bytes.readerIndex() + start, end - start);
  }

  private static ByteBuf writeHeader(
      BlockId id, boolean isTagged, int runCount, int messageBytes, ByteBufAllocator allocator) {
    int byteCount = HEADER_BYTES + runCount * getRunHeaderBytes(isTagged) + messageBytes;
    ByteBuf bytes = allocator.buffer(byteCount, byteCount);
    bytes.writeInt(0).writeShort(isTagged ? 1 : 0).writeShort(Compression.NONE.ordinal());
    return bytes.writeLong(id.writerId()).writeLong(id.sequence()).writeInt(runCount);
  }

  private static Block seal(ByteBuf bytes, BlockId id) {
    return seal(
        bytes.setLong(WRITER_OFFSET, id.writerId()).setLong(SEQUENCE_OFFSET, id.sequence()));
  }

  private static Block seal(ByteBuf bytes) {
    ByteBuffer view = bytes.nioBuffer().slice();
    return new Block(bytes.setInt(0, computeChecksum(view)), view);
  }

  private int getRunHeaderOffset(int runIndex) {
    return HEADER_BYTES + runIndex * runHeaderBytes;
  }

  private static int getRunHeaderOffset(ByteBuffer block, int runIndex) {
    return HEADER_BYTES + runIndex * getRunHeaderBytes(block.getShort(TAGGED_OFFSET) != 0);
  }

  private static int getRunHeaderBytes(boolean isTagged) {
    return RUN_HEADER_BYTES + (isTagged ? TAG_BYTES : 0);
  }

  private static void requireHeader(ByteBuf bytes) {
    if (bytes.readableBytes() < HEADER_BYTES) {
      throw new MalformedMessageException("a block of " + bytes.readableBytes() + " bytes");
    }
  }

  private static int computeChecksum(ByteBuffer view) {
    CRC32C checksum = new CRC32C();
    checksum.update(view.duplicate().position(TAGGED_OFFSET));
    return (int) checksum.getValue();
  }
}
