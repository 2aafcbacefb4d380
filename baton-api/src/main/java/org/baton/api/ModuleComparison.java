package org.baton.api;

import java.util.List;

/**
 * Two modules of one kind, as the leader has measured them on the group's traffic.
 *
 * @param endEpochMillis the leader's wall clock at the end of the measurement
 * @param declaredLatencyMicros what the candidate or its request has declared, whichever is more
 * @param current the module that was active before the swap
 * @param candidate the module of the swap. In an automatic rollback these are its figures as the
 *     active module, and {@code current} is from the swap's trial
 * @param uploads of the 16 nodes that send most. Empty except for a multicast module with a {@link
 *     SwapRequest#shadow}
 */
public record ModuleComparison(
    ModuleKind kind,
    long endEpochMillis,
    long durationMillis,
    long declaredLatencyMicros,
    Figures current,
    Figures candidate,
    List<Upload> uploads) {
  /**
   * The figures of one module. Its delay is the time from a block's offer to its output for total
   * order, and from a sender's node to another node for multicast. A detector has no samples.
   *
   * @param cpuMicrosPerSecond the time in its handlers, on the node where that is highest
   * @param framesPerSecond its own messages on all nodes together, without the blocks that it
   *     routes
   * @param falseSuspicionCount a detector's suspicions of members that then proved to be running
   */
  public record Figures(
      String module,
      long sampleCount,
      long p50Micros,
      long p99Micros,
      long cpuMicrosPerSecond,
      long framesPerSecond,
      long falseSuspicionCount) {}

  /** The message bytes that a node sends, before compression. The candidate's are a projection. */
  public record Upload(String node, long currentBytesPerSecond, long candidateBytesPerSecond) {}

  public ModuleComparison {
    uploads = List.copyOf(uploads);
  }
}
