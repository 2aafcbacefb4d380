package org.baton.core.node.log;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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

  /** The ids of the limits that would admit no block even if all slots were durable. */
  private final Set<Long> closedLimitIds = new HashSet<>();

  private long minLimit = Long.MAX_VALUE;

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
    if (byteCount > 0) {
      closedLimitIds.remove(limitId);
    } else {
      closedLimitIds.add(limitId);
    }
    minLimit = limits.isEmpty() ? Long.MAX_VALUE : Collections.min(limits.values());
  }

  void setMaxSlotBytes(long byteCount) {
    maxSlotBytes = Math.min(byteCount, MAX_SLOT_BYTES);
  }

  long getAvailableBytes(SlotLog log) {
    return minLimit - log.getTotalBytes(log.getLastIndex());
  }

  /**
   * Removes the runs of the next slot from {@code queue}. Only a single block may exceed a limit.
   */
  RunSequence takeRuns(Deque<EndorsedRuns> queue, SlotLog log) {
    long availableBytes = getAvailableBytes(log);
    long allowedBytes = 0;
    Deque<EndorsedRuns> allowed = new ArrayDeque<>();
    Map<Long, Long> positions = new HashMap<>();
    while (!queue.isEmpty()) {
      BlockId id = queue.element().range().block();
      long position = positions.getOrDefault(id.writerId(), getCutPosition(log, id));
      if (id.sequence() > position) {
        long blockBytes = lanes.countSharedBytes(position, id);
        long maxBytes = Math.min(availableBytes, maxSlotBytes);
        if (allowedBytes == 0 ? maxBytes <= 0 : allowedBytes + blockBytes > maxBytes) {
          break;
        }
        allowedBytes += blockBytes;
        positions.put(id.writerId(), id.sequence());
      }
      allowed.add(queue.remove());
    }
    // Held runs may exhaust the limit while their predecessors wait for space in their writer's
    // log.
    boolean isLimited = availableBytes <= 0 || (!queue.isEmpty() && allowedBytes >= availableBytes);
    RunSequence runs = RunSequence.takeFrom(allowed);
    allowed.reversed().forEach(queue::addFirst);
    long byteCount = 0;
    for (BlockId last : runs.cut().lastBlocks()) {
      byteCount += lanes.countSharedBytes(getCutPosition(log, last), last);
    }
    // Dropped runs are ordered again, so they stay unless nothing else can free the limit.
    boolean keepsHeldRuns = isLimited && closedLimitIds.isEmpty();
    return new RunSequence(runs.cut(), runs.spans(), byteCount, isLimited, keepsHeldRuns);
  }

  /** A proposer has executed every slot from before the last truncation of {@code log}. */
  private long getCutPosition(SlotLog log, BlockId id) {
    return Math.max(log.getCutPosition(id.writerId()), lanes.getOrderedPosition(id.writerId()));
  }
}
