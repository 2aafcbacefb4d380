package org.baton.api;

import java.util.List;
import java.util.Optional;

/**
 * A member's knowledge of the group's archive.
 *
 * @param generation 1 until the group restarts from disk; 0 until this member is admitted
 * @param members the archive members; empty in a memory-only group
 * @param durableIndex the messages up to this index are synced at a majority of {@code members}
 * @param restart how this generation began, unless it is the first; before this member's admission,
 *     the restart for which it replays the archive
 * @param pendingRestart present while this member has started from disk and finds no running group
 * @param memberStates the state of each of {@code members}
 */
public record ArchiveStatus(
    long generation,
    List<Peer> members,
    long durableIndex,
    Optional<Restart> restart,
    Optional<PendingRestart> pendingRestart,
    List<ArchiveMember> memberStates) {

  /** The status of a member that is not admitted yet. */
  public static final ArchiveStatus NONE =
      new ArchiveStatus(0, List.of(), 0, Optional.empty(), Optional.empty(), List.of());
}
