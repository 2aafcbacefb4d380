package org.baton.core.node.compare;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RunLossCounterTest {
  /** In {@code events}, a lowercase letter offers a batch, and its uppercase letter appends it. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a set appends a resent batch once, abaABcC, 0",
    "a set gets a batch again after its append, abaABcCaAdD, 0",
    "a set gets a batch again behind another, aaAcaCAdD, 0",
    "a queue appends each repetition, abaABAcC, 0",
    "an overloaded queue still holds batches, aaAbaA, 0",
    "a dropped batch is lost, abB, 1",
    "a dropped batch is lost although its resend is appended, abBaAcC, 1"
  })
  void countsLostBatches(String description, String events, long expectedLostCount) {
    var counter = new RunLossCounter();
    for (int event : events.chars().toArray()) {
      if (Character.isLowerCase(event)) {
        counter.recordOffer(event, 0);
      } else {
        counter.recordAppend(Character.toLowerCase(event));
      }
    }

    assertThat(counter.takeLosses(2 * RunLossCounter.TIMEOUT_NANOS).lostCount())
        .as(description)
        .isEqualTo(expectedLostCount);
  }
}
