package org.baton.core.node.block;

import org.baton.spi.service.BlockRoute;

/** The header of a bulk frame whose body is a {@code Block}. */
sealed interface BlockFrame {
  /** A sender's run, for the lane of the receiver. */
  record Append() implements BlockFrame {}

  /** A block on a multicast module's route, with the name of the module's listener. */
  record Push(long moduleId, int listenerIndex, BlockRoute route) implements BlockFrame {}

  /** The answer to a repair request. */
  record Repair() implements BlockFrame {}

  /** Has no body. See {@link TransitTracker}. */
  record Probe(long sentNanos) implements BlockFrame {}
}
