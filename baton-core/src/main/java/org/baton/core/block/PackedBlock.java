package org.baton.core.block;

import java.nio.ByteBuffer;

/**
 * A new block, with a reference to its {@code source}: the form from which it was compressed, or
 * else the block itself.
 */
public record PackedBlock(Block block, Block source) {
  /** Like {@link Block#writeShared}, without a decompression of what was just compressed. */
  public void writeShared(ByteBuffer target) {
    block.writeShared(target, source);
  }

  public void release() {
    block.release();
    source.release();
  }
}
