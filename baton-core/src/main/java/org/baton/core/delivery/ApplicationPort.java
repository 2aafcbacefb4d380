package org.baton.core.delivery;

import java.util.List;
import org.baton.api.Departure;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.core.block.SealedRun;
import org.jspecify.annotations.Nullable;

/** The application's side of a member. The protocol thread calls it, so no method may block. */
public interface ApplicationPort {
  /**
   * Takes the oldest queued messages that have not been taken yet, as one run, which exceeds {@code
   * maxBytes} only if it has one message. Returns null if there is none; the port must then call
   * {@code ProtocolStack.onSendQueued} after the next send.
   */
  @Nullable SealedRun pollRun(int maxBytes);

  /**
   * Tells whether a callback waits for a message that has not been taken yet. If {@code
   * isCallbackBlocked}, it is assumed to wait for every message that a callback has sent.
   */
  boolean hasAwaitedSends(boolean isCallbackBlocked);

  /** This member's messages up to {@code sequence} are accepted. */
  void onAccepted(long sequence);

  /** No restart can change the last messages of these members any more. */
  void onDeparturesFinal(List<Departure> departures);

  /** Queues a slot for the delivery thread. Slots arrive in order, without gaps. */
  void deliver(ExecutedSlot slot);

  /**
   * Returns the last slot that the application has consumed or skipped, or 0. The blocks that a
   * slot refers to stay valid until then.
   */
  long getConsumedSlot();

  /** Returns the index of the last consumed message, even in the middle of a slot. */
  long getConsumedIndex();

  /** Returns the part of the application's lag that its snapshots explain. */
  long getSnapshotDelayNanos();

  AcceptanceMonitor getAcceptanceMonitor();

  /** Tells whether the application has its state: it founded the group or restored a snapshot. */
  boolean isRestored();

  /** This member lost or regained contact with a majority. */
  void onMajorityChanged(boolean hasMajority);

  /** A swap that this member requested has reached its final state. */
  void onSwapFinished(SwapRecord swap);

  /**
   * The member is out of the group. The port delivers the queued slots, and then calls {@code
   * ProtocolStack.close}.
   */
  void onTerminated(Termination termination);
}
