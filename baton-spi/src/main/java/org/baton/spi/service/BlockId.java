package org.baton.spi.service;

/**
 * Names one immutable byte string: a block in the lane of one writer.
 *
 * @param sequence the block's position in the lane, counted from 1
 */
public record BlockId(long writerId, long sequence) {
  // The generated methods go through method handles, which only the optimizing compiler inlines.
  @Override
  public boolean equals(Object other) {
    return other instanceof BlockId id && id.sequence == sequence && id.writerId == writerId;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(writerId) + Long.hashCode(sequence);
  }
}
