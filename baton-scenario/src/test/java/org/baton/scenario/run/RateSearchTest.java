package org.baton.scenario.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1, 3.3, 40})
  void endsJustBelowTheCapacity(double capacity) throws InterruptedException {
    assertThat(RateSearch.findHighestFactor(factor -> factor <= capacity))
        .isBetween(0.94 * capacity, capacity);
  }

  @Test
  void exceedsARateThatFailedWhileTheGroupWasCold() throws InterruptedException {
    var trialCount = new AtomicInteger();
    RateSearch.Trial trial = factor -> factor <= (trialCount.incrementAndGet() <= 5 ? 2 : 10);
    assertThat(RateSearch.findHighestFactor(trial)).isBetween(9.4, 10.0);
  }

  @Test
  void endsIfNoRateIsSustained() throws InterruptedException {
    assertThat(RateSearch.findHighestFactor(_ -> false)).isEqualTo(RateSearch.MIN_FACTOR);
  }
}
