package org.baton.simulator.overload;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.baton.simulator.cluster.Violation;

/** Shares one run between the test of its invariants and the test of its speed targets. */
final class OverloadResults {
  private static final Set<String> SPEED_CHECKS =
      Set.of("quiet_sender_latency", "delivery_gap", "goodput");

  private record Run(long seed, OverloadSettings settings) {}

  private static final Map<Run, List<Violation>> VIOLATIONS = new ConcurrentHashMap<>(256);

  private OverloadResults() {}

  static List<Violation> listViolations(long seed, OverloadSettings settings) {
    return VIOLATIONS.computeIfAbsent(
        new Run(seed, settings), _ -> OverloadRun.runSeed(seed, settings, null).violations());
  }

  static boolean isSpeedMiss(Violation violation) {
    return SPEED_CHECKS.contains(violation.check());
  }
}
