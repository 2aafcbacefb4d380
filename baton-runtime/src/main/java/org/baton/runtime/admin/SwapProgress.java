package org.baton.runtime.admin;

import java.util.Map;
import org.baton.api.MemberStatus;
import org.baton.api.SwapRecord;

/**
 * The state of an unfinished swap.
 *
 * @param approvalCount how many of the {@code memberCount} members have passed the phase
 */
public record SwapProgress(Phase phase, int approvalCount, int memberCount) {
  /** The ordinals are the values of the counter {@code swap_phase}. */
  public enum Phase {
    /** The request is not yet ordered. */
    SUBMITTED,
    /** Members verify the request, fetch its jars and load the modules. */
    LOADING,
    /** Members run the modules beside the active ones. */
    TRIAL
  }

  static SwapProgress of(String swapId, MemberStatus status) {
    int memberCount = status.view().members().size();
    // The counters describe the pending swap, which can be another operator's.
    if (status.swaps().stream()
        .noneMatch(
            swap -> swap.id().equals(swapId) && swap.state() == SwapRecord.State.PREPARING)) {
      return new SwapProgress(Phase.SUBMITTED, 0, memberCount);
    }
    Map<String, Long> counters = status.counters();
    return new SwapProgress(
        Phase.values()[counters.getOrDefault("swap_phase", 0L).intValue()],
        counters.getOrDefault("swap_approvals", 0L).intValue(),
        memberCount);
  }
}
