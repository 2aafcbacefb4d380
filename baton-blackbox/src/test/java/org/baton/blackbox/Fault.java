package org.baton.blackbox;

/**
 * The faults of a schedule. {@link FaultInjector} implements them. They are ordered by what they
 * need: nothing, packet loss, the archive.
 */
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
  /** Pauses a minority for 1 to 5 s, so that it may resume into its own eviction. */
  PAUSE_NEAR_EVICTION,
  /** Pauses at least half of the clients. */
  PAUSE_MAJORITY,
  /** Makes one client leave and join again. */
  LEAVE,
  PARTITION_MINORITY,
  /** Leaves no side with a majority: two halves, and any odd client alone. */
  PARTITION_EVENLY,
  /** Drops the packets from one client to one other. */
  CUT_LINK,
  /** Drops the packets to one client, but not those from it. */
  CUT_INBOUND,
  /** Changes between random partitions, some of them one-way, without waiting for recovery. */
  CHANGE_PARTITIONS,
  /** Restarts one client with an empty data directory. */
  REPLACE_DISK,
  /** Restarts one client with an earlier copy of its data directory. */
  REVERT_DISK,
  /** Kills a majority right after an acceptance, and restarts it from disk. */
  KILL_MAJORITY,
  /** Kills all clients right after an acceptance, and restarts them from disk. */
  KILL_ALL,
  /** As {@link #KILL_ALL}, and one client returns with an empty data directory. */
  KILL_ALL_REPLACE_DISK,
  /** As {@link #KILL_ALL}, and a minority returns only after the others may have restarted. */
  KILL_ALL_DELAY_MINORITY,
  /** As {@link #KILL_ALL}, while a minority is paused and may already be evicted. */
  KILL_ALL_DURING_PAUSE,
  /** As {@link #KILL_ALL}, while a swap is in progress. */
  KILL_ALL_DURING_SWAP,
  /** As {@link #KILL_ALL}, and again as soon as one client has the restarted group's view. */
  KILL_ALL_TWICE;

  boolean needsPacketLoss() {
    return compareTo(PARTITION_MINORITY) >= 0 && !needsArchive();
  }

  boolean needsArchive() {
    return compareTo(REPLACE_DISK) >= 0;
  }
}
