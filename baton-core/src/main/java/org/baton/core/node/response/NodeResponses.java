package org.baton.core.node.response;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;

/** The recent probes of one node, and whether they show it to be slow. */
final class NodeResponses {
  /** At the full rate of probes, a single pause counts only if it exceeds about 130 ms. */
  static final int SAMPLE_COUNT = 24;

  /**
   * A node is slow after this long at twice the limit. A larger excess takes less time, and a
   * smaller one more (a CUSUM test).
   */
  private static final double MAX_EXCESS_NANOS = (double) MILLISECONDS.toNanos(600);

  private static final long MIN_HOLD_NANOS = 2 * TimingConfig.DEFAULT.toleratedPauseNanos();
  private static final long UNANSWERED = Long.MAX_VALUE;

  private static final class Sample {
    final long sentNanos;
    long responseNanos = UNANSWERED;
    boolean isTimerLate;

    Sample(long sentNanos) {
      this.sentNanos = sentNanos;
    }
  }

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** A node that is fast only without its roles would otherwise delay the group at each return. */
  private final Backoff holdBackoff = new Backoff(8 * MIN_HOLD_NANOS);

  private long responseNanos;
  private double excessNanos;
  private long firstSlowNanos;
  private long lastSlowNanos = Long.MIN_VALUE / 2;
  private long holdNanos;

  void recordProbe(long sentNanos) {
    if (samples.size() == SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.add(new Sample(sentNanos));
  }

  /** An unanswered earlier probe was lost, and says nothing about the node's speed. */
  void recordAnswer(long sentNanos, long responseNanos, long timerDelayNanos) {
    samples.removeIf(it -> it.sentNanos < sentNanos && it.responseNanos == UNANSWERED);
    for (Sample sample : samples) {
      if (sample.sentNanos == sentNanos) {
        sample.responseNanos = Math.min(sample.responseNanos, responseNanos);
        sample.isTimerLate = timerDelayNanos > ResponseTable.TOLERANCE_NANOS;
      }
    }
  }

  /** An unanswered probe counts with its age, and a missing sample as 0. */
  void updateResponseTime(long nowNanos) {
    long[] nanos =
        samples.stream()
            .mapToLong(
                it -> it.responseNanos == UNANSWERED ? nowNanos - it.sentNanos : it.responseNanos)
            .sorted()
            .toArray();
    int index = nanos.length - 1 - SAMPLE_COUNT / 4;
    responseNanos = index < 0 ? 0 : nanos[index];
  }

  boolean hasLateTimers() {
    return 4 * samples.stream().filter(it -> it.isTimerLate).count() > samples.size();
  }

  long getResponseNanos() {
    return responseNanos;
  }

  /** The limit has applied for {@code durationNanos}. Returns true if the node has become slow. */
  boolean compareWithLimit(long limitNanos, long durationNanos, long nowNanos) {
    excessNanos += (double) durationNanos * (responseNanos - limitNanos) / limitNanos;
    excessNanos = Math.clamp(excessNanos, 0, MAX_EXCESS_NANOS);
    if (excessNanos < MAX_EXCESS_NANOS) {
      return false;
    }
    boolean isNew = !isSlow(nowNanos);
    if (isNew) {
      if (nowNanos - lastSlowNanos > holdNanos + 2 * MIN_HOLD_NANOS) {
        holdBackoff.reset();
      }
      holdNanos = holdBackoff.recordAttempt(MIN_HOLD_NANOS);
      firstSlowNanos = nowNanos;
    }
    lastSlowNanos = nowNanos;
    return isNew;
  }

  boolean isSlow(long nowNanos) {
    return nowNanos - lastSlowNanos < holdNanos;
  }

  /** Omits the time for which a node that has recovered still counts as slow. */
  long getSlowNanos(long nowNanos) {
    return isSlow(nowNanos) ? lastSlowNanos - firstSlowNanos : 0;
  }
}
