package org.baton.api;

/** Why a send was refused. */
public enum Refusal {
  /**
   * The send buffer is full, or the group is overloaded and the message would wait for over 3 s.
   * See {@link Member#awaitCapacity}.
   */
  BACKPRESSURE(-1),
  /** The payload exceeds {@link Member#MAX_MESSAGE_BYTES}. */
  TOO_LARGE(-2),
  /**
   * The member cannot reach a majority of its view, or is the only member of a group whose messages
   * need two disks. A founder is until another member joins, unless {@link
   * MemberConfig#archiveMembers} is 1.
   */
  NO_MAJORITY(-3),
  /** The member has not finished joining. */
  NOT_JOINED(-4),
  /** The member is leaving, its group is shutting down, or it has terminated. */
  TERMINATED(-5),
  /** Only for a {@link NamedSender}: its name has a newer owner, or is retired. */
  @SinceLevel(2)
  FENCED(-6),
  /**
   * Only for a {@link NamedSender}: a lower number was refused and not sent again, or this sender
   * has skipped the number.
   */
  @SinceLevel(2)
  OUT_OF_ORDER(-7);

  private final long code;

  Refusal(long code) {
    this.code = code;
  }

  /** The value that {@link Member#offer} returns for this refusal. */
  public long code() {
    return code;
  }

  public static Refusal fromCode(long code) {
    for (Refusal refusal : values()) {
      if (refusal.code == code) {
        return refusal;
      }
    }
    throw new IllegalArgumentException("code " + code + " is not a refusal");
  }
}
