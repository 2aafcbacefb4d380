package org.baton.blackbox;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Sleeping and polling. */
final class Waits {
  private Waits() {}

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException("interrupted", e);
    }
  }

  /** Returns false if {@code timeout} elapses before {@code condition} holds. */
  static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadline = Entry.readClock() + timeout.toMillis();
    while (!condition.getAsBoolean()) {
      if (Entry.readClock() > deadline) {
        return false;
      }
      sleepMillis(2);
    }
    return true;
  }
}
