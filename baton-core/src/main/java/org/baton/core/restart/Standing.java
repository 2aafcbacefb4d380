package org.baton.core.restart;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.archive.MemberRecord;
import org.baton.core.state.ViewRecord;

/**
 * What one member tells another while either of them is looking for a running group.
 *
 * @param memberIds the identities that have used the member's data directory
 * @param promise the ballot that it has synced
 * @param knownVersion the highest view record that it has on disk, or has heard of
 * @param longestArchive the member that it expects to restart the group
 */
record Standing(
    long groupId,
    Phase phase,
    List<Long> memberIds,
    MemberRecord.Ballot promise,
    ViewRecord.Version knownVersion,
    Optional<ArchiveEnd> archive,
    Optional<Peer> longestArchive) {

  enum Phase {
    /** Started from disk, and not admitted. All of its {@code memberIds} have stopped for good. */
    WAITING,
    /** Restores its archive as the founder of the generation that it has promised. */
    REPLAYING,
    /** A member of a generation that orders slots. */
    RUNNING,
    /** A member of a generation that has lost its majority. */
    STALLED
  }

  /**
   * What an archive can restore.
   *
   * @param intact it has lost nothing that it had synced
   */
  record ArchiveEnd(long generation, long lastIndex, long slotIndex, boolean intact) {
    /** An earlier generation may have more messages, but none of those were accepted. */
    static final Comparator<ArchiveEnd> ORDER =
        Comparator.comparingLong(ArchiveEnd::generation)
            .thenComparingLong(ArchiveEnd::lastIndex)
            .thenComparingLong(ArchiveEnd::slotIndex);
  }

  boolean isActive() {
    return phase == Phase.REPLAYING || phase == Phase.RUNNING;
  }

  long getFencedGeneration() {
    return Math.max(promise.generation(), knownVersion.generation());
  }
}
