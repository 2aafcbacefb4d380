package org.baton.simulator.cluster;

import java.util.Arrays;
import org.baton.checker.Invariant;

/**
 * One failed check.
 *
 * @param check the key of an {@link Invariant}, or the name of one of the simulator's own checks
 */
public record Violation(String check, String detail) {
  /** Tells whether a promise to applications was broken, as opposed to an internal check. */
  public boolean isInvariant() {
    return Arrays.stream(Invariant.values())
        .anyMatch(invariant -> invariant.getKey().equals(check));
  }

  @Override
  public String toString() {
    return check + ": " + detail;
  }
}
