package org.baton.core.delivery;

import java.util.function.LongSupplier;

/** Measures how long this member has waited for slots, for messages and for its own sends. */
public final class AcceptanceMonitor {
  private final LongSupplier clock;
  private long deliveredSlot;
  private long slotNanos;
  private long messageNanos;
  private long acceptedSequence;
  private long sendsWaitSinceNanos;
  private boolean hasPendingSends;

  public AcceptanceMonitor(LongSupplier clock) {
    this.clock = clock;
    messageNanos = clock.getAsLong();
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
    return deliveredSlot == 0
        ? 0
        : Math.max(nowNanos - slotNanos, Math.min(nowNanos - messageNanos, waitNanos));
  }
}
