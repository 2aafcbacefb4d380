package org.baton.spi.service;

import static java.util.Objects.requireNonNull;

/**
 * Consecutive runs of one block.
 *
 * @param endRunIndex exclusive; a value beyond the block's run count stands for that count
 */
public record RunRange(BlockId block, int firstRunIndex, int endRunIndex) {
  public RunRange {
    requireNonNull(block, "block");
    if (firstRunIndex < 0 || endRunIndex <= firstRunIndex) {
      throw new IllegalArgumentException(
          "invalid run range: firstRunIndex=" + firstRunIndex + ", endRunIndex=" + endRunIndex);
    }
  }

  public static RunRange ofBlock(BlockId block) {
    return new RunRange(block, 0, Integer.MAX_VALUE);
  }

  public static RunRange ofRun(BlockId block, int runIndex) {
    return new RunRange(block, runIndex, runIndex + 1);
  }
}
