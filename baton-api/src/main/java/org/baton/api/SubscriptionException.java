package org.baton.api;

/** Why a subscription cannot continue. A subscriber retries every other failure by itself. */
public final class SubscriptionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Reason {
    /** No archive retains what comes next. The index is the next retained one, or 0. */
    HISTORY_TRIMMED,
    /**
     * A forced restart or a return to a backup has discarded the position. The index is the last
     * one that the position's generation shares with the group's history, or 0 if it is unknown.
     */
    HISTORY_ABANDONED,
    /** The position is from another group, which may have the same name. */
    OTHER_GROUP,
    /** The start is beyond the next message. The index is the last durable one. */
    INDEX_IN_FUTURE,
    /** The members refuse the credentials or the group's name, or the subscriber refuses theirs. */
    REFUSED,
    /** The group is memory-only, or below feature level 2. */
    UNSUPPORTED,
    /** A callback has thrown the cause of this exception, or an internal check has failed. */
    FAILED,
    /**
     * What comes next may be retained, but no member serves it, for example because its holder is
     * down. The index is the next one that is served.
     */
    @SinceLevel(3)
    HISTORY_UNAVAILABLE
  }

  private final Reason reason;
  private final long index;
  private final String detail;

  public SubscriptionException(Reason reason, long index, String detail) {
    super(reason + ": " + detail);
    this.reason = reason;
    this.index = index;
    this.detail = detail;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns the index that the {@link Reason} describes, or 0. */
  public long getIndex() {
    return index;
  }

  /** Returns the message without the reason's name. */
  public String getDetail() {
    return detail;
  }
}
