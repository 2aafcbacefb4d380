package org.baton.core.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A bounded superset of the expiries of the signed requests that have left the {@link SwapHistory}.
 * It closes only its smallest gaps, so the expiries from one clock do not cover those from another.
 *
 * @param ranges disjoint and ascending
 */
public record ForgottenExpiries(List<Range> ranges) {
  static final ForgottenExpiries EMPTY = new ForgottenExpiries(List.of());

  private static final int MAX_RANGE_COUNT = 1024;

  /** Includes both ends. */
  public record Range(long firstMillis, long lastMillis) {}

  boolean containsExpiry(long expiryMillis) {
    return ranges.stream()
        .anyMatch(it -> it.firstMillis <= expiryMillis && expiryMillis <= it.lastMillis);
  }

  ForgottenExpiries addExpiry(long expiryMillis) {
    if (containsExpiry(expiryMillis)) {
      return this;
    }
    List<Range> next = new ArrayList<>(ranges);
    next.add(new Range(expiryMillis, expiryMillis));
    next.sort(Comparator.comparingLong(Range::firstMillis));
    if (next.size() > MAX_RANGE_COUNT) {
      int index =
          IntStream.range(0, next.size() - 1)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      i -> next.get(i + 1).firstMillis - next.get(i).lastMillis))
              .orElseThrow();
      Range successor = next.remove(index + 1);
      next.set(index, new Range(next.get(index).firstMillis, successor.lastMillis));
    }
    return new ForgottenExpiries(List.copyOf(next));
  }
}
