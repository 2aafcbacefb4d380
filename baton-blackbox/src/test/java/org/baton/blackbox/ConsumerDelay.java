package org.baton.blackbox;

/** Makes an application slow for a limited time. */
final class ConsumerDelay {
  private record Period(long callbackMillis, long endMillis) {}

  private volatile Period period = new Period(0, Entry.readClock());

  /** Delays each callback by {@code callbackMillis}, for the next {@code durationMillis}. */
  void startDelays(long callbackMillis, long durationMillis) {
    period = new Period(callbackMillis, Entry.readClock() + durationMillis);
  }

  void delayCallback() {
    Period current = period;
    long millis = Math.min(current.callbackMillis(), current.endMillis() - Entry.readClock());
    if (millis > 0) {
      Waits.sleepMillis(millis);
    }
  }
}
