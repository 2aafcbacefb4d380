package org.baton.core.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimingConfigTest {
  @ParameterizedTest
  @CsvSource({
    "0, 5000, 0, heartbeat interval",
    "1000, 5000, -1, roundTripNanos",
    "1000, 3900, 0, majority lease",
    "1000, 4400, 0, majority lease"
  })
  void rejectsInconsistentValues(
      long pauseNanos, long deadlineNanos, long roundTripNanos, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new TimingConfig(pauseNanos, deadlineNanos, roundTripNanos))
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"0, 40", "10, 80", "750, 1000"})
  void responseTimeoutFollowsTheRoundTripUpToAToleratedPause(
      long roundTripMillis, long expectedMillis) {
    TimingConfig timing = TimingConfig.DEFAULT.withRoundTrip(MILLISECONDS.toNanos(roundTripMillis));
    assertThat(timing.getResponseTimeoutNanos()).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }
}
