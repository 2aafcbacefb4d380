package org.baton.core.view;

import org.baton.core.health.ObservedMember;
import org.baton.core.timing.TimingConfig;

/** The progress of a learner's application, as its consecutive reports show it. */
final class LearnerProgress {
  /** After a longer interval, as between two leaderships, the time of a change is unknown. */
  private static final long MAX_REPORT_INTERVAL_NANOS = TimingConfig.DEFAULT.getProbationNanos();

  private ObservedMember last;
  private long messageNanos = Long.MIN_VALUE / 2;
  private long advanceNanos;

  LearnerProgress(ObservedMember first) {
    last = first;
    advanceNanos = first.receivedNanos();
  }

  void recordReport(ObservedMember next) {
    boolean isComparable =
        last.report().restored()
            && next.receivedNanos() - last.receivedNanos() <= MAX_REPORT_INTERVAL_NANOS;
    boolean hasConsumedMessage = next.report().consumedIndex() > last.report().consumedIndex();
    if (isComparable && hasConsumedMessage) {
      messageNanos = next.receivedNanos();
    }
    if (!isComparable
        || hasConsumedMessage
        || next.getConsumedSlot() > last.getConsumedSlot()
        || next.report().snapshotDelayNanos() > last.report().snapshotDelayNanos()) {
      advanceNanos = next.receivedNanos();
    }
    last = next;
  }

  /**
   * Returns the time since the last consumed message, which exceeds any timeout before the first.
   */
  long getIdleNanos() {
    return last.receivedNanos() - messageNanos;
  }

  /** Returns the time without any progress. The restore and a running snapshot are progress. */
  long getStallNanos() {
    return last.receivedNanos() - advanceNanos;
  }
}
