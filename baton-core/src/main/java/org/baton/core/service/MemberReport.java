package org.baton.core.service;

import java.util.Optional;
import org.baton.spi.codec.Since;

/**
 * The latest state of a member, as its node sees it.
 *
 * @param consumedSlot the last slot that the application has consumed or skipped, or 0
 * @param releasedSlot the last slot whose blocks the member no longer needs. It reads those after
 *     {@code consumedSlot} from the history
 * @param consumedIndex the last consumed message, even in the middle of a slot
 * @param snapshotDelayNanos the part of the application's lag that its snapshots explain
 * @param sendWaitNanos how long the member has had pending sends without an acceptance
 * @param demand the cost of its messages that are queued, or sent but not passed by the pace
 * @param isWaitingForCredit its next message waits for credit
 * @param restored the application has its state: it founded the group or restored a snapshot
 * @param bufferedCount the messages after {@code consumedIndex} whose callback has returned, and
 *     which wait in the bounded buffer of an application in another process
 */
public record MemberReport(
    long memberId,
    long consumedSlot,
    long releasedSlot,
    long consumedIndex,
    long snapshotDelayNanos,
    long sendWaitNanos,
    long demand,
    boolean isWaitingForCredit,
    boolean restored,
    Details details,
    long bufferedCount) {
  /**
   * The part that changes rarely. The node is told of each change at once.
   *
   * @param settledEpoch on the leader's delegate, the lowest epoch of any node that has left and
   *     still answers, or its own epoch; otherwise 0
   * @param entryEpoch the epoch that admitted the member
   * @param isDrained the group is shutting down, all of the member's sends are accepted, and it
   *     needs no archive to deliver its backlog
   * @param hasLostGap for a second, every source has answered that it lacks the next message
   * @param tickIntervalNanos the interval of the ticks that the application needs, or 0
   * @param isAwaitingHistory for a second, no source has sent the next slot of the member's gap
   */
  public record Details(
      boolean modulesLoaded,
      boolean leaving,
      DiskStatus disk,
      Optional<SwapPreparation> swap,
      long settledEpoch,
      long entryEpoch,
      boolean isDrained,
      boolean hasLostGap,
      @Since(2) long tickIntervalNanos,
      @Since(3) boolean isAwaitingHistory) {
    public static final Details INITIAL =
        new Details(
            false, false, DiskStatus.UNUSED, Optional.empty(), 0, 0, false, false, 0, false);
  }

  public boolean hasDroppedSlots() {
    return releasedSlot > consumedSlot;
  }

  /** Tells whether the member has its application's state and the group's modules. */
  public boolean isReady() {
    return restored && details.modulesLoaded;
  }
}
