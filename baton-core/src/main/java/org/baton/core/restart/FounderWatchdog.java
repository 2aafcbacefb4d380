package org.baton.core.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * Detects that the application of a generation's founder, on which all other members depend, makes
 * no progress. A slow application looks like a hung one, so each failed attempt doubles the
 * timeout.
 */
final class FounderWatchdog {
  private static final long FIRST_TIMEOUT_SECONDS = 30;
  private static final int MAX_DOUBLING_COUNT = 20;

  private final long timeoutSeconds;
  private OptionalLong lastProgress = OptionalLong.empty();
  private long progressNanos;

  FounderWatchdog(long failedAttemptCount) {
    timeoutSeconds = FIRST_TIMEOUT_SECONDS << Math.clamp(failedAttemptCount, 0, MAX_DOUBLING_COUNT);
  }

  /**
   * Returns why the founder must give up its generation.
   *
   * @param progress changes with each step of the application; empty while nobody waits for it
   */
  Optional<String> findStall(OptionalLong progress, long nowNanos) {
    if (progress.isEmpty() || !progress.equals(lastProgress)) {
      lastProgress = progress;
      progressNanos = nowNanos;
    }
    return nowNanos - progressNanos < SECONDS.toNanos(timeoutSeconds)
        ? Optional.empty()
        : Optional.of(
            "its application has made no progress with the replay or a snapshot for %d s, so another member restarts the group"
                .formatted(timeoutSeconds));
  }
}
