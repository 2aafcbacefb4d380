package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProgressMeterTest {
  private final ProgressMeter meter = new ProgressMeter();
  private long index;

  private void deliverFor(int millis, int messagesPerSample, boolean hasBacklog) {
    for (int elapsed = 0; elapsed < millis; elapsed += ProgressMeter.SAMPLE_INTERVAL_MILLIS) {
      index += messagesPerSample;
      meter.recordSample(index, hasBacklog);
    }
  }

  @Test
  void longestGapIsMeasured() {
    deliverFor(100, 1, false);
    deliverFor(700, 0, false);
    deliverFor(10, 1, false);
    deliverFor(300, 0, false);
    assertThat(meter.getMaxGapMillis()).isEqualTo(700);
  }

  @ParameterizedTest
  @CsvSource({"3000, true, 0.25", "1900, true, 1", "3000, false, 1"})
  void onlyAWindowWithABacklogThroughoutLowersTheGoodput(
      int millis, boolean hasBacklog, double expected) {
    deliverFor(3000, 40, false);
    deliverFor(millis, 10, hasBacklog);
    deliverFor(3000, 40, false);
    assertThat(meter.getGoodputFraction()).isEqualTo(expected);
  }
}
