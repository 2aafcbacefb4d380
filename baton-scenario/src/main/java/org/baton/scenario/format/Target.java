package org.baton.scenario.format;

/** Selects members when an event fires. */
public sealed interface Target {
  record Index(int index) implements Target {}

  enum Role implements Target {
    RANDOM,
    LEADER,
    SWAP_INITIATOR,
    BUSIEST_SENDER,
    FIRST_ACTIVATED,
    STATE_DONOR,
    MINORITY_MEMBER,
    COORDINATORS,
    ALL,
    ALL_REMOVED
  }
}
