package org.baton.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * Sums the watchdog's ticks in which each module has stalled the protocol thread. A sum outlives
 * the module's instances, because a stall can cause the role change that restarts them.
 */
final class StallBudget {
  static final int MAX_STALLED_TICKS = 10;

  /** Covers the removal of a crashed member, which every stall delays. */
  static final int REDUCED_PERIOD_TICKS = 50;

  /** Three modules that get stuck in turn must stall the member for less than an eviction needs. */
  private static final double REDUCED_MAX_STALLED_TICKS = 1.5;

  /** The share of all time for which a module may stall indefinitely. */
  private static final double DECAY_PER_TICK = 0.1;

  private final Map<String, Double> stalledTicksByModule = new HashMap<>();
  private int remainingReducedTicks;

  /** Counts one tick. Call it before {@link #chargeStall}. */
  void recordTick() {
    remainingReducedTicks = Math.max(remainingReducedTicks - 1, 0);
    stalledTicksByModule.replaceAll((_, stalledTicks) -> stalledTicks - DECAY_PER_TICK);
    stalledTicksByModule.values().removeIf(stalledTicks -> stalledTicks <= 0);
  }

  /** Restarts every sum, because a fallback may have the same name, and reduces the limit. */
  void recordAbandonment() {
    stalledTicksByModule.clear();
    remainingReducedTicks = REDUCED_PERIOD_TICKS;
  }

  /** Returns true if the module has now exhausted its budget. */
  boolean chargeStall(String moduleName, double stalledTicks) {
    return stalledTicks > 0
        && stalledTicksByModule.merge(moduleName, stalledTicks, Double::sum) >= MAX_STALLED_TICKS;
  }

  /**
   * Like {@link #chargeStall}, for a handler that spanned the whole tick. The limit is reduced
   * after an abandonment, and once all modules together have used one module's budget.
   */
  boolean chargeLongHandler(String moduleName, double stalledTicks) {
    return chargeStall(moduleName, stalledTicks)
        || (isLimitReduced()
            && stalledTicksByModule.getOrDefault(moduleName, 0.0) >= REDUCED_MAX_STALLED_TICKS);
  }

  private boolean isLimitReduced() {
    return remainingReducedTicks > 0
        || stalledTicksByModule.values().stream().reduce(0.0, Double::sum) >= MAX_STALLED_TICKS;
  }
}
