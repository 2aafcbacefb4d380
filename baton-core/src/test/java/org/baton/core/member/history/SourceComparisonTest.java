package org.baton.core.member.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader starts at the first of three sources, and has one request in flight for a minute. */
final class SourceComparisonTest {
  private static final long DURATION_NANOS = SECONDS.toNanos(60);

  private record Result(int moveCount, long[] nanosBySource) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void readerSpendsMostOfItsTimeAtTheFastestSource(long seed) {
    Result result = runReader(seed, source -> source == 2 ? 10 : 20, 0);

    assertThat(result.nanosBySource()[2]).isGreaterThan(DURATION_NANOS / 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void trialsBetweenSimilarSourcesBecomeRare(long seed) {
    Result result = runReader(seed, source -> 20 - source, 0);

    assertThat(result.moveCount()).isBetween(2, 14);
    assertThat(result.nanosBySource()[0]).isGreaterThan(DURATION_NANOS / 10 * 9);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void readerWithASlowApplicationStays(long seed) {
    assertThat(runReader(seed, source -> source == 2 ? 10 : 20, 20).moveCount()).isZero();
  }

  private static Result runReader(long seed, IntToLongFunction replyMillis, long idleMillis) {
    var comparison = new SourceComparison<Integer>(new SplittableRandom(seed));
    long[] nanosBySource = new long[3];
    int source = 0;
    int moveCount = 0;
    for (long nowNanos = 0; nowNanos < DURATION_NANOS; ) {
      long replyNanos = nowNanos + MILLISECONDS.toNanos(replyMillis.applyAsLong(source));
      nanosBySource[source] += replyNanos - nowNanos;
      Optional<Integer> next =
          comparison.recordReply(source, 1 << 20, nowNanos, replyNanos, () -> List.of(0, 1, 2));
      moveCount += next.isPresent() ? 1 : 0;
      source = next.orElse(source);
      nowNanos = replyNanos + MILLISECONDS.toNanos(idleMillis);
    }
    return new Result(moveCount, nanosBySource);
  }
}
