package org.baton.scenario.format;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.checker.Invariant;

/**
 * The top-level {@code expect} object.
 *
 * @param invariants the invariants that must have a checked count above 0
 * @param values bounds, in the unit that each name states
 */
public record Limits(
    List<Invariant> invariants, Map<Name, Double> values, Optional<ResourceGrowth> resourceGrowth) {

  public enum Name {
    P99_LATENCY_MS,
    BURST_P99_LATENCY_MS,
    SWAP_ADDED_P99_MS,
    SWAP_ADDED_P999_MS,
    SWAP_ADDED_MAX_LATENCY_MS,
    SWAP_ADDED_DELIVERY_GAP_MS,
    MAX_SWAP_DURATION_S,
    MAX_JOIN_DURATION_S,
    MAX_RECOVERY_S,
    MAX_REFUSED_FRACTION,
    MAX_REFUSAL_DELAY_S,
    MAX_UNEXPECTED_EVICTIONS,
    MAX_DELIVERY_GAP_MS,
    MIN_GOODPUT_FRACTION,
    QUIET_SENDER_P99_MS,
    FAULT_P99_LATENCY_MS,
    SUBSCRIBER_P99_MS,
    SUBSCRIBER_ADDED_P99_PERCENT,
    MIN_SUBSCRIBER_CATCH_UP_FACTOR,
    MIN_RESUMED_CHECKPOINT_COUNT
  }

  /** Bounds on each member's growth between two counts of completed swaps. */
  public record ResourceGrowth(
      int baselineSwapCount, int finalSwapCount, Map<GrowthName, Double> values) {}

  public enum GrowthName {
    MAX_LIVE_HEAP_PERCENT,
    MAX_NATIVE_MEMORY_PERCENT,
    MAX_METASPACE_PERCENT,
    MAX_THREAD_COUNT,
    MAX_FILE_DESCRIPTOR_COUNT
  }

  /**
   * Returns whether a limit compares the run with a same-seed run without swaps and subscribers.
   */
  public boolean needsControlRun() {
    return values.keySet().stream().anyMatch(name -> name.name().contains("_ADDED_"));
  }
}
