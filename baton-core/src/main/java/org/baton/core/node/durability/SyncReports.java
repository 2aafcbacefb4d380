package org.baton.core.node.durability;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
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

/**
 * The last ordered report of each archiving member. It counts time in checkpoints, so a stalled
 * log, which orders no report, does not count against an archive.
 */
final class SyncReports {
  /** The tolerated pause. */
  private static final int STALL_CHECKPOINTS = 10;

  private static final int SNAPSHOT_TURN_CHECKPOINTS = 300;
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Progress {
    Command.ReportSync report;

    /** When a slot started to wait for this archive, or the archive last advanced. */
    long waitingSince;

    /** Orders the requests for the snapshot turn. */
    long snapshotTicket = NEVER;

    boolean removed;

    Progress(long memberId, long checkpointCount) {
      report =
          new Command.ReportSync(memberId, 0, ArchivePosition.ORIGIN, State.NO_SNAPSHOT, false);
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
      reports.add(new SavedDurability.Report(it.report, it.waitingSince, it.snapshotTicket));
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
      Progress progress = new Progress(it.report().memberId(), it.waitingSince());
      progress.report = it.report();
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
      if (command instanceof Command.ReportSync report) {
        recordReport(report);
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

  private void recordReport(Command.ReportSync report) {
    Progress progress = progressById.get(report.memberId());
    if (progress == null || report.version() < progress.report.version()) {
      return;
    }
    if (report.position().slotIndex() >= lastArchivedSlot) {
      progress.waitingSince = NEVER;
    } else if (progress.waitingSince == NEVER
        || report.position().isAfter(progress.report.position())) {
      progress.waitingSince = checkpointCount;
    }
    progress.snapshotTicket =
        report.snapshotDue() ? Math.min(progress.snapshotTicket, ++lastSnapshotTicket) : NEVER;
    progress.report = report;
    updateSnapshotTurn();
  }

  /** Follows the members that archive according to {@code durability}, and no others. */
  void update(Durability durability, Membership membership) {
    Set<Long> archivingIds = durability.collectArchivingIds();
    archivingIds.forEach(
        id -> progressById.computeIfAbsent(id, _ -> new Progress(id, checkpointCount)));
    progressById.keySet().retainAll(archivingIds);
    progressById.forEach((id, progress) -> progress.removed = membership.findNodeOf(id).isEmpty());
    updateSnapshotTurn();
  }

  /** Returns the last slot that a majority of each set of archive members has synced. */
  long getSyncedSlot(Durability durability) {
    long slotIndex = durability.established() ? Long.MAX_VALUE : 0;
    for (DurableView view : durability.record().views()) {
      long[] slots =
          view.archiveMembers().stream()
              .mapToLong(member -> getPosition(member.id()).slotIndex())
              .sorted()
              .toArray();
      slotIndex = Math.min(slotIndex, slots[(slots.length - 1) / 2]);
    }
    return slotIndex;
  }

  ArchivePosition getPosition(long memberId) {
    Progress progress = progressById.get(memberId);
    return progress == null ? ArchivePosition.ORIGIN : progress.report.position();
  }

  State getState(long memberId) {
    Progress progress = requireNonNull(progressById.get(memberId));
    if (progress.removed || progress.report.state() == State.FAILED) {
      return State.FAILED;
    }
    return progress.waitingSince < checkpointCount - STALL_CHECKPOINTS
        ? State.STALLED
        : progress.report.state();
  }

  boolean isRebuilding() {
    return progressById.values().stream()
        .anyMatch(it -> !it.removed && it.report.state() == State.NO_SNAPSHOT);
  }

  Set<Long> listMemberIds(LongPredicate condition) {
    return progressById.keySet().stream().filter(condition::test).collect(Collectors.toSet());
  }

  List<ArchiveMember> describe(List<Peer> members, int voterCount) {
    long syncedCount = members.stream().filter(it -> getState(it.id()) == State.SYNCED).count();
    // Either of two archives has every durable slot, but delivery waits for a view that replaces
    // the stopped one. That needs disks which may have failed unnoticed since the last view, so a
    // majority must remain without the stopped member and one more.
    int requiredOfTwo = Quorums.isMajority(voterCount - 2, voterCount) ? 1 : 2;
    int requiredCount =
        members.size() == 2 ? requiredOfTwo : Quorums.getMajoritySize(members.size());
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
      turnMemberId = first == null ? 0 : first.report.memberId();
    } else if (checkpointCount - turnSince > SNAPSHOT_TURN_CHECKPOINTS) {
      first.snapshotTicket = ++lastSnapshotTicket;
      turnMemberId = 0;
    }
  }
}
