package org.baton.simulator.cluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Stops a member between two steps of its work; see {@link SimulatedProcess#interruptAfter}. */
public final class StepFaults {
  private final Cluster cluster;
  private boolean isNested;

  StepFaults(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Crashes {@code member} after {@code stepCount} steps, if {@code condition} then holds. */
  public void crashAfter(
      SimulatedMember member, long stepCount, boolean silent, BooleanSupplier condition) {
    member
        .getProcess()
        .interruptAfter(
            stepCount,
            () -> {
              if (condition.getAsBoolean()) {
                cluster.getFaults().count("crash_at_step", member);
                cluster.getFaults().crash(member, silent);
              }
            });
  }

  /** Pauses {@code member} after {@code stepCount} steps. It resumes with the next one. */
  public void pauseAfter(SimulatedMember member, long stepCount, Duration duration) {
    member.getProcess().interruptAfter(stepCount, () -> pauseOnStack(member, duration));
  }

  void cancelAll() {
    cluster.getMembers().forEach(member -> member.getProcess().interruptAfter(0, null));
  }

  /**
   * The rest of the world runs on top of the member's call stack. A second member that is paused
   * meanwhile first finishes its task, or the first could not resume in time.
   */
  private void pauseOnStack(SimulatedMember member, Duration duration) {
    cluster.getFaults().pause(member, duration);
    if (!isNested) {
      cluster.getFaults().count("pause_at_step", member);
      isNested = true;
      member.getProcess().pause();
      try {
        cluster.runFor(duration);
      } finally {
        isNested = false;
        member.getProcess().resume();
      }
    }
  }
}
