package org.baton.core.node.health;

import java.util.List;
import java.util.Map;
import org.baton.core.latency.Stage;

/**
 * Where the time of the last few seconds' messages went. A host's figure is the median of its
 * slowest member.
 *
 * @param stages without those that no host has measured
 * @param hosts one entry for each node, the slowest first
 * @param causes empty unless something delays messages
 */
public record GroupLatency(List<StageLatency> stages, List<HostLatency> hosts, List<Cause> causes) {
  public static final GroupLatency UNKNOWN = new GroupLatency(List.of(), List.of(), List.of());

  /** One stage at the median host and at the worst. */
  public record StageLatency(
      Stage stage, double medianMillis, double worstMillis, String worstHost) {}

  /**
   * The figures of one node.
   *
   * @param roundTripMillis of the coordinator's last heartbeat, or 0 if unknown
   * @param responseMillis see {@link org.baton.core.service.ResponseTimes}; 0 if unknown
   */
  public record HostLatency(
      String host, Map<Stage, Double> stageMillis, double roundTripMillis, double responseMillis) {}

  /**
   * {@code stage} takes {@code stageMillis} of {@code totalMillis}, because of {@code hosts}.
   *
   * @param description all of that in one line
   */
  public record Cause(
      Kind kind,
      Stage stage,
      double stageMillis,
      double totalMillis,
      List<String> hosts,
      String description) {}

  /** What is slow. */
  public enum Kind {
    DISK,
    ORDER_MODULE,
    HOST,
    APPLICATION
  }
}
