package org.baton.core.node.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The median sender's shortest recent time from a send to its release. On busy or virtual machines
 * that is many times what their round trips explain. Each sender counts once, so neither one with
 * large messages nor a slow minority can lengthen the queue of the others.
 */
final class ReleaseLatency {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(400);

  private final Map<Long, Long> minNanosBySender = new HashMap<>();
  private long elapsedNanos;
  private long lastMedianNanos;
  private long latencyNanos;

  void recordSample(long memberId, long nanos) {
    minNanosBySender.merge(memberId, nanos, Math::min);
  }

  /** The estimate is the lower of two periods, so one stall does not raise it. */
  void recordInterval(long durationNanos) {
    elapsedNanos += durationNanos;
    if (elapsedNanos >= PERIOD_NANOS && !minNanosBySender.isEmpty()) {
      List<Long> sorted = minNanosBySender.values().stream().sorted().toList();
      long medianNanos = sorted.get((sorted.size() - 1) / 2);
      latencyNanos = Math.min(medianNanos, lastMedianNanos);
      lastMedianNanos = medianNanos;
      elapsedNanos = 0;
      minNanosBySender.clear();
    }
  }

  void setNanos(long nanos) {
    latencyNanos = nanos;
    lastMedianNanos = nanos;
  }

  long getNanos() {
    return latencyNanos;
  }
}
