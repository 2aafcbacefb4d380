package org.baton.core.node.execution;

import java.util.function.LongSupplier;
import org.baton.core.slot.ExecutedSlot;

/** Measures how long this member has waited for slots, for messages and for its own sends. */
public final class AcceptanceMonitor {
  private final LongSupplier clock;
  private long deliveredSlot;
  private long slotNanos;
  private long messageNanos;
  private long acceptedSequence;
  private long sendsWaitSinceNanos;
  private boolean hasPendingSends;
  private boolean isAdmitted;

  public AcceptanceMonitor(LongSupplier clock) {
    this.clock = clock;
    messageNanos = clock.getAsLong();
  }

  /** From now on, this member waits for slots. */
  public synchronized void recordAdmission() {
    isAdmitted = true;
    slotNanos = clock.getAsLong();
  }

  /** {@code slot} is ordered and durable. */
  public synchronized void recordDelivered(ExecutedSlot slot) {
    deliveredSlot = slot.getSlotIndex();
    slotNanos = clock.getAsLong();
    if (slot.getMessageCount() > 0) {
      messageNanos = slotNanos;
    }
  }

  public synchronized void recordSends(long lastSequence, long newAcceptedSequence) {
    boolean arePending = lastSequence > newAcceptedSequence;
    if (arePending && (!hasPendingSends || newAcceptedSequence > acceptedSequence)) {
      sendsWaitSinceNanos = clock.getAsLong();
    }
    hasPendingSends = arePending;
    acceptedSequence = newAcceptedSequence;
  }

  public synchronized long getDeliveredSlot() {
    return deliveredSlot;
  }

  /** Returns how long this member has had pending sends without an acceptance. */
  public synchronized long getSendWaitNanos() {
    return hasPendingSends ? clock.getAsLong() - sendsWaitSinceNanos : 0;
  }

  /**
   * Returns how long the group has delivered no slot, which even an idle one does, or no message
   * although some member has waited for {@code maxSendWaitNanos}.
   */
  public synchronized long getStallNanos(long maxSendWaitNanos) {
    long nowNanos = clock.getAsLong();
    long waitNanos = Math.max(maxSendWaitNanos, getSendWaitNanos());
    if (!isAdmitted) {
      return 0;
    }
    // A joiner knows of a stall that precedes its start only from the other members' waits.
    long messageWaitNanos =
        deliveredSlot == 0 ? waitNanos : Math.min(nowNanos - messageNanos, waitNanos);
    return Math.max(nowNanos - slotNanos, messageWaitNanos);
  }
}
