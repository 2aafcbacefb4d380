package org.baton.core.member.restart;

import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.state.Lineage;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.MemberRecord;

/**
 * What one member tells another while either of them is looking for a running group.
 *
 * @param known the view record that it has on disk
 * @param recorded empty if its directory has no record, or cannot write one
 * @param inventory empty once it has entered a generation
 * @param readFailed an I/O error has left {@code inventory} or the record incomplete
 * @param copyFailed its directory could not store the last file that it copied, or its replay hangs
 * @param candidate the member that it expects to restart the group
 * @param unmetRequirement why it does not restart the group, if it is the candidate
 * @param resignationCount how many founders it knows to have timed out since the last view
 * @param isDiskSlow its record or an export has been slow, so other candidates and sources come
 *     first
 */
record RestartStatus(
    Phase phase,
    Optional<Known> known,
    Optional<Recorded> recorded,
    Inventory inventory,
    boolean copyFailed,
    Optional<Peer> candidate,
    Optional<String> unmetRequirement,
    boolean readFailed,
    int resignationCount,
    boolean isDiskSlow) {
  enum Phase {
    /** Not admitted. Every identity that has used its directory has stopped for good. */
    WAITING,

    /** Restores its archive as the founder of the generation that it has promised. */
    REPLAYING,

    /** A member of a generation that orders slots. */
    RUNNING,

    /** A member of a generation that has lost its majority. */
    STALLED
  }

  /** Identifies a view record. See {@link MemberRecord#findOwner} for {@code owner}. */
  record Known(
      long groupId,
      ViewRecord.Version version,
      Optional<Peer> owner,
      Optional<Boolean> hasState,
      Optional<Lineage.Head> head,
      int level) {}

  /** The part of the synced {@link MemberRecord} that others need. */
  record Recorded(List<Long> memberIds, MemberRecord.Ballot promise, ViewRecord.Version version) {}

  /** Returns 0 if it has no view record. */
  long getGroupId() {
    return known.map(Known::groupId).orElse(0L);
  }

  boolean isActive() {
    return phase == Phase.REPLAYING || phase == Phase.RUNNING;
  }

  boolean isStalled() {
    return phase == Phase.STALLED;
  }

  /** Omits the sender's conclusions, which change with each answer that it receives. */
  RestartStatus withoutConclusions() {
    return new RestartStatus(
        phase,
        known,
        recorded,
        inventory,
        copyFailed,
        Optional.empty(),
        Optional.empty(),
        readFailed,
        resignationCount,
        isDiskSlow);
  }

  List<Long> getMemberIds() {
    return recorded.map(Recorded::memberIds).orElse(List.of());
  }

  Optional<Peer> findOwner() {
    return known.flatMap(Known::owner);
  }

  long getFencedGeneration() {
    return Math.max(
        recorded.map(it -> it.promise().generation()).orElse(0L),
        known.map(it -> it.version().generation()).orElse(0L));
  }

  /** Tells whether it has promised {@code ballot}, or has answered that it cannot promise. */
  boolean hasAnswered(MemberRecord.Ballot ballot) {
    return phase == Phase.WAITING && recorded.map(it -> it.promise().equals(ballot)).orElse(true);
  }

  boolean hasRecorded(ViewRecord record) {
    return recorded.filter(it -> it.version().equals(record.version())).isPresent();
  }
}
