package org.baton.core.block;

import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.baton.api.Compression;

/** Compresses blocks while that pays, and otherwise tries only a few of them. Thread-safe. */
public final class CompressionPolicy {
  /** A smaller block fits one packet anyway. */
  private static final int MIN_BLOCK_BYTES = 1400;

  private static final double MAX_SIZE_FRACTION = 0.85;
  private static final int MAX_SKIPPED_BLOCKS = 127;

  private final ByteBufAllocator allocator;
  private final Compression compression;
  private int backoffBlocks;
  private int blocksToSkip;

  public CompressionPolicy(Compression compression, ByteBufAllocator allocator) {
    this.allocator = allocator;
    this.compression = compression;
  }

  /**
   * Like {@link #compressIfSmaller}, for a result of {@link Block#sliceBytes}. It skips no block.
   */
  public static ByteBuffer compressCopy(ByteBuffer bytes, Compression compression) {
    if (Block.peekIsCompressed(bytes)) {
      return bytes;
    }
    return new CompressionPolicy(compression, Block.HEAP_ALLOCATOR)
        .compressIfSmaller(Block.parseCopy(bytes.duplicate()))
        .sliceBytes();
  }

  /** Like {@link #compressIfSmaller}, but the result keeps {@code block} as its source. */
  public PackedBlock packBlock(Block block) {
    block.retain();
    return new PackedBlock(compressIfSmaller(block), block);
  }

  /** Returns {@code block}, or releases it and returns its compressed form. */
  public Block compressIfSmaller(Block block) {
    if (compression == Compression.NONE
        || block.isCompressed()
        || block.getByteCount() < MIN_BLOCK_BYTES
        || trySkipBlock()) {
      return block;
    }
    Block compressed = block.compress(compression, allocator);
    boolean isSmaller = compressed.getByteCount() <= MAX_SIZE_FRACTION * block.getByteCount();
    recordAttempt(isSmaller);
    (isSmaller ? block : compressed).release();
    return isSmaller ? compressed : block;
  }

  private synchronized boolean trySkipBlock() {
    if (blocksToSkip == 0) {
      return false;
    }
    blocksToSkip--;
    return true;
  }

  private synchronized void recordAttempt(boolean isSmaller) {
    backoffBlocks = isSmaller ? 0 : Math.min(2 * backoffBlocks + 1, MAX_SKIPPED_BLOCKS);
    blocksToSkip = backoffBlocks;
  }
}
