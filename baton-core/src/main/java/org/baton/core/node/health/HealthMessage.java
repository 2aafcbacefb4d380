package org.baton.core.node.health;

import org.baton.core.service.Status;

/** The messages between a node and its coordinators. */
sealed interface HealthMessage {
  record Report(Status status) implements HealthMessage {}

  /** A coordinator has reached a node that the receiver suspects. */
  record Refutation(long suspectId) implements HealthMessage {}
}
