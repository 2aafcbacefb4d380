package org.baton.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * Sums the watchdog's ticks in which each module has stalled the protocol thread. A sum outlives
 * the module's instances, because a stall can cause the role change that restarts them.
 */
final class StallBudget {
  static final int MAX_STALLED_TICKS = 10;

  /** The share of all time for which a module may stall indefinitely. */
  private static final double DECAY_PER_TICK = 0.1;

  private final Map<String, Double> stalledTicksByModule = new HashMap<>();

  /** Counts one tick. Call it before {@link #chargeStall}. */
  void recordTick() {
    stalledTicksByModule.replaceAll((_, stalledTicks) -> stalledTicks - DECAY_PER_TICK);
    stalledTicksByModule.values().removeIf(stalledTicks -> stalledTicks <= 0);
  }

  /** Returns true if the module has now exhausted its budget. */
  boolean chargeStall(String moduleName, double stalledTicks) {
    return stalledTicks > 0
        && stalledTicksByModule.merge(moduleName, stalledTicks, Double::sum) >= MAX_STALLED_TICKS;
  }
}
