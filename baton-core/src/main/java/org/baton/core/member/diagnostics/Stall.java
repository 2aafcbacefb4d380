package org.baton.core.member.diagnostics;

/** The group has accepted no message for {@code durationMillis}, and is not merely idle. */
public record Stall(Cause cause, long durationMillis) {
  /** The group recovers from a crash within this time. */
  static final long MIN_DURATION_MILLIS = 5000;

  public enum Cause {
    ORDER,
    DURABILITY,
    THROTTLING,
    /** The generation has no view yet. This counts at once, because every send is refused. */
    FIRST_VIEW,
    /** The group has one member. This counts at once too. */
    SECOND_COPY,
    /** Members refuse sends from the start of a shutdown, so this counts at once too. */
    SHUTDOWN
  }

  /** Returns a sentence that names no member or address. */
  public String formatDescription() {
    return "the group has accepted nothing for "
        + durationMillis / 1000
        + " s, because "
        + switch (cause) {
          case ORDER -> "messages are not being ordered";
          case DURABILITY -> "too few archive members sync";
          case THROTTLING -> "senders are throttled";
          case SECOND_COPY -> "it has one member, and needs a second one for the second copy";
          case SHUTDOWN -> "it is shutting down, once every member has the earlier messages";
          case FIRST_VIEW ->
              "its restart or founding waits for the members and snapshots of the first view";
        };
  }
}
