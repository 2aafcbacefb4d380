package org.baton.core.node.durability;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.baton.api.ArchiveMember;
import org.baton.api.ArchiveMember.State;
import org.baton.api.Peer;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.Membership;
import org.baton.core.state.Quorums;
import org.baton.core.state.SyncReport;

/**
 * The reports of each archiving member. Positions follow from the latest one that has arrived.
 * States and the snapshot turn follow from the last ordered one, so all nodes agree on them. Time
 * counts in checkpoints, so a stalled log, which orders no report, is not an archive's stall.
 */
final class SyncReports {
  /** The tolerated pause. */
  private static final int STALL_CHECKPOINTS = 10;

  private static final int SNAPSHOT_TURN_CHECKPOINTS = 300;
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Progress {
    SyncReport ordered;
    SyncReport latest;

    /** When a slot started to wait for this archive, or the archive last advanced. */
    long waitingSince;

    /** Orders the requests for the snapshot turn. */
    long snapshotTicket = NEVER;

    boolean removed;

    Progress(SyncReport report, long checkpointCount) {
      ordered = report;
      latest = report;
      waitingSince = checkpointCount;
    }
  }

  private final Map<Long, Progress> progressById = new HashMap<>();

  private long checkpointCount;
  private long lastArchivedSlot;
  private long lastSnapshotTicket;
  private long turnTicket = NEVER;
  private long turnSince;
  private long turnMemberId;

  SavedDurability.Reports save() {
    List<SavedDurability.Report> reports = new ArrayList<>();
    for (Progress it : progressById.values()) {
      reports.add(new SavedDurability.Report(it.ordered, it.waitingSince, it.snapshotTicket));
    }
    return new SavedDurability.Reports(
        reports,
        checkpointCount,
        lastArchivedSlot,
        lastSnapshotTicket,
        turnTicket,
        turnSince,
        turnMemberId);
  }

  /** {@link #update} must follow. */
  void restore(SavedDurability.Reports saved) {
    progressById.clear();
    for (SavedDurability.Report it : saved.reports()) {
      Progress progress = new Progress(it.report(), it.waitingSince());
      progress.snapshotTicket = it.snapshotTicket();
      progressById.put(it.report().memberId(), progress);
    }
    checkpointCount = saved.checkpointCount();
    lastArchivedSlot = saved.lastArchivedSlot();
    lastSnapshotTicket = saved.lastSnapshotTicket();
    turnTicket = saved.turnTicket();
    turnSince = saved.turnSince();
    turnMemberId = saved.turnMemberId();
  }

  void recordSlot(ExecutedSlot slot) {
    for (Command command : slot.getCommands()) {
      if (command instanceof Command.RecordArchives(List<SyncReport> reports)) {
        reports.forEach(this::recordOrderedReport);
      } else if (command instanceof Command.Checkpoint) {
        checkpointCount++;
        updateSnapshotTurn();
      }
    }
    if (slot.isArchived()) {
      lastArchivedSlot = slot.getSlotIndex();
      for (Progress progress : progressById.values()) {
        progress.waitingSince = Math.min(progress.waitingSince, checkpointCount);
      }
    }
  }

  /** Returns false if {@code report} is outdated, or its member does not archive. */
  boolean recordReport(SyncReport report) {
    Progress progress = progressById.get(report.memberId());
    if (progress == null || report.version() <= progress.latest.version()) {
      return false;
    }
    progress.latest = report;
    return true;
  }

  /** Tells whether the member of {@code report} archives, and no slot has that report yet. */
  boolean isUnordered(SyncReport report) {
    Progress progress = progressById.get(report.memberId());
    return progress != null && report.version() > progress.ordered.version();
  }

  /** Tells whether ordering a recorded report would change more than its member's position. */
  boolean changesState(SyncReport report) {
    SyncReport ordered = requireNonNull(progressById.get(report.memberId())).ordered;
    return report.state() != ordered.state()
        || report.snapshotDue() != ordered.snapshotDue()
        || getState(report.memberId()) == State.STALLED;
  }

  List<SyncReport> listUnorderedReports() {
    return progressById.values().stream().map(it -> it.latest).filter(this::isUnordered).toList();
  }

