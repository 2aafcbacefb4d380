package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.baton.core.block.SealedRun;
import org.baton.core.credit.CostLedger;
import org.baton.core.credit.SendCredit;

/**
 * Decides which messages need no credit. The pace waits for callbacks, so a message that a callback
 * waits for would otherwise never leave. Not thread-safe.
 *
 * <p>A callback that waits for another thread's send cannot be told from one that hangs, for which
 * the senders must stop. The exemptions for it are therefore limited in number and in size. A send
 * that no exemption would cover is refused, so that no callback waits for it. Those that were
 * queued before leave last, as far as the members have memory for them.
 */
public final class CallbackWaits {
  /** The position while no callback runs. */
  public static final long NO_CALLBACK = -1;

  static final long BLOCKED_CALLBACK_NANOS = SECONDS.toNanos(1);
  static final int MAX_EXEMPTIONS_PER_CALLBACK = 16;

  /** Refusals follow a callback's last exemption, so it waits as long as an overloaded send may. */
  private static final long LAST_EXEMPTION_DELAY_NANOS = SECONDS.toNanos(3);

  private static final long DEADLOCK_SECONDS = 10;

  static final String DEADLOCK_MESSAGE =
      "the send cannot leave until the group's callbacks return, and this member's has been blocked for "
          + DEADLOCK_SECONDS
          + " s, perhaps by this wait; the message stays pending, so do not send it again";

  /** What all senders together may have beyond the pace for blocked callbacks. */
  private static final double RETENTION_FRACTION = 0.25;

  /** Below the part of a memory-only group's history at which a laggard is evicted. */
  private static final double MAX_BACKLOG_USAGE = 0.625;

  private final SendCredit credit;
  private final LongSupplier clock;
  private LongSupplier callbackPosition = () -> NO_CALLBACK;
  private DoubleSupplier backlogUsage = () -> 0;
  private double maxGroupCost;

  private long exemptSequence;

  /** The end of a queue that no exemption has covered. It leaves while the memory has room. */
  private long overflowSequence;

  private boolean hasReleasedOverflow;

  // What has left without credit for the callbacks' own sends, since the last run with credit.
  private long overdraftCount;
  private long overdraftCost;

  // The last queued message when a callback sent, a callback was refused, or another thread waited.
  private long callbackSequence;
  private long refusalSequence;
  private long foreignWaitSequence;

  /** The last message with a future, for which a thread can wait unnoticed, as with a latch. */
  private long futureSequence;

  private long position = NO_CALLBACK;
  private long positionNanos;
  private int exemptionCount;

  /** The time of the last new callback, exemption, or credit with an advancing pace. */
  private long progressNanos;

  private boolean isBlocked;

  /** Callbacks have been blocked for as long as the messages that were exempted for them. */
  private boolean dependsOnForeignSends;

  private boolean isCapacityReserved;

  CallbackWaits(SendCredit credit, LongSupplier clock) {
    this.credit = credit;
    this.clock = clock;
    progressNanos = clock.getAsLong();
  }

  /**
   * {@code positionSource} identifies the running callback, and {@code usageSource} gives the
   * fraction of the history that the application's backlog takes. They take no lock.
   */
  void watchCallbacks(
      LongSupplier positionSource, DoubleSupplier usageSource, long retentionBytes) {
    backlogUsage = usageSource;
    callbackPosition = positionSource;
    maxGroupCost = RETENTION_FRACTION * retentionBytes;
  }

  void recordCallbackSend(long sequence) {
    callbackSequence = sequence;
  }

