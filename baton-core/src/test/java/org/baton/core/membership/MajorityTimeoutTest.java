package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MajorityTimeoutTest {
  @ParameterizedTest
  @CsvSource({
    "100, 200, 3699, false",
    "100, 200, 3700, true",
    "3000, 3010, 3500, true",
    "3000, 3100, 6500, false",
    "3000, 9000, 9001, true"
  })
  void decisionsAfterAGapCountOnlyIfALaterOneFollows(
      long firstMillis, long secondMillis, long nowMillis, boolean expectedExpiry) {
    MajorityTimeout timeout = new MajorityTimeout(0);
    timeout.recordMajority(MILLISECONDS.toNanos(firstMillis));
    timeout.recordMajority(MILLISECONDS.toNanos(secondMillis));
    assertThat(timeout.getRemainingNanos(MILLISECONDS.toNanos(nowMillis)) <= 0)
        .isEqualTo(expectedExpiry);
  }
}
