package org.baton.core.node.repair;

import java.util.function.BiPredicate;
import org.baton.api.Peer;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Exempts one requester at a time from the {@link RepairBudget} while no block is ordered, because
 * the majority may be waiting for it. That adds at most the load of one more neighbor.
 */
final class BudgetExemption {
  private static final long STALL_TIMEOUT_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  private final BiPredicate<Peer, Long> isInTransit;
  private @Nullable Peer exemptRequester;
  private long lastAnswerNanos;
  private long lastOrderedNanos;

  /**
   * {@code isInTransit} tells whether a frame sent to a node at a given time may still be queued.
   */
  BudgetExemption(BiPredicate<Peer, Long> isInTransit) {
    this.isInTransit = isInTransit;
  }

  void updateRoster(Roster roster) {
    if (exemptRequester != null && roster.getRank(exemptRequester.id()) < 0) {
      exemptRequester = null;
    }
  }

  void recordOrdered(long nowNanos) {
    lastOrderedNanos = nowNanos;
  }

  /** Tells whether one more block may be sent to {@code requester} beyond the budget. */
  boolean tryAcquire(Peer requester, long nowNanos) {
    if (nowNanos - lastOrderedNanos < STALL_TIMEOUT_NANOS || isHeldByAnother(requester, nowNanos)) {
      return false;
    }
    exemptRequester = requester;
    lastAnswerNanos = nowNanos;
    return true;
  }

  private boolean isHeldByAnother(Peer requester, long nowNanos) {
    return exemptRequester != null
        && !exemptRequester.equals(requester)
        && (nowNanos - lastAnswerNanos < STALL_TIMEOUT_NANOS
            || isInTransit.test(exemptRequester, lastAnswerNanos));
  }
}
