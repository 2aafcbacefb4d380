package org.baton.spi.service;

import org.baton.spi.Service;

/**
 * Swappable: gets a sequence of slots decided, and known to every member, learners included.
 *
 * <p>A module chooses when to propose, who proposes next, and how slots, votes and decisions
 * travel. The {@link VoteLog} enforces agreement, so a faulty module can stall the order but cannot
 * split it. If the turn is lost with its holder, the stack opens a new round.
 */
public interface TotalOrder {
  Service<TotalOrder, Service.None, Service.None> SERVICE =
      Service.of(TotalOrder.class, Service.None.class, Service.None.class);

  /**
   * Reports that this member has the turn, and that there is something to order. The module must
   * call {@link VoteLog#propose} soon. Any voter may get a turn, because the preceding slot may
   * come from another instance.
   */
  void order(Turn turn);
}
