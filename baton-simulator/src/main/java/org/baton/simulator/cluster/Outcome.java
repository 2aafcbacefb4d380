package org.baton.simulator.cluster;

import java.util.List;

/**
 * The result of one run.
 *
 * @param traceHash equal for two runs only if they had the same events at the same times
 */
public record Outcome(long seed, List<Violation> violations, Totals totals, long traceHash) {
  public boolean passed() {
    return violations.isEmpty();
  }
}
