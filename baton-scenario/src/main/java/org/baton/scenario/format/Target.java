package org.baton.scenario.format;

import java.util.Locale;

/** Selects members when an event fires. */
public sealed interface Target {
  record Index(int index) implements Target {
    @Override
    public String toString() {
      return Integer.toString(index);
    }
  }

  enum Role implements Target {
    RANDOM,
    LEADER,
    DELEGATE,
    SWAP_INITIATOR,
    BUSIEST_SENDER,
    FIRST_ACTIVATED,
    STATE_DONOR,
    MINORITY_MEMBER,
    COORDINATORS,
    ARCHIVE_MEMBERS,
    ARCHIVE_MAJORITY,
    ALL,
    ALL_REMOVED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
