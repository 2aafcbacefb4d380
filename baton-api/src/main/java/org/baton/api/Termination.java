package org.baton.api;

/** Why a member stopped. */
public record Termination(Cause cause, String detail) {
  public enum Cause {
    /** {@link Member#leave()} completed. */
    LEFT,
    /** {@link Member#close()} was called. */
    CLOSED,
    /** The group removed the member. Its identity is never admitted again. */
    EVICTED,
    /** The join was refused, a callback threw, or an internal check failed. */
    FAILED
  }
}
