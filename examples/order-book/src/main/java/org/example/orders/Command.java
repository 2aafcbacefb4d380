package org.example.orders;

import java.util.Locale;

/** A trader's request. Its text is also its format in messages and snapshots. */
sealed interface Command {
  enum Side {
    BUY,
    SELL
  }

  /** {@code price} is in ticks. */
  record LimitOrder(Side side, long quantity, long price) implements Command {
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
      return new LimitOrder(side, newQuantity, price);
    }

    @Override
    public String toString() {
      return side.name().toLowerCase(Locale.ROOT) + " " + quantity + " " + price;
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
    if (!String.join(" ", words).matches("((BUY|SELL) \\d{1,18}|CANCEL) \\d{1,18}")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not 'buy QUANTITY PRICE', 'sell QUANTITY PRICE' or 'cancel ORDER_ID'");
    }
    long operand = Long.parseLong(words[1]);
    return words[0].equals("CANCEL")
        ? new Cancel(operand)
        : new LimitOrder(Side.valueOf(words[0]), operand, Long.parseLong(words[2]));
  }
}
