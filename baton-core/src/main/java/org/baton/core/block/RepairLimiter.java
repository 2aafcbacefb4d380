package org.baton.core.block;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.system.RepairSources;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;

/**
 * Limits the repairs that this member sends.
 *
 * <p>It spaces the copies of one block to one requester. A repeated request usually means that the
 * last copy is still queued on a slow link, and another would only delay it.
 *
 * <p>Requesters other than its few neighbors share a budget. In a congested group, dozens ask the
 * proposer and the writers for every late block. See journal/backlog-control.md.
 */
final class RepairLimiter {
  private static final long INTERVAL_NANOS_PER_BYTE = 1000;
  private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final long MAX_BUDGET_BYTES = 4 << 20;
  private static final int STORED_BYTES_PER_BUDGET_BYTE = 4;

  /** Refills the budget of an idle group. */
  private static final long NANOS_PER_BUDGET_BYTE = 4000;

  private record Key(long requesterId, BlockId blockId) {}

  private record Copy(long sentNanos, long intervalNanos) {}

  private final LinkedHashMap<Key, Copy> copies = new LinkedHashMap<>();

  private List<Peer> neighbors = List.of();
  private long budgetBytes = MAX_BUDGET_BYTES;
  private long refillNanos;

  void updateRoster(Roster roster) {
    neighbors = RepairSources.listNeighbors(roster, -1).toList();
  }

  void recordStored(Block block) {
    addBudget(block.getByteCount() / STORED_BYTES_PER_BUDGET_BYTE);
  }

  /** Returns true if {@code block} may be sent now. The interval doubles with each copy. */
  boolean tryRecordCopy(Peer requester, Block block, long nowNanos) {
    while (!copies.isEmpty()
        && nowNanos - copies.firstEntry().getValue().sentNanos() > 2 * MAX_INTERVAL_NANOS) {
      copies.pollFirstEntry();
    }
    Key key = new Key(requester.id(), block.getId());
    Copy last = copies.get(key);
    if (last != null && nowNanos - last.sentNanos() < last.intervalNanos()) {
      return false;
    }
    if (!neighbors.contains(requester) && !trySpendBudget(block.getByteCount(), nowNanos)) {
      return false;
    }
    long intervalNanos =
        last == null ? block.getByteCount() * INTERVAL_NANOS_PER_BYTE : 2 * last.intervalNanos();
    copies.putLast(key, new Copy(nowNanos, Math.min(intervalNanos, MAX_INTERVAL_NANOS)));
    return true;
  }

  private boolean trySpendBudget(int byteCount, long nowNanos) {
    addBudget((nowNanos - refillNanos) / NANOS_PER_BUDGET_BYTE);
    refillNanos = nowNanos;
    if (budgetBytes <= 0) {
      return false;
    }

    budgetBytes -= byteCount;
    return true;
  }

  private void addBudget(long byteCount) {
    budgetBytes = Math.min(budgetBytes + byteCount, MAX_BUDGET_BYTES);
  }
}
