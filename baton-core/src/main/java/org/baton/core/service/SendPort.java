package org.baton.core.service;

import org.baton.core.block.SealedRun;
import org.jspecify.annotations.Nullable;

/**
 * The send queue of the delegate's own member. The protocol thread calls it, so no method may
 * block.
 */
public interface SendPort {
  /**
   * Takes the oldest queued messages that have not been taken yet, as one run, as far as the credit
   * allows. Returns null if there is none; the port must then call {@code NodeStack.onSendQueued}
   * when there is one.
   */
  @Nullable SealedRun pollRun();
}
