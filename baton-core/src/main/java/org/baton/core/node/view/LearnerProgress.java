package org.baton.core.node.view;

import java.util.ArrayDeque;
import org.baton.core.service.ObservedMember;
import org.baton.core.timing.TimingConfig;

/** The progress of a learner's application, as its consecutive reports show it. */
final class LearnerProgress {
  /** After a longer interval, as between two leaderships, the time of a change is unknown. */
  private static final long MAX_REPORT_INTERVAL_NANOS = TimingConfig.DEFAULT.getProbationNanos();

  /** The callbacks have passed {@code slotIndex}, and the messages up to {@code lastIndex}. */
  private record BufferedSlot(long slotIndex, long lastIndex) {}

  private final ArrayDeque<BufferedSlot> bufferedSlots = new ArrayDeque<>();
  private long consumedSlot;
  private ObservedMember last;
  private long messageNanos = Long.MIN_VALUE / 2;
  private long advanceNanos;

  LearnerProgress(ObservedMember first) {
    last = first;
    advanceNanos = first.receivedNanos();
  }

  void recordReport(ObservedMember next) {
    long previousSlot = consumedSlot;
    updateConsumedSlot(next);
    boolean isComparable =
        last.report().restored()
            && next.receivedNanos() - last.receivedNanos() <= MAX_REPORT_INTERVAL_NANOS;
    boolean hasConsumedMessage = next.report().consumedIndex() > last.report().consumedIndex();
    if (isComparable && hasConsumedMessage) {
      messageNanos = next.receivedNanos();
    }
    if (!isComparable
        || hasConsumedMessage
        || consumedSlot > previousSlot
        || next.report().snapshotDelayNanos() > last.report().snapshotDelayNanos()) {
      advanceNanos = next.receivedNanos();
    }
    last = next;
  }

  private void updateConsumedSlot(ObservedMember next) {
    long consumedIndex = next.report().consumedIndex();
    long lastIndex = consumedIndex + next.report().bufferedCount();
    if (!bufferedSlots.isEmpty() && bufferedSlots.getLast().lastIndex() == lastIndex) {
      bufferedSlots.removeLast();
    }
    bufferedSlots.add(new BufferedSlot(next.getConsumedSlot(), lastIndex));
    while (!bufferedSlots.isEmpty() && bufferedSlots.getFirst().lastIndex() <= consumedIndex) {
      consumedSlot = bufferedSlots.removeFirst().slotIndex();
    }
  }

  /** Excludes the slots whose messages wait in the buffer of a socket client. */
  long getConsumedSlot() {
    return consumedSlot;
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
