package org.baton.checker;

import java.util.Comparator;
import java.util.List;

/**
 * What was done to the group, on the clock of the histories.
 *
 * @param startNanos when the initial view was complete; messages count times from here
 * @param endNanos when the group had drained, before any member was shut down
 */
public record FaultLog(long startNanos, long endNanos, List<Fault> faults) {
  public FaultLog {
    faults = faults.stream().sorted(Comparator.comparingLong(Fault::timeNanos)).toList();
  }
}
