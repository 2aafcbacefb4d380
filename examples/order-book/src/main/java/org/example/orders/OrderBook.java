package org.example.orders;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.example.orders.Command.Cancel;
import org.example.orders.Command.LimitOrder;
import org.example.orders.Command.Side;

/**
 * A limit order book with price-time priority. It is deterministic, so books that execute the same
 * commands in the same order and at the same times are identical. It does not depend on Baton.
 */
final class OrderBook {
  /** {@code order} has the quantity that is not filled yet. {@code entryMicros} is a group time. */
  record RestingOrder(long id, LimitOrder order, long entryMicros) {
    /** Reverses {@link #encode}. */
    static RestingOrder parse(String line) {
      String[] fields = line.split(": ");
      long entryMicros = fields.length > 2 ? Long.parseLong(fields[2]) : 0;
      return new RestingOrder(
          Long.parseLong(fields[0]), (LimitOrder) Command.parse(fields[1]), entryMicros);
    }

    String encode() {
      return order.lifetimeSeconds() == 0 ? toString() : this + ": " + entryMicros;
    }

    long getExpiryMicros() {
      return entryMicros + SECONDS.toMicros(order.lifetimeSeconds());
    }

    RestingOrder withQuantity(long quantity) {
      return new RestingOrder(id, order.withQuantity(quantity), entryMicros);
    }

    /** The best price of a side has the lowest rank. */
    long getPriceRank() {
      return order.side() == Side.BUY ? -order.price() : order.price();
    }

    @Override
    public String toString() {
      return id + ": " + order;
    }
  }

  record Trade(long makerId, long takerId, long quantity, long price) {}

  private static final Comparator<RestingOrder> PRIORITY =
      comparingLong(RestingOrder::getPriceRank).thenComparingLong(RestingOrder::id);

  private final TreeSet<RestingOrder> bids = new TreeSet<>(PRIORITY);
  private final TreeSet<RestingOrder> asks = new TreeSet<>(PRIORITY);
  private final TreeSet<RestingOrder> expiringOrders =
      new TreeSet<>(
          comparingLong(RestingOrder::getExpiryMicros).thenComparingLong(RestingOrder::id));
  private final Map<Long, RestingOrder> ordersById = new HashMap<>();

  /** {@code id} increases with every command, and becomes the id of a new order. */
  List<Trade> executeCommand(long id, long timeMicros, Command command) {
    expireOrders(timeMicros);
    return switch (command) {
      case LimitOrder order ->
          matchOrder(new RestingOrder(id, order, order.lifetimeSeconds() == 0 ? 0 : timeMicros));
      case Cancel(long orderId) -> {
        removeOrder(orderId);
        yield List.of();
      }
    };
  }

  void expireOrders(long timeMicros) {
    while (!expiringOrders.isEmpty() && expiringOrders.first().getExpiryMicros() <= timeMicros) {
      removeOrder(expiringOrders.first().id());
    }
  }

  /** Returns a copy, from the highest price to the lowest. */
  List<RestingOrder> listOrders() {
    return Stream.concat(asks.reversed().stream(), bids.stream()).toList();
  }

  /** Adds an order without matching it. */
  void addOrder(RestingOrder resting) {
    ordersById.put(resting.id(), resting);
    getQueue(resting.order().side()).add(resting);
    if (resting.order().lifetimeSeconds() > 0) {
      expiringOrders.add(resting);
    }
  }

  private List<Trade> matchOrder(RestingOrder incoming) {
    LimitOrder taker = incoming.order();
    TreeSet<RestingOrder> makers = taker.side() == Side.BUY ? asks : bids;
    List<Trade> trades = new ArrayList<>();
    long openQuantity = taker.quantity();
    while (openQuantity > 0 && !makers.isEmpty()) {
      RestingOrder resting = makers.first();
      LimitOrder maker = resting.order();
      if (!taker.acceptsPrice(maker.price())) {
        break;
      }
      long quantity = Math.min(openQuantity, maker.quantity());
      trades.add(new Trade(resting.id(), incoming.id(), quantity, maker.price()));
      openQuantity -= quantity;
      removeOrder(resting.id());
      addRemainder(resting, maker.quantity() - quantity);
    }
    addRemainder(incoming, openQuantity);
    return trades;
  }

  private void addRemainder(RestingOrder order, long openQuantity) {
    if (openQuantity > 0) {
      addOrder(order.withQuantity(openQuantity));
    }
  }

  private void removeOrder(long id) {
    RestingOrder resting = ordersById.remove(id);
    if (resting != null) {
      getQueue(resting.order().side()).remove(resting);
      expiringOrders.remove(resting);
    }
  }

  private TreeSet<RestingOrder> getQueue(Side side) {
    return side == Side.BUY ? bids : asks;
  }
}
