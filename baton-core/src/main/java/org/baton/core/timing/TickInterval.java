package org.baton.core.timing;

import java.time.Duration;

/** The limits of {@link org.baton.api.Application#getTickInterval}. */
public final class TickInterval {
  /** A tick shares the slot of a checkpoint. */
  private static final Duration MIN =
      Duration.ofNanos(TimingConfig.DEFAULT.getHeartbeatIntervalNanos());

  private static final Duration MAX = Duration.ofHours(1);

  private TickInterval() {}

  /** Throws {@link IllegalArgumentException} if {@code interval} is outside the limits. */
  public static Duration requireValid(Duration interval) {
    if (interval.compareTo(MIN) < 0 || interval.compareTo(MAX) > 0) {
      throw new IllegalArgumentException(
          "the tick interval must be from 100 ms to 1 h, but is " + interval.toMillis() + " ms");
    }
    return interval;
  }
}