  private void recordOrderedReport(SyncReport report) {
    if (!isUnordered(report)) {
      return;
    }
    recordReport(report);
    Progress progress = requireNonNull(progressById.get(report.memberId()));
    if (report.position().slotIndex() >= lastArchivedSlot) {
      progress.waitingSince = NEVER;
    } else if (progress.waitingSince == NEVER
        || report.position().isAfter(progress.ordered.position())) {
      progress.waitingSince = checkpointCount;
    }
    progress.snapshotTicket =
        report.snapshotDue() ? Math.min(progress.snapshotTicket, ++lastSnapshotTicket) : NEVER;
    progress.ordered = report;
    updateSnapshotTurn();
  }

  /** Follows the members that archive according to {@code durability}, and no others. */
  void update(Durability durability, Membership membership) {
    Set<Long> archivingIds = durability.collectArchivingIds();
    archivingIds.forEach(
        id ->
            progressById.computeIfAbsent(
                id, _ -> new Progress(SyncReport.createInitial(id), checkpointCount)));
    progressById.keySet().retainAll(archivingIds);
    progressById.forEach((id, progress) -> progress.removed = membership.findNodeOf(id).isEmpty());
    updateSnapshotTurn();
  }

  /** Returns the last slot that a majority of each set of archive members has synced. */
  long getSyncedSlot(Durability durability) {
    long slotIndex = durability.established() ? Long.MAX_VALUE : 0;
    for (DurableView view : durability.record().views()) {
      List<Peer> members = view.archiveMembers();
      long[] slots = new long[members.size()];
      Arrays.setAll(slots, index -> getPosition(members.get(index).id()).slotIndex());
      Arrays.sort(slots);
      slotIndex = Math.min(slotIndex, slots[(slots.length - 1) / 2]);
    }
    return slotIndex;
  }

  ArchivePosition getPosition(long memberId) {
    Progress progress = progressById.get(memberId);
    return progress == null ? ArchivePosition.ORIGIN : progress.latest.position();
  }

  State getState(long memberId) {
    Progress progress = requireNonNull(progressById.get(memberId));
    if (progress.removed || progress.ordered.state() == State.FAILED) {
      return State.FAILED;
    }
    return progress.waitingSince < checkpointCount - STALL_CHECKPOINTS
        ? State.STALLED
        : progress.ordered.state();
  }

  boolean isRebuilding() {
    return progressById.values().stream()
        .anyMatch(it -> !it.removed && it.ordered.state() == State.NO_SNAPSHOT);
  }

  Set<Long> listMemberIds(LongPredicate condition) {
    return progressById.keySet().stream().filter(condition::test).collect(Collectors.toSet());
  }

  List<ArchiveMember> describe(List<Peer> members, int voterCount) {
    long syncedCount = members.stream().filter(it -> getState(it.id()) == State.SYNCED).count();
    int requiredCount = Quorums.countArchivesRequiredAfterStop(members.size(), voterCount);
    return members.stream()
        .map(
            member -> {
              State state = getState(member.id());
              long otherCount = syncedCount - (state == State.SYNCED ? 1 : 0);
              return new ArchiveMember(
                  member, state, getPosition(member.id()).lastIndex(), otherCount >= requiredCount);
            })
        .toList();
  }

  /**
   * Returns 0 if no snapshot is due. A snapshot delays its application, so the archives take theirs
   * one after another.
   */
  long getSnapshotTurnId() {
    return turnMemberId;
  }

  /** A member that exceeds its turn moves to the end of the queue. */
  private void updateSnapshotTurn() {
    Progress first =
        progressById.values().stream()
            .filter(progress -> !progress.removed && progress.snapshotTicket != NEVER)
            .min(Comparator.comparingLong(progress -> progress.snapshotTicket))
            .orElse(null);
    if (first == null || first.snapshotTicket != turnTicket) {
      turnTicket = first == null ? NEVER : first.snapshotTicket;
      turnSince = checkpointCount;
      turnMemberId = first == null ? 0 : first.ordered.memberId();
    } else if (checkpointCount - turnSince > SNAPSHOT_TURN_CHECKPOINTS) {
      first.snapshotTicket = ++lastSnapshotTicket;
      turnMemberId = 0;
    }
  }
}
