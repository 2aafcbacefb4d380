package org.baton.scenario.run;

import java.time.Duration;

/**
 * Makes a run a benchmark, whose limits and metrics apply to one window of constant rate.
 *
 * @param searchesRate whether the window has the highest sustained rate instead of the scenario's
 * @param warmUp how long the scenario's rate is held first
 * @param duration the length of the window
 */
public record BenchmarkOptions(boolean searchesRate, Duration warmUp, Duration duration) {
  /** A rate is sustained if no send is refused and the worst member's p99 is at most this. */
  public static final int MAX_P99_MS = 100;
}
