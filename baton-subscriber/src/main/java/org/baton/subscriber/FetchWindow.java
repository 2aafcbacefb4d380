package org.baton.subscriber;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * The requests in flight on a subscriber's connection. It has one, unless its replies are full and
 * the round trip limits their rate.
 */
final class FetchWindow {
  static final int MAX_FETCH_COUNT = 8;

  /** One full batch in this time is 84 MB/s. More requests would only queue on the links. */
  private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** Bounds the objects for the replies in flight, if their entries are small. */
  private static final int MAX_ENTRY_COUNT = 20_000;

  private final ArrayDeque<Long> fetchTimesNanos = new ArrayDeque<>();
  private long minDurationNanos = Long.MAX_VALUE;
  private int fetchLimit = 1;

  boolean isEmpty() {
    return fetchTimesNanos.isEmpty();
  }

  boolean isFull() {
    return fetchTimesNanos.size() >= fetchLimit;
  }

  void recordFetch(long nowNanos) {
    fetchTimesNanos.add(nowNanos);
  }

  /** Returns the time of the reply's request. Throws if there is none. */
  long recordReply(long nowNanos) {
    long fetchNanos = fetchTimesNanos.remove();
    minDurationNanos = Math.min(minDurationNanos, nowNanos - fetchNanos);
    return fetchNanos;
  }

  /** Follows each reply of a member that accepts several requests. */
  void adaptLimit(boolean isBehind, int entryCount) {
    long maxCount =
        Math.min(
            1 + minDurationNanos / BATCH_INTERVAL_NANOS, MAX_ENTRY_COUNT / Math.max(entryCount, 1));
    fetchLimit =
        Math.clamp(Math.min(fetchLimit + (isBehind ? 2 : -1), maxCount), 1, MAX_FETCH_COUNT);
  }
}