  void recordFuture(long sequence) {
    futureSequence = sequence;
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
    return dependsOnForeignSends && exemptQueuedMessages(takenSequence, lastSequence, false);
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
      progressNanos = clock.getAsLong();
      isBlocked = false;
      return;
    }
    updatePosition();
    isBlocked =
        position != NO_CALLBACK && clock.getAsLong() - positionNanos >= BLOCKED_CALLBACK_NANOS;
    if (!isBlocked) {
      return;
    }
    isCapacityReserved = false;
    if (exemptionCount == 0 || takenSequence < foreignWaitSequence) {
      dependsOnForeignSends |= exemptQueuedMessages(takenSequence, lastSequence, false);
    }
    if (takenSequence < futureSequence
        && clock.getAsLong() - progressNanos >= LAST_EXEMPTION_DELAY_NANOS) {
      dependsOnForeignSends |= exemptQueuedMessages(takenSequence, lastSequence, true);
    }
    if (!hasReleasedOverflow && isDeadlocked(takenSequence, lastSequence)) {
      hasReleasedOverflow = true;
      overflowSequence = lastSequence;
      exemptionCount = MAX_EXEMPTIONS_PER_CALLBACK;
    }
  }

  /** Tells whether messages that were queued before the refusals began cannot leave. */
  boolean isDeadlocked(long takenSequence, long lastSequence) {
    return isBlocked
        && takenSequence < lastSequence
        && !isExempt(takenSequence)
        && clock.getAsLong() - progressNanos >= SECONDS.toNanos(DEADLOCK_SECONDS);
  }

  /** Tells whether a message of this size is refused unless a callback sends it. */
  boolean refusesOtherThreads(int payloadBytes) {
    if (!mayRefuseOtherThreads()) {
      return false;
    }
    updatePosition();
    long cost = CostLedger.computeCost(1, SealedRun.LENGTH_BYTES + payloadBytes);
    return isCapacityReserved() || (credit.getAvailableCost() <= 0 && !hasExemptionFor(cost));
  }

  boolean mayRefuseOtherThreads() {
    return isCapacityReserved() || isBlocked || dependsOnForeignSends;
  }

  /** Tells whether the message after {@code takenSequence} needs no credit. */
  boolean isExempt(long takenSequence) {
    return takenSequence < exemptSequence
        || (credit.isPaceStalled() && takenSequence < Math.max(callbackSequence, refusalSequence))
        // A blocked member holds the group's whole backlog, so it measures what all of them hold.
        || (isBlocked
            && takenSequence < overflowSequence
            && backlogUsage.getAsDouble() < MAX_BACKLOG_USAGE);
  }

  /** Called before the credit records {@code run}. */
  void recordRun(SealedRun run) {
    isCapacityReserved |= credit.isPaceStalled() && run.getFirstSequence() <= refusalSequence;
    if (credit.getAvailableCost() > 0) {
      overdraftCount = 0;
      overdraftCost = 0;
    } else if (run.getFirstSequence() <= callbackSequence && !dependsOnForeignSends) {
      isCapacityReserved |= credit.isQueueFullWith(overdraftCount, overdraftCost);
      overdraftCount += run.getMessageCount();
      overdraftCost += CostLedger.computeCost(run.getMessageCount(), run.getByteCount());
    }
  }

  /**
   * Tells whether only callbacks may send, until the member has credit again. Other threads would
   * refill the queue that was emptied for a callback, and so evade the flow control.
   */
  private boolean isCapacityReserved() {
    isCapacityReserved = isCapacityReserved && credit.getAvailableCost() <= 0;
    return isCapacityReserved;
  }

  private boolean hasExemptionFor(long addedCost) {
    return exemptionCount < MAX_EXEMPTIONS_PER_CALLBACK
        && credit.isWithinEqualShareOf(maxGroupCost, addedCost);
  }

  private boolean exemptQueuedMessages(long takenSequence, long lastSequence, boolean isLast) {
    updatePosition();
    if (position == NO_CALLBACK
        || Math.max(takenSequence, exemptSequence) == lastSequence
        || (!isLast && exemptionCount == MAX_EXEMPTIONS_PER_CALLBACK - 1)
        || !hasExemptionFor(0)) {
      return false;
    }
    exemptionCount = isLast ? MAX_EXEMPTIONS_PER_CALLBACK : exemptionCount + 1;
    progressNanos = clock.getAsLong();
    exemptSequence = lastSequence;
    return true;
  }

  private void updatePosition() {
    long current = callbackPosition.getAsLong();
    if (current != position) {
      position = current;
      positionNanos = clock.getAsLong();
      progressNanos = positionNanos;
      exemptionCount = 0;
      hasReleasedOverflow = false;
    }
  }
}
