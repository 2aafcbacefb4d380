package org.baton.core.membership;

import org.baton.core.archive.Archives;

/** The messages with which members observe each other. */
sealed interface HealthMessage {
  record Report(Status status) implements HealthMessage {}

  /** Asks for a report at once. */
  record Ping() implements HealthMessage {}

  /** A coordinator is running. It answers members whose log has stalled. */
  record Beacon() implements HealthMessage {}

  /** A coordinator has reached a member that the receiver suspects. */
  record Refutation(long suspectId) implements HealthMessage {}

  /** The receiver is no longer a member, and the group no longer needs it. */
  record Dismissal(boolean voluntary, String reason, Archives.DurablePoint durablePoint)
      implements HealthMessage {}
}
