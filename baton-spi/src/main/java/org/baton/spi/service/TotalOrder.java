package org.baton.spi.service;

import org.baton.spi.Service;

/**
 * What an order module of SPI 1 provides. The stack runs it as an {@link Agreement}, which a new
 * module should provide instead.
 *
 * <p>The module gets a sequence of slots decided in a {@link VoteLog}: it chooses when to propose,
 * who proposes next, and how slots, votes and decisions travel.
 */
public interface TotalOrder {
  Service<TotalOrder, Service.None, Service.None> SERVICE =
      Service.of(TotalOrder.class, Service.None.class, Service.None.class);

  /**
   * Reports that this member has the turn, and that there is something to order. The module must
   * call {@link VoteLog#propose} soon. Any voter may get a turn.
   */
  void order(Turn turn);
}
