package org.baton.core.node.order;

/** Sees how long an order module takes on the leader. */
public interface OrderObserver {
  /**
   * The module has output the last run of a block. Both times are platform time.
   *
   * @param hasOtherCause the block has also waited for a missing one, or for a round of the log
   */
  void onOrdered(long offerNanos, long outputNanos, boolean hasOtherCause);

  default void onLatencyDeclared(long latencyNanos) {}
}
