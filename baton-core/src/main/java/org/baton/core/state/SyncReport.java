package org.baton.core.state;

import org.baton.api.ArchiveMember;

/**
 * A member's archive has synced the slots up to {@code position}.
 *
 * @param version increases with each change
 * @param snapshotDue the member waits for the turn to take a snapshot, or is using it
 */
public record SyncReport(
    long memberId,
    long version,
    ArchivePosition position,
    ArchiveMember.State state,
    boolean snapshotDue) {

  /** Stands for a member that has not reported yet. */
  public static SyncReport createInitial(long memberId) {
    return new SyncReport(
        memberId, 0, ArchivePosition.ORIGIN, ArchiveMember.State.NO_SNAPSHOT, false);
  }
}
