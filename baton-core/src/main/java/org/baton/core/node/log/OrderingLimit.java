package org.baton.core.node.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.baton.core.service.Lanes;
import org.baton.core.slot.EndorsedRuns;
import org.baton.core.slot.RunSequence;
import org.baton.spi.service.BlockId;

/**
 * Keeps the proposer from ordering blocks for which a node has no shared memory. Such a node could
 * vote for no later slot, so neither for the checkpoint or the eviction that frees its memory.
 */
final class OrderingLimit {
  /**
   * A node holds all blocks of a slot at once, also if its directory has filled since its report.
   */
  private static final long MAX_SLOT_BYTES = 16 << 20;

  private final Lanes lanes;

  /** By node id, the {@link SlotLog#getTotalBytes} from which no further block is ordered. */
  private final Map<Long, Long> limits = new HashMap<>();

  private long minLimit = Long.MAX_VALUE;
  private boolean isMinLimitStale;
  private long maxSlotBytes = MAX_SLOT_BYTES;

  OrderingLimit(Lanes lanes) {
    this.lanes = lanes;
  }

  /** See {@code GroupLog.limitOrdering}. */
  void setLimit(SlotLog log, long nodeId, long executedSlot, long byteCount) {
    if (byteCount == Long.MAX_VALUE) {
      isMinLimitStale |= limits.remove(nodeId) != null;
    } else {
      long decidedSlot = Math.min(executedSlot, log.getDecidedIndex());
      limits.put(nodeId, log.getTotalBytes(decidedSlot) + byteCount);
      isMinLimitStale = true;
    }
  }

  void setMaxSlotBytes(long byteCount) {
    maxSlotBytes = Math.min(byteCount, MAX_SLOT_BYTES);
  }

  long getAvailableBytes(SlotLog log) {
    if (isMinLimitStale) {
      isMinLimitStale = false;
      minLimit = limits.values().stream().reduce(Long.MAX_VALUE, Math::min);
    }
    return minLimit - log.getTotalBytes(log.getLastIndex());
  }

  /** Removes the runs of the next slot from {@code queue}. Its last block may exceed the limit. */
  RunSequence takeRuns(Deque<EndorsedRuns> queue, SlotLog log) {
    long availableBytes = getAvailableBytes(log);
    long allowedBytes = 0;
    Deque<EndorsedRuns> allowed = new ArrayDeque<>();
    Map<Long, Long> positions = new HashMap<>();
    while (!queue.isEmpty()) {
      BlockId id = queue.element().range().block();
      long position = positions.getOrDefault(id.writerId(), getCutPosition(log, id));
      if (id.sequence() > position) {
        if (allowedBytes >= Math.min(availableBytes, maxSlotBytes)) {
          break;
        }
        allowedBytes += lanes.countSharedBytes(position, id);
        positions.put(id.writerId(), id.sequence());
      }
      allowed.add(queue.remove());
    }
    boolean isLimited = !queue.isEmpty() && allowedBytes >= availableBytes;
    RunSequence runs = RunSequence.takeFrom(allowed);
    allowed.reversed().forEach(queue::addFirst);
    long byteCount =
        runs.cut().lastBlocks().stream()
            .mapToLong(last -> lanes.countSharedBytes(getCutPosition(log, last), last))
            .sum();
    return new RunSequence(runs.cut(), runs.spans(), byteCount, isLimited);
  }

  /** A proposer has executed every slot from before the last truncation of {@code log}. */
  private long getCutPosition(SlotLog log, BlockId id) {
    return Math.max(log.getCutPosition(id.writerId()), lanes.getOrderedPosition(id.writerId()));
  }
}
