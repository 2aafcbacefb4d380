package org.baton.core.node.view;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.DiskStatus;
import org.baton.core.service.ObservedMember;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.Membership;
import org.baton.core.state.Quorums;
import org.baton.spi.ModuleContext;

/** Tells which majorities the members' disks can form, and fills them up with learners. */
final class DiskQuorums {
  /** The smallest set of archive members that tolerates a failed one. */
  private static final int MIN_TOLERANT_SIZE = 3;

  private final Statuses statuses;
  private final Archives archives;

  DiskQuorums(ModuleContext context) {
    this.statuses = context.require(Statuses.SERVICE);
    this.archives = context.require(Archives.SERVICE);
  }

  /** Tells whether a majority of each recorded view has the current record, or its marker. */
  boolean isRecorded(Durability durability, Membership membership) {
    long revision = durability.getRevision();
    return durability
        .record()
        .hasVoterMajorities(
            listDirectories(
                durability,
                membership,
                disk -> disk.recordedRevision() == revision || disk.markedRevision() == revision));
  }

  /** The only archive of {@code prepared} reports {@code revision} once it has marked its end. */
  boolean awaitsEndMark(DurableView prepared, long revision) {
    return prepared.archiveMembers().size() == 1
        && findDiskStatus(prepared.archiveMembers().getFirst().id())
            .filter(disk -> disk.recordedRevision() == revision || disk.failed())
            .isEmpty();
  }

  /** A marker makes every restart wait for the record, which must therefore have a second copy. */
  boolean needsMarkers(Durability durability, Membership membership) {
    return durability.established()
        && lacksRecordingDisks(durability, membership)
        && listDirectories(
                    durability,
                    membership,
                    disk -> disk.recordedRevision() == durability.getRevision())
                .size()
            > 1;
  }

  /**
   * Tells whether no more than a minority of {@code voterIds} are known to be unable to record a
   * view.
   */
  boolean canRecord(Set<Long> voterIds) {
    return 2
            * voterIds.stream()
                .flatMap(id -> findDiskStatus(id).stream())
                .filter(DiskStatus::unwritable)
                .count()
        < voterIds.size();
  }

  /** Tells whether the group cannot continue without a disk that a joiner may bring. */
  boolean lacksDisks(List<Long> nomineeIds, Durability durability, Membership membership) {
    return !Quorums.isMajority(listWorkingIds(nomineeIds, membership).size(), nomineeIds.size())
        || (durability.prepared() && lacksRecordingDisks(durability, membership));
  }

  /**
   * Returns {@code nomineeIds}, with as few learners in place of failed members as make a working
   * majority. The result is no smaller, so no message has fewer copies. It has each data directory
   * once, because a restart counts that for one member.
   */
  List<Long> substituteLearners(
      List<Long> nomineeIds,
      Command.ChangeView change,
      Durability durability,
      Membership membership) {
    Set<Long> ids = new LinkedHashSet<>(listWorkingIds(nomineeIds, membership));
    if (Quorums.isMajority(ids.size(), nomineeIds.size())) {
      return nomineeIds;
    }
    int size =
        Math.max(nomineeIds.size(), Math.min(MIN_TOLERANT_SIZE, durability.getMinArchiveSize()));
    int majority = Quorums.getMajoritySize(size);
    ids.addAll(
        listWorkingIds(DurableView.listIds(membership.learners()), membership).stream()
            .filter(id -> !ids.contains(id) && !change.listRemovedIds().contains(id))
            .filter(
                id -> ids.stream().noneMatch(formerId -> isSucceededBy(formerId, id, membership)))
            .sorted(Comparator.comparing(id -> !durability.nomineeIds().contains(id)))
            .limit(majority - ids.size())
            .toList());
    if (ids.size() < majority) {
      return nomineeIds;
    }
    ids.addAll(
        nomineeIds.stream()
            .filter(
                formerId -> ids.stream().noneMatch(id -> isSucceededBy(formerId, id, membership)))
            .toList());
    return ids.stream().limit(size).sorted().toList();
  }

  private boolean isSucceededBy(long formerId, long memberId, Membership membership) {
    return membership
        .findMember(memberId)
        .filter(member -> isPredecessor(formerId, member, membership))
        .isPresent();
  }

  private boolean lacksRecordingDisks(Durability durability, Membership membership) {
    return !durability
        .record()
        .hasVoterMajorities(listDirectories(durability, membership, disk -> !disk.failed()));
  }

  /** A learner looks stalled while it copies the slots before its admission. */
  private List<Long> listWorkingIds(List<Long> memberIds, Membership membership) {
    Set<Long> stalledIds = new HashSet<>(archives.listMemberIds(state -> !state.isSyncing()));
    stalledIds.removeAll(DurableView.collectIds(membership.learners()));
    return memberIds.stream()
        .filter(id -> !stalledIds.contains(id))
        .filter(
            id ->
                findDiskStatus(id)
                    .filter(disk -> disk.recordedRevision() > 0 && !disk.failed())
                    .isPresent())
        .toList();
  }

  /**
   * Returns the identities of each responsive member's data directory that meets {@code condition}.
   */
  private List<List<Long>> listDirectories(
      Durability durability, Membership membership, Predicate<DiskStatus> condition) {
    List<List<Long>> directories = new ArrayList<>();
    for (Peer member : membership.listMembers()) {
      DiskStatus disk = findDiskStatus(member.id()).filter(condition).orElse(null);
      if (disk != null) {
        List<Long> ids = new ArrayList<>(disk.formerIds());
        ids.removeIf(id -> durability.established() && !isPredecessor(id, member, membership));
        ids.add(member.id());
        directories.add(ids);
      }
    }
    return directories;
  }

  /**
   * With another address and another name, a directory may be a clone, whose original still answers
   * for that id.
   */
  private boolean isPredecessor(long formerId, Peer member, Membership membership) {
    return membership
        .findMember(formerId)
        .filter(it -> it.address().equals(member.address()) || hasMoved(it, member, membership))
        .isPresent();
  }

  private boolean hasMoved(Peer former, Peer member, Membership membership) {
    return statuses.findFreshReport(former.id()).isEmpty()
        && membership.voters().stream()
            .filter(it -> it.name().equals(member.name()))
            .toList()
            .equals(List.of(former));
  }

  private Optional<DiskStatus> findDiskStatus(long memberId) {
    return statuses.findFreshReport(memberId).map(ObservedMember::getDisk);
  }
}
