package org.baton.core.member.send;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NumberGuardTest {
  private final NumberGuard guard = new NumberGuard();

  @Test
  void refusedNumbersWithGapsCanBeRepeatedBeyondTheLimitOfRanges() {
    long lastNumber = 2L * (NumberGuard.MAX_REFUSED_RANGES + 10);
    for (long number = 2; number <= lastNumber; number += 2) {
      guard.recordRefused(number);
    }
    assertThat(guard.isOutOfOrder(4)).isTrue();

    for (long number = 2; number <= lastNumber; number += 2) {
      assertThat(guard.isOutOfOrder(lastNumber + 1)).isTrue();
      assertThat(guard.isOutOfOrder(number)).as("number %d is out of order", number).isFalse();
      guard.recordSent(number);
    }

    assertThat(guard.isOutOfOrder(lastNumber + 1)).isFalse();
  }
}
