package org.baton.core.system;

import java.util.function.LongSupplier;

/**
 * Measures how long this member has known the pending swap, and its trial. It outlasts the terms of
 * the node side, so a takeover restarts neither time. Thread-safe.
 */
public final class SwapStopwatch {
  private final LongSupplier nanoClock;
  private String swapId = "";
  private boolean hasTrial;
  private long swapStartNanos;
  private long trialStartNanos;

  public SwapStopwatch(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** The member side calls this for each state that has a pending swap. */
  public synchronized void recordSwap(String id, boolean isInTrial) {
    if (!id.equals(swapId)) {
      swapId = id;
      hasTrial = false;
      swapStartNanos = nanoClock.getAsLong();
    }
    if (isInTrial && !hasTrial) {
      hasTrial = true;
      trialStartNanos = nanoClock.getAsLong();
    }
  }

  /** Returns 0 for a swap that the member side has yet to see. */
  public synchronized long getSwapNanos(String id) {
    return id.equals(swapId) ? nanoClock.getAsLong() - swapStartNanos : 0;
  }

  /** Returns 0 for a trial that the member side has yet to see. */
  public synchronized long getTrialNanos(String id) {
    return id.equals(swapId) && hasTrial ? nanoClock.getAsLong() - trialStartNanos : 0;
  }
}
