package org.baton.checker;

import java.util.Locale;

/** The promises that {@link Checker} verifies. */
public enum Invariant {
  TOTAL_ORDER,
  NO_GAP_OR_DUPLICATE,
  PAYLOAD_INTEGRITY,
  SENDER_FIFO,
  REAL_TIME_ORDER,
  GROUP_TIME,
  READ_BARRIER,
  ACCEPTED_DELIVERED,
  REFUSED_NEVER_DELIVERED,
  NAMED_ONCE,
  VIRTUAL_SYNCHRONY,
  SWAP_ATOMICITY,
  MAJORITY_REQUIRED,
  CRASH_REMOVAL_WITHIN_5_S,
  REJOIN_AS_NEW_MEMBER,
  NO_DEADLOCK;

  /** Returns the name in scenario files and reports. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
