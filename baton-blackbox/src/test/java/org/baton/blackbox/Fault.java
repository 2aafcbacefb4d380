package org.baton.blackbox;

/** The faults of a schedule. {@link FaultInjector} implements them. */
enum Fault {
  /** Kills a minority, and restarts it after its removal. */
  KILL_MINORITY,
  /** Kills one client and restarts it at once, on the same address. */
  RESTART_AT_ONCE,
  /** Kills a sender and the leader right after an acceptance, then the next leader. */
  KILL_AFTER_ACCEPTED,
  /** Kills the requester of a swap or the leader, or both, while the swap is in progress. */
  KILL_DURING_SWAP,
  /** Kills another client while a restarted one joins. */
  KILL_DURING_JOIN,
  /** Pauses a minority for 1 s. */
  PAUSE_BRIEFLY,
  /** Pauses a minority until after its eviction. */
  PAUSE_MINORITY,
  /** Pauses at least half of the clients. */
  PAUSE_MAJORITY,
  /** Makes one client leave and join again. */
  LEAVE,
  PARTITION_MINORITY,
  /** Leaves no side with a majority: two halves, and any odd client alone. */
  PARTITION_EVENLY,
  /** Drops the packets from one client to one other. */
  CUT_LINK,
  /** Restarts one client with an empty data directory. */
  REPLACE_DISK,
  /** Kills a majority right after an acceptance, and restarts it from disk. */
  KILL_MAJORITY,
  /** Kills all clients right after an acceptance, and restarts them from disk. */
  KILL_ALL,
  /** As {@link #KILL_ALL}, and again as soon as one client has the restarted group's view. */
  KILL_ALL_TWICE;

  boolean needsPacketLoss() {
    return this == PARTITION_MINORITY || this == PARTITION_EVENLY || this == CUT_LINK;
  }

  boolean needsArchive() {
    return compareTo(REPLACE_DISK) >= 0;
  }
}
