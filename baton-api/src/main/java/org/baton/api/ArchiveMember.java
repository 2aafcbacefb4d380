package org.baton.api;

/**
 * The state of one archive member, according to its last report.
 *
 * @param syncedIndex the last message that it has synced
 * @param safeToStop enough other archives are {@link State#SYNCED} for delivery to continue. It is
 *     false while the observing member has no majority
 */
public record ArchiveMember(Peer member, State state, long syncedIndex, boolean safeToStop) {
  /** How far the group can rely on an archive. */
  public enum State {
    /** It has a snapshot, and syncs new messages. */
    SYNCED,
    /** It syncs new messages, but has no snapshot yet. A restart also needs an earlier archive. */
    NO_SNAPSHOT,
    /**
     * Messages have waited for a second in which it has synced none, or the observing member has no
     * majority, and so gets no reports.
     */
    STALLED,
    /** A write has failed, or the member was removed. */
    FAILED;

    public boolean isSyncing() {
      return this == SYNCED || this == NO_SNAPSHOT;
    }
  }
}
