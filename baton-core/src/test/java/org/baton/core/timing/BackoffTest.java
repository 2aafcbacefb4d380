package org.baton.core.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  @Test
  void doublesUpToTheMaximumAndRestartsAfterAReset() {
    Backoff backoff = new Backoff(50);
    assertThat(LongStream.generate(() -> backoff.recordAttempt(10)).limit(5))
        .containsExactly(10L, 20L, 40L, 50L, 50L);
    backoff.reset();
    assertThat(backoff.recordAttempt(10)).isEqualTo(10);
  }

  @Test
  void largeAttemptIndexDoesNotOverflow() {
    assertThat(Backoff.computeDelayNanos(10, 50, Integer.MAX_VALUE)).isEqualTo(50);
  }

  @Test
  void initialDelayOverridesASmallerMaximum() {
    assertThat(Backoff.computeDelayNanos(80, 50, 3)).isEqualTo(80);
  }
}
