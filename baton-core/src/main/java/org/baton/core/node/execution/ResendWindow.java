package org.baton.core.node.execution;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.core.block.SealedRun;
import org.baton.core.credit.CostLedger;

/**
 * Applies the rule of a first send to a repetition: a run may be sent while the unordered runs that
 * precede it cost less than its sender's share. Flow control sees only delivered messages, so
 * repetitions outside the share could fill the links and the logs however small the window became.
 */
final class ResendWindow {
  private final long share;
  private final Map<Long, Long> costsBySenderId = new HashMap<>();

  /** With a {@code share} of 0, each sender's first run is still admitted. */
  ResendWindow(long share) {
    this.share = Math.max(share, 1);
  }

  /** Takes the unordered runs of the next batch, and tells whether that batch may be repeated. */
  boolean addRuns(List<SealedRun> runs) {
    boolean isAdmitted =
        runs.stream().allMatch(run -> costsBySenderId.getOrDefault(run.getSenderId(), 0L) < share);
    for (SealedRun run : runs) {
      long cost = CostLedger.computeCost(run.getMessageCount(), run.getByteCount());
      costsBySenderId.merge(run.getSenderId(), cost, Long::sum);
    }
    return isAdmitted;
  }
}
