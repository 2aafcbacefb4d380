package org.baton.core.member.send;

/**
 * Numbers a member's barriers. Once one is confirmed, the member has executed every slot that was
 * decided before any call that returned its number. Thread-safe.
 */
public final class BarrierSequence {
  private Runnable onRequested = () -> {};
  private long requestedSequence;
  private long submittedSequence;
  private long confirmedSequence;

  /** {@code listener} must not block, and must cause a call of {@link #beginSubmission}. */
  public synchronized void setListener(Runnable listener) {
    onRequested = listener;
  }

  /** Returns a number that the node has not seen. Calls share it until it is submitted. */
  public synchronized long requestBarrier() {
    if (requestedSequence == submittedSequence) {
      onRequested.run();
      requestedSequence++;
    }
    return requestedSequence;
  }

  /** Returns the number to send to the node, or to repeat. It includes all lower ones. */
  public synchronized long beginSubmission() {
    submittedSequence = requestedSequence;
    return submittedSequence;
  }

  public synchronized boolean isPending() {
    return !isConfirmed(requestedSequence);
  }

  public synchronized void confirmUpTo(long sequence) {
    confirmedSequence = Math.max(confirmedSequence, sequence);
  }

  public synchronized boolean isConfirmed(long sequence) {
    return sequence <= confirmedSequence;
  }
}
