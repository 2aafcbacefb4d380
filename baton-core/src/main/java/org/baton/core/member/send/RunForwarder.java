package org.baton.core.member.send;

import org.baton.core.block.SealedRun;
import org.baton.core.memory.MessageRing;
import org.baton.core.memory.NodeMemory;
import org.jspecify.annotations.Nullable;

/**
 * Copies a follower's runs into its ring, on the thread that sends or that applies a credit. The
 * last run stays open, and grows until the delegate takes it. So a quiet sender's message is
 * available at once, and a busy sender has one run in each batch of its node.
 *
 * <p>Thread-safe: the lock of the queue guards it.
 */
public final class RunForwarder {
  private final SendQueue queue;
  private final NodeMemory memory;
  private final MessageRing ring;
  private volatile @Nullable SealedRun refusedRun;
  private volatile long term;
  private boolean suspended;

  public RunForwarder(SendQueue queue, NodeMemory memory) {
    this.queue = queue;
    this.memory = memory;
    ring = memory.getOwnSlot().getRunRing();
  }

  /** Forwards what the credit allows. Returns false if the ring is full, and a retry is needed. */
  public boolean forwardRuns() {
    boolean hasForwarded = false;
    SealedRun run;
    synchronized (queue) {
      if (suspended) {
        return true;
      }
      long currentTerm = memory.getState().term();
      if (currentTerm != term) {
        term = currentTerm;
        refusedRun = null;
        queue.repeatUnacceptedRuns();
      }
      run = refusedRun == null ? queue.pollRun() : refusedRun;
      for (; run != null && (run.isReleased() || tryOfferRun(run)); run = queue.pollRun()) {
        hasForwarded = true;
      }
      refusedRun = run;
    }
    if (hasForwarded) {
      memory.signalRuns();
    }
    return run == null;
  }

  /** Tells whether {@link #forwardRuns} has work of which the queue does not notify. */
  public boolean isRetryDue() {
    return refusedRun != null || memory.getState().term() != term;
  }

  /** A delegate does not read its own ring, so no run may enter it meanwhile. */
  public void setSuspended(boolean value) {
    synchronized (queue) {
      suspended = value;
      refusedRun = null;
      queue.setOpenRing(null);
    }
  }

  /** A repeated run counts as full. It must not grow, because a node may have it already. */
  private boolean tryOfferRun(SealedRun run) {
    boolean isOpen = !run.isFull();
    if (!ring.offer(run.getEncodedByteCount(), isOpen, run::writeTo)) {
      return false;
    }
    queue.setOpenRing(isOpen ? ring : null);
    return true;
  }
}
