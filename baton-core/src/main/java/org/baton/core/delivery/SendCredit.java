package org.baton.core.delivery;

import org.baton.core.block.SealedRun;
import org.baton.core.state.Command;

/** Applies the leader's limits to one sender, which gets its recent share of what they allow. */
final class SendCredit {
  private static final double DECAY_PER_CHECKPOINT = 0.9;

  private boolean throttled;
  private long maxIndex = Long.MAX_VALUE;
  private long orderedIndex;
  private int memberCount = 1;
  private long inFlightCount;
  private double meanMessageBytes = 1;
  private double recentOwnCount;
  private double recentGroupCount;

  void setMemberCount(int newMemberCount) {
    memberCount = newMemberCount;
  }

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

  void recordSent(SealedRun run) {
    inFlightCount += run.getMessageCount();
    meanMessageBytes = (double) run.getByteCount() / run.getMessageCount();
  }

  void recordOrdered(int messageCount) {
    inFlightCount -= messageCount;
    recentOwnCount += messageCount;
  }

  /** Tells whether only a later checkpoint can allow another run. */
  boolean isBlocked() {
    return throttled || orderedIndex > maxIndex;
  }

  boolean allowsRun() {
    return !isBlocked() && getRemainingCount() >= 0;
  }

  /**
   * Returns the size of a run that uses up the credit. Full runs could exceed it many times over.
   */
  int getMaxRunBytes() {
    return (int) ((getRemainingCount() + 1) * meanMessageBytes);
  }

  /** A sender that has been quiet gets an equal share. */
  private double getRemainingCount() {
    double share = Math.max((recentOwnCount + 1) / (recentGroupCount + 1), 1.0 / memberCount);
    return share * (double) (maxIndex - orderedIndex) - (double) inFlightCount;
  }
}
