package org.baton.core.membership;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.archive.DiskStatus;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.SyncPoint;
import org.baton.spi.Roster;

/** Decides which voters archive, and when the archive must slow down senders or delay a leave. */
final class ArchivePolicy {
  /** The first ranks coordinate and write. A growing group takes the archive off them. */
  private static final int BUSY_RANK_COUNT = 16;

  private static final int MIN_VOTERS_TO_SEPARATE_DUTIES = 24;

  private final HealthTable health;

  ArchivePolicy(HealthTable health) {
    this.health = health;
  }

  /**
   * Returns the ids of the voters that should archive, in ascending order. The choice is stable,
   * and spreads over hosts. A failed member without a replacement keeps its position, because a
   * smaller set would accept messages with fewer copies.
   */
  List<Long> selectNominees(Durability durability, Roster roster, long nowNanos) {
    List<Peer> staying = roster.getVoters().stream().filter(voter -> !isLeaving(voter)).toList();
    if (staying.isEmpty()) {
      staying = List.of(roster.getLeader());
    }
    List<Peer> healthy = staying.stream().filter(voter -> !hasFailed(voter)).toList();
    List<Peer> current = durability.getArchiveMembers();
    LinkedHashSet<Peer> candidates = new LinkedHashSet<>();
    healthy.stream()
        .filter(it -> durability.nomineeIds().contains(it.id()))
        .forEach(candidates::add);
    current.stream().filter(healthy::contains).forEach(candidates::add);
    // The last ranks have the fewest other duties.
    healthy.reversed().stream()
        .filter(voter -> findDiskStatus(voter.id(), nowNanos).isPresent())
        .forEach(candidates::add);

    if (candidates.size() >= MIN_VOTERS_TO_SEPARATE_DUTIES) {
      roster.getVoters().stream()
          .limit(BUSY_RANK_COUNT)
          .filter(candidates::contains)
          .toList()
          .forEach(candidates::addLast);
    }
    Set<String> hosts = new HashSet<>();
    Set<Peer> ranking = new LinkedHashSet<>();
    candidates.stream().filter(candidate -> hosts.add(candidate.host())).forEach(ranking::add);
    ranking.addAll(candidates);
    current.stream().filter(staying::contains).forEach(ranking::add);
    ranking.addAll(current);
    int size = Math.min(durability.archiveSize(), staying.size());
    return ranking.stream().limit(size).map(Peer::id).sorted().toList();
  }

  /** Returns the responsive members whose archives have synced {@code point}. */
  Set<Long> listArchivesAt(SyncPoint point, long nowNanos) {
    return listIds(nowNanos, disk -> disk.archivedPoint().includes(point));
  }

  /** Returns the identities for which responsive members have synced {@code revision}. */
  Set<Long> listIdentitiesAt(long revision, long nowNanos) {
    Set<Long> ids = new HashSet<>();
    for (HealthTable.Entry entry : health.getEntries()) {
      Status status = entry.getFreshStatus(nowNanos);
      if (status != null && status.disk().recordedRevision() == revision) {
        ids.add(entry.peer.id());
        ids.addAll(status.disk().formerIds());
      }
    }
    return ids;
  }

  Set<Long> listFormerIdentities(List<Peer> members, long nowNanos) {
    Set<Long> ids = new HashSet<>();
    members.forEach(
        it -> findDiskStatus(it.id(), nowNanos).map(DiskStatus::formerIds).ifPresent(ids::addAll));
    return ids;
  }

  /** A learner may vote once its identity is on its disk. */
  boolean isPromotable(long memberId, long nowNanos) {
    return findDiskStatus(memberId, nowNanos)
        .filter(disk -> disk.recordedRevision() > 0 && !disk.failed())
        .isPresent();
  }

  /** An archive member leaves only while a majority of the archive members stay. */
  boolean delaysLeave(long memberId, Durability durability, Roster roster) {
    List<Peer> members = durability.getArchiveMembers();
    Set<Long> stayingIds = new HashSet<>();
    for (Peer member : members) {
      if (roster.isVoter(member.id()) && !isLeaving(member)) {
        stayingIds.add(member.id());
      }
    }
    return DurableView.listIds(members).contains(memberId)
        && !DurableView.hasMajority(members, stayingIds);
  }

  /** Senders wait for a disk that is too slow only if acceptance depends on it. */
  boolean throttlesSenders(Durability durability, long nowNanos) {
    List<Peer> members = durability.getArchiveMembers();
    return members.stream()
            .anyMatch(
                it -> findDiskStatus(it.id(), nowNanos).filter(DiskStatus::backlogged).isPresent())
        && !DurableView.hasMajority(
            members, listIds(nowNanos, disk -> !disk.backlogged() && !disk.failed()));
  }

  private Set<Long> listIds(long nowNanos, Predicate<DiskStatus> condition) {
    return new HashSet<>(
        health.listIds(
            entry -> findDiskStatus(entry.peer.id(), nowNanos).filter(condition).isPresent()));
  }

  private Optional<DiskStatus> findDiskStatus(long memberId, long nowNanos) {
    return Optional.ofNullable(health.find(memberId))
        .map(entry -> entry.getFreshStatus(nowNanos))
        .map(Status::disk);
  }

  private boolean isLeaving(Peer member) {
    return findLastStatus(member).filter(Status::leaving).isPresent();
  }

  /** A silent member has not failed: it soon returns or is evicted, and a replacement is costly. */
  private boolean hasFailed(Peer member) {
    return findLastStatus(member).filter(status -> status.disk().failed()).isPresent();
  }

  private Optional<Status> findLastStatus(Peer member) {
    return Optional.ofNullable(health.find(member.id())).map(entry -> entry.status);
  }
}
