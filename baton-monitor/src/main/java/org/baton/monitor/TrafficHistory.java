package org.baton.monitor;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalDouble;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.latency.LatencyHistogram;
import org.jspecify.annotations.Nullable;

/** The recent throughput and latency, for the web page. Thread-safe. */
final class TrafficHistory {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_SAMPLES = 600;

  /** The interval that ends at {@code timeMillis}. It has latencies if a send was accepted. */
  record Sample(
      long timeMillis,
      long messagesPerSecond,
      OptionalDouble p50Millis,
      OptionalDouble p99Millis) {}

  private record Totals(Peer member, long nanos, long orderedIndex, LatencyHistogram latencies) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private @Nullable Totals previous;

  synchronized void recordSample(ManagedMember member) {
    MemberStatus status = member.getStatus();
    // The index jumps from 0 to the group's when a member is admitted.
    if (status.view().id() == 0) {
      return;
    }
    var current =
        new Totals(
            member.getSelf(), System.nanoTime(), status.orderedIndex(), member.getSendLatencies());
    if (previous != null && previous.member().equals(current.member())) {
      double seconds = (double) (current.nanos() - previous.nanos()) / 1e9;
      LatencyHistogram latencies = current.latencies().subtract(previous.latencies());
      samples.add(
          new Sample(
              System.currentTimeMillis(),
              Math.round((double) (current.orderedIndex() - previous.orderedIndex()) / seconds),
              latencies.estimateQuantileMillis(0.5),
              latencies.estimateQuantileMillis(0.99)));
    }
    previous = current;
    if (samples.size() > MAX_SAMPLES) {
      samples.remove();
    }
  }

  synchronized List<Sample> listSamples() {
    return List.copyOf(samples);
  }
}
