package org.baton.core.delivery;

import org.baton.core.state.Command;

/** Applies the leader's limits to one sender, which gets its recent share of what they allow. */
final class SendCredit {
  private static final double DECAY_PER_CHECKPOINT = 0.9;

  private boolean throttled;
  private long maxIndex = Long.MAX_VALUE;
  private long orderedIndex;
  private long inFlightCount;
  private double recentOwnCount;
  private double recentGroupCount;

  void recordCheckpoint(Command.Checkpoint checkpoint) {
    throttled = checkpoint.throttled();
    maxIndex = checkpoint.maxIndex();
    recentOwnCount *= DECAY_PER_CHECKPOINT;
    recentGroupCount *= DECAY_PER_CHECKPOINT;
  }

  void recordSlot(ExecutedSlot slot) {
    recentGroupCount += (double) slot.getMessageCount();
    orderedIndex = slot.getLastIndex();
  }

  void recordSent(int messageCount) {
    inFlightCount += messageCount;
  }

  void recordOrdered(int messageCount) {
    inFlightCount -= messageCount;
    recentOwnCount += messageCount;
  }

  /** Tells whether only a later checkpoint can allow another run. */
  boolean isBlocked() {
    return throttled || orderedIndex > maxIndex;
  }

  /** Even a sender without a share may have one run in flight. */
  boolean allowsRun() {
    double share = (recentOwnCount + 1) / (recentGroupCount + 1);
    return !isBlocked() && inFlightCount <= share * (double) (maxIndex - orderedIndex);
  }
}
