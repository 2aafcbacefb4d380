package org.baton.blackbox;

import static org.baton.blackbox.Requirement.ARCHIVE;
import static org.baton.blackbox.Requirement.FIVE_ARCHIVE_HOSTS;
import static org.baton.blackbox.Requirement.FOLLOWERS;
import static org.baton.blackbox.Requirement.MINORITY_HOSTS;
import static org.baton.blackbox.Requirement.MODULE_JAR;
import static org.baton.blackbox.Requirement.NAMESPACES;
import static org.baton.blackbox.Requirement.SMALL_HOSTS;

import java.util.List;

/** The faults of a schedule, with what they require. {@link FaultInjector} implements them. */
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
  /** Makes the applications of a minority slower than the traffic. */
  SLOW_CONSUMERS,
  /** Blocks a callback on a minority for 4 s. */
  BLOCK_CONSUMERS_BRIEFLY,
  /** Blocks one client's callback for 14 s, which permits its eviction. */
  BLOCK_CONSUMER,
  /** Makes all applications slow, and all clients send a burst. */
  OVERLOAD,
  /** As {@link #OVERLOAD}, and restarts a delegate meanwhile. */
  KILL_DURING_OVERLOAD,

  // Each fault of this group occurs during a swap, during bursts, or at the usual load.
  /** Kills the delegates of one or more hosts at once. */
  KILL_DELEGATES(FOLLOWERS),
  /** Kills a host's delegate, and then each successor during or just after its takeover. */
  KILL_SUCCESSIVE_DELEGATES(FOLLOWERS),
  /** As {@link #KILL_SUCCESSIVE_DELEGATES}, with pauses that end after the eviction. */
  PAUSE_SUCCESSIVE_DELEGATES(FOLLOWERS),
  /** Pauses a host's current delegate eight times, for up to 1 s. */
  PAUSE_DELEGATES_BRIEFLY(FOLLOWERS),
  /** As {@link #PAUSE_DELEGATES_BRIEFLY}, while the host's applications have a backlog. */
  PAUSE_SLOW_DELEGATES_BRIEFLY(FOLLOWERS),
  /** Pauses a delegate, and resumes it just as its successor is killed. */
  KILL_SUCCESSOR_OF_PAUSED_DELEGATE(FOLLOWERS),
  /** Makes a host's current delegate leave and join again, three times. */
  LEAVE_SUCCESSIVE_DELEGATES(FOLLOWERS),
  /** Deletes a host's shared memory files, and restarts its delegate. */
  DELETE_SHARED_MEMORY(FOLLOWERS),
  /** As {@link #PAUSE_MAJORITY}, but spares as many delegates as it can. */
  PAUSE_MAJORITY_OF_FOLLOWERS(FOLLOWERS),
  /** As {@link #KILL_MAJORITY}, but spares as many delegates as it can, and restarts 6 s later. */
  KILL_MAJORITY_OF_FOLLOWERS(FOLLOWERS, ARCHIVE),
  KILL_HOST(FOLLOWERS, MINORITY_HOSTS),
  RESTART_HOST_AT_ONCE(FOLLOWERS, MINORITY_HOSTS),
  /** Pauses a host for 1 s. */
  PAUSE_HOST_BRIEFLY(FOLLOWERS),
  /** Pauses a host until after its eviction. */
  PAUSE_HOST(FOLLOWERS, MINORITY_HOSTS),
  /** Makes all clients of a host leave at once, and join again. */
  LEAVE_HOST(FOLLOWERS, MINORITY_HOSTS),

  PARTITION_MINORITY(NAMESPACES, MINORITY_HOSTS),
  /** Leaves no side with a majority. */
  PARTITION_EVENLY(NAMESPACES, MINORITY_HOSTS),
  /** Drops the packets from one host to one other. */
  CUT_LINK(NAMESPACES, MINORITY_HOSTS),
  /** Drops the packets to one host, but not those from it. */
  CUT_INBOUND(NAMESPACES, MINORITY_HOSTS),
  /** Changes between random partitions, some of them one-way, without waiting for recovery. */
  CHANGE_PARTITIONS(NAMESPACES, MINORITY_HOSTS),

  /** Restarts one client with an empty data directory. */
  REPLACE_DISK(ARCHIVE),
  /** Restarts one client with an earlier copy of its data directory. */
  REVERT_DISK(ARCHIVE),
  /** Restarts the founder with an empty directory, and one seed that resolves to itself first. */
  FOUND_WITH_ONE_SEED_NAME(NAMESPACES, MINORITY_HOSTS),
  /** Kills a majority right after an acceptance, and restarts it from disk. */
  KILL_MAJORITY(ARCHIVE),
  /** Pauses a majority of the archive members for 1.5 s, then kills a majority that has them. */
  KILL_MAJORITY_WITH_PAUSED_ARCHIVES(ARCHIVE),
  /**
   * Has a majority removed in steps, and restarts it behind a partition. The last of it starts from
   * a copy that precedes the removals.
   */
  RESTART_REMOVED_MAJORITY(ARCHIVE, NAMESPACES, SMALL_HOSTS),
  /** Kills all clients right after an acceptance, and restarts them from disk. */
  KILL_ALL(ARCHIVE),
  /** As {@link #KILL_ALL}, and the founder returns first, with an empty data directory. */
  KILL_ALL_REPLACE_FOUNDER_DISK(ARCHIVE),
  /**
   * Pauses an archive member for 1 s and kills all clients. A second archive member returns with an
   * empty data directory, and a third one 12 s late.
   */
  KILL_ALL_REPLACE_DISK(ARCHIVE),
  /** As {@link #KILL_ALL_REPLACE_DISK}, with an earlier copy of the directory. */
  KILL_ALL_REVERT_DISK(ARCHIVE),
  /** As {@link #KILL_ALL_REPLACE_DISK}, with a truncated last segment. */
  KILL_ALL_TRUNCATE_SEGMENT(ARCHIVE),
  /** As {@link #KILL_ALL_REPLACE_DISK}, with a flipped bit in each of one or more files. */
  KILL_ALL_FLIP_BITS(ARCHIVE),
  /** Swaps in the jar, kills all clients, and flips a bit in one archive member's copy. */
  KILL_ALL_FLIP_JAR_BIT(ARCHIVE, MODULE_JAR),
  /** As {@link #KILL_ALL}, 8 s after three archive members lost their files or their snapshots. */
  KILL_ALL_AFTER_DELETION(ARCHIVE),
  /**
   * As {@link #KILL_ALL}. One client is killed while it forces a restart, and joins after the
   * others have restarted. Then all are killed again.
   */
  KILL_DURING_FORCED_RESTART(FIVE_ARCHIVE_HOSTS),
  /** As {@link #KILL_ALL}, and a minority returns only after the others may have restarted. */
  KILL_ALL_DELAY_MINORITY(ARCHIVE),
  /** As {@link #KILL_ALL}, while a minority is paused and may already be evicted. */
  KILL_ALL_DURING_PAUSE(ARCHIVE),
  /** As {@link #KILL_ALL}, while a swap is in progress. */
  KILL_ALL_DURING_SWAP(ARCHIVE),
  /** As {@link #KILL_ALL}, and again as soon as one client has the restarted group's view. */
  KILL_ALL_TWICE(ARCHIVE),
  /** Makes all clients leave at once, and restarts them from disk. */
  SHUT_DOWN_AT_ONCE(ARCHIVE),
  /** Makes all clients leave one after another, and restarts them from disk. */
  SHUT_DOWN_IN_SEQUENCE(ARCHIVE);

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Requirement> requirements;

  Fault(Requirement... requirements) {
    this.requirements = List.of(requirements);
  }

  List<Requirement> listUnmetRequirements(Cluster cluster) {
    return requirements.stream().filter(requirement -> !requirement.isMet(cluster)).toList();
  }
}
