package org.baton.core.member.send;

/**
 * Keeps one owner from losing a message as a false repetition. The group knows only a name's last
 * number, so a number that is passed over looks sent from then on. Not thread-safe.
 */
final class NumberGuard {
  static final int MAX_SKIPPED_RANGES = 1024;
  static final int MAX_REFUSED_RANGES = 1 << 18;

  private final NumberRanges refused = new NumberRanges();
  private final NumberRanges skipped = new NumberRanges();
  private volatile long lastNumber;

  /** Thread-safe. */
  long getLastNumber() {
    return lastNumber;
  }

  /** Called before the first send, on any thread. Refusals can precede it. */
  void setOpenedNumber(long number) {
    lastNumber = number;
  }

  boolean isOutOfOrder(long number) {
    long last = lastNumber;
    refused.removeUpTo(last);
    return number > last ? number > refused.getFirst() : skipped.contains(number);
  }

  void recordRefused(long number) {
    if (number > lastNumber && !refused.contains(number)) {
      refused.addRange(number, number);
      if (refused.getRangeCount() > MAX_REFUSED_RANGES) {
        // The highest range remains, so that no new number passes the refused ones.
        refused.removeSecondLastRange();
      }
    }
  }

  /** {@code number} is above the last one, and in order. */
  void recordSent(long number) {
    long expectedNumber = lastNumber + 1;
    lastNumber = number;
    if (number > expectedNumber) {
      skipped.addRange(expectedNumber, number - 1);
      if (skipped.getRangeCount() > MAX_SKIPPED_RANGES) {
        skipped.removeFirstRange();
      }
    }
  }

  void discardRefused() {
    refused.clear();
  }
}
