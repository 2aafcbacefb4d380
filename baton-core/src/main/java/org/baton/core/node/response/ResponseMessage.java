package org.baton.core.node.response;

import org.baton.spi.service.Cut;

/** The messages from which a coordinator measures response times. */
sealed interface ResponseMessage {
  /**
   * Asks for an answer once the receiver has executed {@code executedSlot}, and holds half of the
   * lanes of {@code cut}. One that lacks fewer lanes has a slow parent.
   *
   * @param slowLeaderId the leader if the sender finds it slow, or 0
   */
  record Probe(long sentNanos, long executedSlot, Cut cut, long medianNanos, long slowLeaderId)
      implements ResponseMessage {}

  /**
   * Hosts that pause at the same moments always answer each other at once.
   *
   * @param timerDelayNanos how late the sender's last timer at a random time was
   */
  record Answer(long sentNanos, long timerDelayNanos) implements ResponseMessage {}
}
