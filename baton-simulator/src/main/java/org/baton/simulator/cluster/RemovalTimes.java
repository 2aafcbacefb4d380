package org.baton.simulator.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Departure;

/** Samples when each removal is committed. Applications learn of it only once it is durable. */
final class RemovalTimes {
  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final Map<Long, Long> nanosByMemberId = new HashMap<>();
  private long nextSampleNanos;

  void sampleIfDue(long nowNanos, List<SimulatedMember> incarnations) {
    if (nowNanos < nextSampleNanos) {
      return;
    }
    nextSampleNanos = nowNanos + INTERVAL_NANOS;
    for (SimulatedMember member : incarnations) {
      for (Departure departure : member.listExecutedDepartures()) {
        nanosByMemberId.putIfAbsent(departure.member().id(), nowNanos);
      }
    }
  }

  Map<Long, Long> getNanosByMemberId() {
    return nanosByMemberId;
  }
}
