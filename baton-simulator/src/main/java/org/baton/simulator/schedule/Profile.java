package org.baton.simulator.schedule;

/** How hostile a run is. Milder runs are subject to more of the timing promises. */
public enum Profile {
  /** A reliable network; crashes, joins, leaves and pauses of up to 1 s. Nobody may be evicted. */
  MILD,
  /** A random subset of all faults, at a random rate. */
  HARSH,
  /** Frequent short faults on the coordinators, which make recoveries overlap. */
  LEADER_CHURN
}
