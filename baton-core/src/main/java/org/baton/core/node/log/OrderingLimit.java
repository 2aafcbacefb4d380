package org.baton.core.node.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.baton.core.service.Lanes;
import org.baton.core.slot.EndorsedRuns;
import org.baton.core.slot.RunSequence;
import org.baton.spi.service.BlockId;

/** Limits the blocks of the proposer's slots. Commands never wait. */
final class OrderingLimit {
  /** A node writes all blocks of a slot in one turn, and a callback pins them together. */
  private static final long MAX_SLOT_BYTES = 16 << 20;

  private final Lanes lanes;

  /** By limit id, the {@link SlotLog#getTotalBytes} from which no further block is ordered. */
  private final Map<Long, Long> limits = new HashMap<>();

  private long maxSlotBytes = MAX_SLOT_BYTES;

  OrderingLimit(Lanes lanes) {
    this.lanes = lanes;
  }

  /** See {@code GroupLog.limitOrdering}. */
  void setLimit(SlotLog log, long limitId, long slotIndex, long byteCount) {
    if (byteCount == Long.MAX_VALUE) {
      limits.remove(limitId);
    } else {
      limits.put(limitId, log.getTotalBytes(slotIndex) + byteCount);
    }
  }

  void setMaxSlotBytes(long byteCount) {
    maxSlotBytes = Math.min(byteCount, MAX_SLOT_BYTES);
  }

  long getAvailableBytes(SlotLog log) {
    long minLimit = limits.values().stream().reduce(Long.MAX_VALUE, Math::min);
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
