package org.baton.core.node.repair;

/**
 * Limits one kind of extra copies that this node sends: rerouted blocks, or repairs for requesters
 * other than its few neighbors. In a congested group, dozens ask the proposer and the writers for
 * every late block. See journal/decisions/backlog-control.md.
 */
public final class RepairBudget {
  private static final long MAX_BYTES = 4 << 20;
  private static final int STORED_BYTES_PER_BUDGET_BYTE = 4;

  /** Refills the budget of an idle group. */
  private static final long NANOS_PER_BUDGET_BYTE = 4000;

  private long availableBytes = MAX_BYTES;
  private long refillNanos;

  public void recordStored(int byteCount) {
    addBytes(byteCount / STORED_BYTES_PER_BUDGET_BYTE);
  }

  public boolean trySpend(long byteCount, long nowNanos) {
    addBytes((nowNanos - refillNanos) / NANOS_PER_BUDGET_BYTE);
    refillNanos = nowNanos;
    if (availableBytes <= 0) {
      return false;
    }
    availableBytes -= byteCount;
    return true;
  }

  private void addBytes(long byteCount) {
    availableBytes = Math.min(availableBytes + byteCount, MAX_BYTES);
  }
}
