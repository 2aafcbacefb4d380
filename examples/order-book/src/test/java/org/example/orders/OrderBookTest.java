package org.example.orders;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.example.orders.OrderBook.Trade;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderBookTest {
  private final OrderBook book = new OrderBook();
  private long lastId;
  private long timeMicros = 7_000_000;

  @Test
  void matchesByPriceThenTimeAtTheMakersPrice() {
    executeCommand("sell 5 101");
    executeCommand("sell 5 100");
    executeCommand("sell 5 100");

    assertEquals(List.of(new Trade(2, 4, 3, 100)), executeCommand("buy 3 101"));
    assertEquals(
        List.of(new Trade(2, 5, 2, 100), new Trade(3, 5, 5, 100)), executeCommand("buy 9 100"));
    assertEquals("[1: sell 5 101, 5: buy 2 100]", book.listOrders().toString());
  }

  @Test
  void cancelledOrderDoesNotTrade() {
    executeCommand("buy 5 98");
    executeCommand("buy 5 99");
    executeCommand(" BUY  5 100\r");
    executeCommand("cancel 3");
    executeCommand("cancel 3");

    assertEquals(List.of(new Trade(2, 6, 5, 99)), executeCommand("sell 6 99"));
  }

  @Test
  void partlyFilledOrderExpiresAtItsOriginalTime() {
    executeCommand("sell 5 100 2");
    timeMicros += 1_999_999;
    assertEquals(List.of(new Trade(1, 2, 1, 100)), executeCommand("buy 1 100"));
    OrderBook.RestingOrder resting = book.listOrders().getFirst();
    assertEquals(resting, OrderBook.RestingOrder.parse(resting.encode()));

    timeMicros++;
    assertEquals(List.of(), executeCommand("buy 1 100"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "buy 5", "buy 0 100", "buy 1 100 0", "sell 5 1.5", "hold 1 2", "cancel 1 2"})
  void refusesAnInvalidCommand(String text) {
    assertThrows(IllegalArgumentException.class, () -> Command.parse(text));
  }

  private List<Trade> executeCommand(String text) {
    return book.executeCommand(++lastId, timeMicros, Command.parse(text));
  }
}
