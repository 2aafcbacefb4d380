package org.baton.core.block;

import org.baton.api.Compression;

/** Compresses a writer's blocks while that pays, and otherwise tries only a few of them. */
final class CompressionPolicy {
  /** A smaller block fits one packet anyway. */
  private static final int MIN_BLOCK_BYTES = 1400;

  private static final double MAX_SIZE_FRACTION = 0.85;
  private static final int MAX_SKIPPED_BLOCKS = 127;

  private final Compression compression;
  private int backoffBlocks;
  private int blocksToSkip;

  CompressionPolicy(Compression compression) {
    this.compression = compression;
  }

  /** Returns {@code block}, or releases it and returns its compressed form. */
  Block compressIfSmaller(Block block) {
    if (compression == Compression.NONE || block.getByteCount() < MIN_BLOCK_BYTES) {
      return block;
    }
    if (blocksToSkip > 0) {
      blocksToSkip--;
      return block;
    }
    Block compressed = block.compress(compression);
    if (compressed.getByteCount() > MAX_SIZE_FRACTION * block.getByteCount()) {
      backoffBlocks = Math.min(2 * backoffBlocks + 1, MAX_SKIPPED_BLOCKS);
      blocksToSkip = backoffBlocks;
      compressed.release();
      return block;
    }
    backoffBlocks = 0;
    block.release();
    return compressed;
  }
}
