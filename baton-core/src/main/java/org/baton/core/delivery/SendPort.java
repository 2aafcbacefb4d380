package org.baton.core.delivery;

import org.baton.core.block.SealedRun;
import org.jspecify.annotations.Nullable;

/**
 * The send queue of the delegate's own member. The protocol thread calls it, so no method may
 * block.
 */
public interface SendPort {
  /**
   * Takes the oldest queued messages that have not been taken yet, as one run, which exceeds {@code
   * maxBytes} only if it has one message. Returns null if there is none; the port must then call
   * {@code NodeStack.onSendQueued} after the next send.
   */
  @Nullable SealedRun pollRun(int maxBytes);

  /**
   * Tells whether a callback waits for a message that has not been taken yet. If {@code
   * isCallbackBlocked}, it is assumed to wait for every message that a callback has sent.
   */
  boolean hasAwaitedSends(boolean isCallbackBlocked);
}
