package org.baton.api;

/** The final state of a message whose result was unknown. */
public enum Resolution {
  /** The message is part of the group's sequence. */
  DELIVERED,
  /** No member has delivered the message, and none will. */
  NEVER_DELIVERED,
  /**
   * The sender is still in the view, its last messages are not durable yet, or this member's state
   * may be old. Query again.
   */
  PENDING,
  /** The sender is not among the departures that the group retains. */
  SENDER_UNKNOWN
}
