package org.baton.spi.service;

import org.baton.spi.Listener;
import org.baton.spi.Service;

/** Time and alarms. Most modules use it through {@link Timer}. */
public interface Clock {
  Service<Clock, Alarm, Service.None> SERVICE =
      Service.of(Clock.class, Alarm.class, Service.None.class);

  /**
   * Returns this member's running time, which starts at 0 and is constant during a handler. It
   * excludes the member's own pauses, so no timeout expires because the observer was stalled.
   */
  long getNanos();

  /** Replies to {@code listener} at {@code deadlineNanos}, and cancels its pending alarm. */
  void schedule(long deadlineNanos, Listener<Alarm> listener);

  /** The replies. */
  interface Alarm {
    void onAlarm();
  }
}
