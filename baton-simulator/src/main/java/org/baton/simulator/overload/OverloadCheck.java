package org.baton.simulator.overload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.baton.simulator.overload.ProgressMeter.BACKLOG_AGE_MILLIS;
import static org.baton.simulator.overload.ProgressMeter.SAMPLE_INTERVAL_MILLIS;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Trace;

/** Watches the healthy members under a continuous load, with the limits of the scenario files. */
final class OverloadCheck {
  private static final int MAX_DELIVERY_GAP_MILLIS = 500;
  private static final int MAX_QUIET_P99_MILLIS = 200;
  private static final double MIN_GOODPUT_FRACTION = 0.7;

  private final Cluster cluster;
  private final OpenLoopLoad load;
  private final Map<SimulatedMember, ProgressMeter> meters = new LinkedHashMap<>();
  private final ArrayDeque<Long> recentHighestIndexes = new ArrayDeque<>();

  OverloadCheck(Cluster cluster, OpenLoopLoad load, List<SimulatedMember> healthyMembers) {
    this.cluster = cluster;
    this.load = load;
    healthyMembers.forEach(member -> meters.put(member, new ProgressMeter()));
  }

  /** A member has a backlog if a healthy sender has, or if it lags as far behind another member. */
  void takeSample() {
    long backlogNanos = 0;
    long highestIndex = 0;
    for (SimulatedMember member : meters.keySet()) {
      backlogNanos =
          Math.max(backlogNanos, member.isRunning() ? load.measureBacklogNanos(member) : 0);
      highestIndex = Math.max(highestIndex, member.getApplication().getLastIndex());
    }
    recentHighestIndexes.add(highestIndex);
    long overdueIndex =
        recentHighestIndexes.size() > BACKLOG_AGE_MILLIS / SAMPLE_INTERVAL_MILLIS
            ? recentHighestIndexes.remove()
            : 0;
    boolean sendersWait = backlogNanos > MILLISECONDS.toNanos(BACKLOG_AGE_MILLIS);
    meters.forEach(
        (member, meter) -> {
          long index = member.getApplication().getLastIndex();
          if (member.isRunning()) {
            meter.recordSample(index, sendersWait || index < overdueIndex);
          }
        });
  }

  void reportViolations() {
    var slowest =
        Collections.max(
            meters.entrySet(),
            Comparator.comparingInt(entry -> entry.getValue().getMaxGapMillis()));
    int gapMillis = slowest.getValue().getMaxGapMillis();
    double goodput =
        meters.values().stream()
            .mapToDouble(ProgressMeter::getGoodputFraction)
            .sorted()
            .toArray()[meters.size() / 2];
    String gapText = "%s delivered nothing for %d ms".formatted(slowest.getKey(), gapMillis);
    String goodputText =
        "with a backlog, the median member delivered %d%% of its best rate"
            .formatted((int) (100 * goodput));
    long quietMillis = NANOSECONDS.toMillis(load.computeQuietP99Nanos());
    String quietText = "the quiet sender's p99 was %d ms".formatted(quietMillis);
    cluster.print(Trace.SIMULATOR, "RESULT " + gapText + "; " + goodputText + "; " + quietText);
    if (quietMillis > MAX_QUIET_P99_MILLIS) {
      cluster.reportViolation("quiet_sender_latency", quietText);
    }
    if (gapMillis > MAX_DELIVERY_GAP_MILLIS) {
      cluster.reportViolation("delivery_gap", gapText);
    }
    if (goodput < MIN_GOODPUT_FRACTION) {
      cluster.reportViolation("goodput", goodputText);
    }
    for (SimulatedMember member : meters.keySet()) {
      if (member.isRunning()) {
        load.findRefusal(member)
            .ifPresent(
                refusal ->
                    cluster.reportViolation(
                        "no_false_refusal", member + " refused a send with " + refusal));
      } else {
        cluster.reportViolation(
            "no_false_eviction",
            member + " on a healthy host ended with " + member.getApplication().getTermination());
      }
    }
  }
}
