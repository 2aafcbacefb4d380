package org.baton.api;

/**
 * Why a member stopped.
 *
 * @param shouldRejoin the application should join again as a new member. Always false after a call
 *     of {@link Member#leave()}
 */
public record Termination(Cause cause, String detail, boolean shouldRejoin) {
  /** Creates the termination of a member that has not asked to leave. */
  public Termination(Cause cause, String detail) {
    this(
        cause,
        detail,
        cause == Cause.EVICTED || cause == Cause.RESTARTED || cause == Cause.JOIN_TIMED_OUT);
  }

  public enum Cause {
    /** {@link Member#leave()} completed. */
    LEFT,
    /** {@link Member#close()} was called. */
    CLOSED,
    /** The group removed the member. Its identity is never admitted again. */
    EVICTED,
    /** The group is restarting from disk, or has restarted. Join again with the same directory. */
    RESTARTED,
    /** The join was refused, a callback threw, or an internal check failed. */
    FAILED,
    /**
     * No member answered the joiner for 30 s. Join again, with current seeds. A founder, or a
     * member with a used data directory, waits instead.
     */
    JOIN_TIMED_OUT,
    /** {@link Member#shutDownGroup} was called on some member. Do not join again by yourself. */
    SHUT_DOWN
  }
}
