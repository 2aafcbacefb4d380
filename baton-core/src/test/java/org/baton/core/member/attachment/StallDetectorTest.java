package org.baton.core.member.attachment;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StallDetectorTest {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(20);

  private final StallDetector detector = new StallDetector(0);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"20, 1000, 1100", "10, 1600, 2100", "2, 5000, 10000", "1, 9000, 10000"})
  void timeoutStretchesOnAStarvedHost(int runMillisPerPeriod, long minMillis, long maxMillis) {
    pollUntilStalled(MILLISECONDS.toNanos(runMillisPerPeriod));

    assertThat(NANOSECONDS.toMillis(nowNanos)).isBetween(minMillis, maxMillis);
  }

  @Test
  void pauseOfTheProcessIsNoStall() {
    detector.poll(MILLISECONDS.toNanos(200));
    detector.poll(MILLISECONDS.toNanos(60_000));

    assertThat(detector.isStalled()).isFalse();
  }

  @Test
  void nextTurnEndsAStall() {
    pollUntilStalled(PERIOD_NANOS);
    detector.recordTurn(nowNanos);
    detector.poll(nowNanos);

    assertThat(detector.isStalled()).isFalse();
  }

  private void pollUntilStalled(long runNanosPerPeriod) {
    for (long delayNanos = detector.poll(0); !detector.isStalled(); ) {
      nowNanos += Math.min(delayNanos, MILLISECONDS.toNanos(100));
      if (nowNanos % PERIOD_NANOS >= runNanosPerPeriod) {
        nowNanos += PERIOD_NANOS - nowNanos % PERIOD_NANOS;
      }
      delayNanos = detector.poll(nowNanos);
    }
  }
}
