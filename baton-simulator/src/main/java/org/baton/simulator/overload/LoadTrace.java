package org.baton.simulator.overload;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.platform.Trace;

/** Adds a line per second to the trace, from which the cause of a collapse can be read. */
final class LoadTrace {
  private static final List<String> COUNTERS =
      List.of(
          "blocks_written",
          "blocks_repaired",
          "blocks_duplicated",
          "node_skips",
          "runs_resent",
          "log_repair_requests",
          "recoveries_opened");

  private final Cluster cluster;
  private final Hardware hardware;
  private final List<SimulatedMember> healthyMembers;

  private final Map<String, Long> previousTotals = new HashMap<>();

  LoadTrace(Cluster cluster, Hardware hardware, List<SimulatedMember> healthyMembers) {
    this.cluster = cluster;
    this.hardware = hardware;
    this.healthyMembers = healthyMembers;
  }

  /** Prints the increases since the previous line, and then current values. */
  void printLine() {
    SimulatedMember median =
        healthyMembers.stream()
            .sorted(Comparator.comparingLong(member -> member.getApplication().getLastIndex()))
            .toList()
            .get(healthyMembers.size() / 2);
    Map<String, Long> totals = new LinkedHashMap<>();
    totals.put("delivered", OpenLoopLoad.BATCH_SIZE * median.getApplication().getLastIndex());
    totals.put("slots", median.getStatus().counters().getOrDefault("executed_slot", 0L));
    totals.put(
        "throttled", median.getStatus().counters().getOrDefault("checkpoints_throttled", 0L));
    totals.put("link_mb", hardware.getLinkByteCount() / 1_000_000);
    totals.put("handshakes", hardware.getHandshakeCount());
    COUNTERS.forEach(name -> totals.put(name, cluster.sumCounter(name)));
    var line = new StringJoiner(", ", "LOAD ", "");
    totals.forEach(
        (name, total) -> line.add(name + " " + (total - previousTotals.getOrDefault(name, 0L))));
    previousTotals.putAll(totals);
    SimulatedMember congested =
        Collections.max(
            cluster.getMembers(),
            Comparator.comparingLong(member -> hardware.countQueuedBytes(member.getIndex())));
    cluster.print(
        Trace.SIMULATOR,
        "%s; %d of %d demoted, %d MB queued at %s"
            .formatted(
                line,
                median.getStatus().roles().demoted().size(),
                median.getStatus().view().members().size(),
                hardware.countQueuedBytes(congested.getIndex()) / 1_000_000,
                congested));
  }
}
