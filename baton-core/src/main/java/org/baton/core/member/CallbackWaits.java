package org.baton.core.member;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import org.baton.core.flow.SendCredit;

/**
 * Decides which messages need no credit. The pace waits for callbacks, so a message that a callback
 * waits for would otherwise never leave. Not thread-safe.
 *
 * <p>A callback that waits for another thread's send cannot be told from one that hangs, for which
 * the senders must stop. The exemptions for it are therefore limited in number and in size.
 */
final class CallbackWaits {
  /** The position while no callback runs. */
  static final long NO_CALLBACK = -1;

  static final long BLOCKED_CALLBACK_NANOS = SECONDS.toNanos(1);
  static final int MAX_EXEMPTIONS_PER_CALLBACK = 16;

  /** What all senders together may have beyond the pace for blocked callbacks. */
  private static final double RETENTION_FRACTION = 0.25;

  private final SendCredit credit;
  private final LongSupplier clock;
  private LongSupplier callbackPosition = () -> NO_CALLBACK;
  private double maxGroupCost;

  private long exemptSequence;

  // The last queued message when a callback sent, a callback was refused, or another thread waited.
  private long callbackSequence;
  private long refusalSequence;
  private long foreignWaitSequence;

  private long position = NO_CALLBACK;
  private long positionNanos;
  private int exemptionCount;

  /** Callbacks have been blocked for as long as the messages that were exempted for them. */
  private boolean dependsOnForeignSends;

  private boolean isCapacityReserved;

  CallbackWaits(SendCredit credit, LongSupplier clock) {
    this.credit = credit;
    this.clock = clock;
  }

  /** {@code positionSource} identifies the running callback, and takes no lock. */
  void watchCallbacks(LongSupplier positionSource, long retentionBytes) {
    callbackPosition = positionSource;
    maxGroupCost = RETENTION_FRACTION * retentionBytes;
  }

  void recordCallbackSend(long sequence) {
    callbackSequence = sequence;
  }

  void recordCallbackRefusal(long lastSequence) {
    refusalSequence = lastSequence;
  }

  void recordCallbackWait(long lastSequence) {
    exemptSequence = lastSequence;
  }

  /** Records that another thread waits for a send. Returns whether that exempts messages. */
  boolean recordForeignWait(long takenSequence, long lastSequence) {
    foreignWaitSequence = lastSequence;
    return dependsOnForeignSends && exemptQueuedMessages(takenSequence, lastSequence);
  }

  /** Called when messages after {@code previousSequence} are accepted, before their results. */
  void recordAcceptance(long previousSequence) {
    if (dependsOnForeignSends && previousSequence < exemptSequence) {
      updatePosition();
      dependsOnForeignSends = exemptionCount > 0;
    }
  }

  /** Called after each credit. Credits keep arriving while the pace is stalled. */
  void detectBlockedCallback(long takenSequence, long lastSequence) {
    dependsOnForeignSends &= credit.getAvailableCost() <= 0;
    if (!credit.isPaceStalled()) {
      return;
    }
    updatePosition();
    if (position != NO_CALLBACK && clock.getAsLong() - positionNanos >= BLOCKED_CALLBACK_NANOS) {
      isCapacityReserved = false;
      if (exemptionCount == 0 || takenSequence < foreignWaitSequence) {
        dependsOnForeignSends |= exemptQueuedMessages(takenSequence, lastSequence);
      }
    }
  }

  /** Tells whether the message after {@code takenSequence} needs no credit. */
  boolean isExempt(long takenSequence) {
    return takenSequence < exemptSequence
        || (credit.isPaceStalled() && takenSequence < Math.max(callbackSequence, refusalSequence));
  }

  /** Called before the message after {@code takenSequence} leaves. */
  void recordRun(long takenSequence) {
    isCapacityReserved |= credit.isPaceStalled() && takenSequence < refusalSequence;
  }

  /**
   * Tells whether only callbacks may send, until the member has credit again. Other threads would
   * refill the queue that was emptied for a callback, and so evade the flow control.
   */
  boolean isCapacityReserved() {
    isCapacityReserved = isCapacityReserved && credit.getAvailableCost() <= 0;
    return isCapacityReserved;
  }

  private boolean exemptQueuedMessages(long takenSequence, long lastSequence) {
    updatePosition();
    if (position == NO_CALLBACK
        || Math.max(takenSequence, exemptSequence) == lastSequence
        || exemptionCount == MAX_EXEMPTIONS_PER_CALLBACK
        || !credit.isWithinEqualShareOf(maxGroupCost)) {
      return false;
    }
    exemptionCount++;
    exemptSequence = lastSequence;
    return true;
  }

  private void updatePosition() {
    long current = callbackPosition.getAsLong();
    if (current != position) {
      position = current;
      positionNanos = clock.getAsLong();
      exemptionCount = 0;
    }
  }
}
