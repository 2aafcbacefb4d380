package org.baton.core.member.attachment;

import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.node.stream.ReportCodec;
import org.baton.core.timing.TimingConfig;

/**
 * Decides when an applicant leaves a node whose log is idle. If it leaves a node that is only slow,
 * its host gets a second one. If it stays in a node that fails, it may be admitted there, and then
 * evicted with it.
 */
public final class SilentNodePolicy {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** A running follower has replaced a dead delegate by then. */
  static final long MIN_IDLE_NANOS = TIMING.getGracePeriodNanos();

  /** The group has evicted any silent node by then. */
  private static final long MAX_IDLE_NANOS =
      TIMING.getProgressTimeoutNanos() + TIMING.removalDeadlineNanos();

  private SilentNodePolicy() {}

  /** {@code mayBeAdmitted} is true once the applicant may have named the node to the leader. */
  public static boolean shouldLeave(NodeMemory memory, long idleNanos, boolean mayBeAdmitted) {
    boolean exceedsPause = idleNanos > TIMING.getMaxHealthySilenceNanos();
    MemberSlot delegate = memory.findMember(memory.getState().delegateId());
    if (delegate == null || !delegate.isAlive()) {
      // A paused member may yet take over.
      return exceedsPause
          || (idleNanos > MIN_IDLE_NANOS
              && memory.listMembers().stream().noneMatch(SilentNodePolicy::isPaused));
    }
    // A node without voters may be silent for the progress timeout.
    return idleNanos > MAX_IDLE_NANOS
        || (exceedsPause && mayBeAdmitted && isPaused(delegate) && hasRestored(delegate));
  }

  private static boolean isPaused(MemberSlot slot) {
    return slot.isAlive() && slot.getSilenceNanos() > TIMING.getStallTimeoutNanos();
  }

  private static boolean hasRestored(MemberSlot slot) {
    byte[] report = slot.readReport();
    return report != null && new ReportCodec().decode(slot.getMemberId(), report).restored();
  }
}
