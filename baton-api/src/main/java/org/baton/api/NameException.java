package org.baton.api;

/** Why {@link Member#openSender} or {@link NamedSender#retire} has failed. */
public final class NameException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public enum Reason {
    /** A newer owner has opened the name. */
    FENCED,
    /** The name is new, and the group has {@link NamedSender#MAX_NAME_COUNT} others. */
    TOO_MANY_NAMES,
    /** The group runs at feature level 1. */
    LEVEL_TOO_LOW,
    /** See {@link Refusal#BACKPRESSURE}. Repeat the call. */
    BACKPRESSURE,
    /** See {@link Refusal#NO_MAJORITY}. Repeat the call. */
    NO_MAJORITY,
    /** See {@link Refusal#NOT_JOINED}. Repeat the call. */
    NOT_JOINED,
    /** The member leaves or has terminated. The call may have taken effect before that. */
    TERMINATED,
    /**
     * The name has a newer owner, and the member lagged so far that it cannot tell whether the
     * retirement took effect before that.
     */
    UNKNOWN
  }

  private final Reason reason;

  public NameException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
