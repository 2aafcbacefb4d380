package org.baton.core.service;

import org.baton.core.memory.NodeMemory;
import org.baton.core.system.LocalMember;

/**
 * The memory that is retained for one holder, a member's application or the lagging nodes, or the
 * limit on it.
 *
 * @param storedBytes the blocks as they travel, which is what {@code retentionBytes} limits
 * @param heapBytes the objects that describe the blocks and their slots
 * @param logBytes the range of the node's log, with all records in it
 */
public record Footprint(long storedBytes, long heapBytes, long logBytes) {
  public static final Footprint UNLIMITED =
      new Footprint(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  /**
   * An application can lag behind the slowest node, so each of the two gets half of the heap and of
   * the log.
   */
  public static Footprint computeLimit(LocalMember local, NodeMemory memory) {
    return new Footprint(
        local.config().retentionBytes(),
        local.platform().getMaxHeapBytes() / 2,
        memory.getLogCapacityBytes() == 0 ? Long.MAX_VALUE : memory.getLogCapacityBytes() / 2);
  }

  /** Returns the used fraction of the scarcest resource. */
  public double computeUsage(Footprint limit) {
    return Math.max(
        (double) storedBytes / limit.storedBytes,
        Math.max((double) heapBytes / limit.heapBytes, (double) logBytes / limit.logBytes));
  }
}
