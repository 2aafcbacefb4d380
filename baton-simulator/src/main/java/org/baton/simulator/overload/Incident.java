package org.baton.simulator.overload;

import org.baton.api.ModuleSpec;

/** Something that happens in an overload run, {@code startMillis} after the load began. */
public sealed interface Incident {
  int startMillis();

  default int durationMillis() {
    return 0;
  }

  /** The group's offered load rises to {@code messagesPerSecond}. */
  record Burst(int startMillis, int durationMillis, int messagesPerSecond) implements Incident {}

  /** A host keeps only {@code fraction} of one resource. */
  record SlowHost(
      int startMillis, int durationMillis, int hostIndex, Resource resource, double fraction)
      implements Incident {}

  /** A member on a healthy host requests {@code module}. */
  record Swap(int startMillis, ModuleSpec module) implements Incident {}

  record Pause(int startMillis, int durationMillis, int nodeIndex) implements Incident {}

  record Crash(int startMillis, int nodeIndex, boolean silent) implements Incident {}

  /** The first {@code hostCount} hosts are separated from the others. */
  record Partition(int startMillis, int durationMillis, int hostCount) implements Incident {}

  enum Resource {
    /** Run time in every 20 ms, as under a CPU quota. */
    CPU,
    /** Run time in every 200 ms, as under a busy hypervisor. */
    STOLEN_CPU,
    LINK,
    DISK
  }
}
