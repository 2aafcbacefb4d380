package org.example.orders;

import java.util.Locale;

/** A trader's request. Its text is also its format in messages and snapshots. */
sealed interface Command {
  enum Side {
    BUY,
    SELL
  }

  /** {@code price} is in ticks. An order whose {@code lifetimeSeconds} is 0 never expires. */
  record LimitOrder(Side side, long quantity, long price, long lifetimeSeconds) implements Command {
    public LimitOrder {
      if (quantity <= 0 || price <= 0) {
        throw new IllegalArgumentException(
            "quantity " + quantity + " and price " + price + " must be positive");
      }
    }

    boolean acceptsPrice(long tradePrice) {
      return side == Side.BUY ? tradePrice <= price : tradePrice >= price;
    }

    LimitOrder withQuantity(long newQuantity) {
      return new LimitOrder(side, newQuantity, price, lifetimeSeconds);
    }

    @Override
    public String toString() {
      String text = side.name().toLowerCase(Locale.ROOT) + " " + quantity + " " + price;
      return lifetimeSeconds == 0 ? text : text + " " + lifetimeSeconds;
    }
  }

  record Cancel(long orderId) implements Command {
    @Override
    public String toString() {
      return "cancel " + orderId;
    }
  }

  static Command parse(String text) {
    String[] words = text.strip().toUpperCase(Locale.ROOT).split("\\s+");
    if (!String.join(" ", words)
        .matches("(BUY|SELL)( \\d{1,18}){2}( [1-9]\\d{0,8})?|CANCEL \\d{1,18}")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not 'buy|sell QUANTITY PRICE [SECONDS]' or 'cancel ORDER_ID'");
    }
    long operand = Long.parseLong(words[1]);
    long lifetimeSeconds = words.length > 3 ? Long.parseLong(words[3]) : 0;
    return words[0].equals("CANCEL")
        ? new Cancel(operand)
        : new LimitOrder(
            Side.valueOf(words[0]), operand, Long.parseLong(words[2]), lifetimeSeconds);
  }
}
