package org.baton.core.node.view;

import static org.baton.core.state.DurableView.hasMajority;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.baton.api.ArchiveMember.State;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.DiskStatus;
import org.baton.core.service.ObservedMember;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.ResponseTimes;
import org.baton.core.service.Statuses;
import org.baton.core.state.ArchiveHosts;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Quorums;
import org.baton.core.state.Zones;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;

/** Decides which members archive, and when they replace the current archive members. */
final class ArchivePolicy {
  /** The first nodes coordinate and write. A growing group takes the archive off them. */
  private static final int BUSY_NODE_COUNT = 16;

  private static final int MIN_NODES_TO_SEPARATE_DUTIES = 24;

  /** Of any odd number of archives on two hosts, one host has a majority. */
  private static final int TWO_HOST_SIZE = 4;

  private final PeerLiveness liveness;
  private final Statuses statuses;
  private final Archives archives;
  private final ResponseTimes responses;
  private List<String> drainedHosts = List.of();

  ArchivePolicy(ModuleContext context) {
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.responses = context.require(ResponseTimes.SERVICE);
  }

  /** Their members archive only if the group has too few other members or hosts. */
  void setDrainedHosts(List<String> hosts) {
    drainedHosts = hosts;
  }

  /**
   * Returns the ids of the members that should archive after {@code change}, in ascending order.
   * The choice is stable, and spreads over hosts and zones. A failed member without a replacement
   * keeps its position, because a smaller set would deliver messages with fewer copies. A member is
   * no replacement if its host would get a majority, unless delivery needs it.
   */
  List<Long> selectNominees(
      Command.ChangeView change, Durability durability, Membership membership) {
    List<Long> nomineeIds = rankMembers(change, durability, membership, _ -> false);
    // Otherwise, nominees whose snapshots fail would keep leavers and joiners waiting.
    return canAdopt(nomineeIds, membership)
        ? nomineeIds
        : rankMembers(change, durability, membership, it -> hasFirstSnapshotFailed(it.id()));
  }

  /**
   * Returns the ids of the best members. Every other candidate precedes one that {@code
   * isLastResort}.
   */
  private List<Long> rankMembers(
      Command.ChangeView change,
      Durability durability,
      Membership membership,
      Predicate<Peer> isLastResort) {
    List<Peer> members = listCandidates(change, durability, membership);
    Set<Long> archivingIds = durability.collectArchivingIds();
    Set<Long> blockingIds = listBlockingIds(durability, membership);
    List<Peer> healthy =
        members.stream().filter(it -> !hasFailed(it) && !blockingIds.contains(it.id())).toList();
    LinkedHashSet<Peer> candidates = new LinkedHashSet<>();
    healthy.stream()
        .filter(it -> durability.nomineeIds().contains(it.id()))
        .forEach(candidates::add);
    healthy.stream().filter(it -> archivingIds.contains(it.id())).forEach(candidates::add);
    // A sync takes two hand-offs between threads on a delegate, and five on a follower.
    // The last ranks have the fewest other duties. A lagging application would delay the snapshot.
    Set<Peer> delegates =
        membership.nodes().stream().map(Node::delegate).collect(Collectors.toSet());
    healthy.reversed().stream()
        .filter(
            it ->
                statuses
                    .findFreshReport(it.id())
                    .filter(last -> !last.report().hasDroppedSlots())
                    .isPresent())
        .sorted(Comparator.comparing(it -> !delegates.contains(it)))
        .forEach(candidates::add);
    List<Node> nodes = membership.nodes().stream().filter(Node::voting).toList();
    if (nodes.size() >= MIN_NODES_TO_SEPARATE_DUTIES) {
      Set<Long> busyIds = new HashSet<>();
      nodes.stream().limit(BUSY_NODE_COUNT).forEach(node -> busyIds.addAll(node.voterIds()));
      members.stream()
          .filter(it -> busyIds.contains(it.id()) && candidates.contains(it))
          .forEach(candidates::addLast);
    }

    Set<Peer> working = new HashSet<>(candidates);
    working.removeIf(isLastResort);
    Set<Long> avoidedIds = collectAvoidedIds(durability, membership);
    candidates.stream()
        .filter(it -> avoidedIds.contains(it.id()))
        .toList()
        .forEach(candidates::addLast);
    List<Peer> lastResorts =
        candidates.stream()
            .filter(isLastResort.or(it -> drainedHosts.contains(it.host())))
            .toList();
    lastResorts.forEach(candidates::remove);
    Zones zones = new Zones(membership);
    Set<Peer> ranking = new LinkedHashSet<>(zones.spreadMembers(candidates));
    ranking.addAll(lastResorts);
    members.stream().filter(durability.getArchiveMembers()::contains).forEach(ranking::add);
    ranking.addAll(members);
    List<Peer> undrained =
        members.stream().filter(it -> !drainedHosts.contains(it.host())).toList();
    int size = durability.getArchiveSize(undrained, zones);
    boolean isAutomaticOnTwoHosts =
        durability.archiveSize() == MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS
            && members.stream().map(Peer::host).distinct().count() == 2;
    Set<Peer> trusted = new HashSet<>(working);
    Set<String> blockingHosts = collectBlockingHosts(durability, membership);
    trusted.removeIf(it -> blockingHosts.contains(it.host()));
    return ArchiveHosts.findSpreadSet(
            ranking, trusted, isAutomaticOnTwoHosts ? TWO_HOST_SIZE : size)
        .orElseGet(() -> ArchiveHosts.selectFallbackSet(ranking, working, size))
        .stream()
        .map(Peer::id)
        .sorted()
        .toList();
  }

  /**
   * Returns the hosts of the archive members that delivery waits for. Their other members may share
   * the disk, and delivery must not wait while each of them is tried.
   */
  private Set<String> collectBlockingHosts(Durability durability, Membership membership) {
    if (!isDeliveryBlocked(durability, membership, List.of())) {
      return Set.of();
    }
    Set<Long> syncingIds = new HashSet<>(archives.listMemberIds(State::isSyncing));
    syncingIds.removeAll(listSilentIds(durability, membership));
    return durability.getArchiveMembers().stream()
        .filter(it -> !syncingIds.contains(it.id()))
        .map(Peer::host)
        .collect(Collectors.toSet());
  }

  /**
   * Tells whether the nominees should be the archive members now. They wait until most of them have
   * snapshots, unless delivery would wait too. A restart then reads the former members' files.
   * Nominees whose snapshots fail do not count, as long as two others have one.
   */
  boolean canAdopt(List<Long> nomineeIds, Membership membership) {
    List<Long> capableIds = nomineeIds.stream().filter(id -> !hasFirstSnapshotFailed(id)).toList();
    return hasSnapshotMajority(capableIds.size() > 1 ? capableIds : nomineeIds)
        || hasSnapshotOnBothHosts(nomineeIds, membership);
  }

  /**
   * Two snapshots suffice for four nominees on two hosts, as they do for three nominees: every
   * write quorum includes one of them, and so does either host.
   */
  private boolean hasSnapshotOnBothHosts(List<Long> nomineeIds, Membership membership) {
    Set<Long> completeIds = archives.listMemberIds(State.SYNCED::equals);
    Map<String, List<Long>> idsByHost =
        membership.listMembers().stream()
            .filter(it -> nomineeIds.contains(it.id()))
            .collect(
                Collectors.groupingBy(
                    Peer::host, Collectors.mapping(Peer::id, Collectors.toList())));
    return nomineeIds.size() == TWO_HOST_SIZE
        && idsByHost.size() == 2
        && idsByHost.values().stream()
            .allMatch(ids -> ids.size() == 2 && !Collections.disjoint(ids, completeIds));
  }

  /**
   * Tells whether every voter is leaving, and no archive has a snapshot or can take one. Waiting
   * would never end, and a restart needs the former members' files anyway.
   */
  boolean isShutdownWithoutSnapshots(
      List<Long> nomineeIds, Durability durability, Membership membership) {
    return nomineeIds.stream().allMatch(this::hasFirstSnapshotFailed)
        && membership.voters().stream()
            .filter(durability.getArchiveMembers()::contains)
            .allMatch(it -> hasFirstSnapshotFailed(it.id()))
        && membership.voters().stream()
            .allMatch(
                it ->
                    statuses
                        .findFreshReport(it.id())
                        .filter(ObservedMember::isLeaving)
                        .isPresent());
  }

  boolean hasSnapshotMajority(List<Long> nomineeIds) {
    Set<Long> completeIds = archives.listMemberIds(State.SYNCED::equals);

    return Quorums.isMajority(
        nomineeIds.stream().filter(completeIds::contains).count(), nomineeIds.size());
  }

  /** Tells whether too few archive members sync, apart from those with {@code evictedIds}. */
  boolean isDeliveryBlocked(Durability durability, Membership membership, List<Long> evictedIds) {
    Set<Long> syncingIds = new HashSet<>(archives.listMemberIds(State::isSyncing));
    evictedIds.forEach(syncingIds::remove);
    syncingIds.removeAll(listSilentIds(durability, membership));
    return durability.established() && !hasMajority(durability.getArchiveMembers(), syncingIds);
  }

  /** The last member's queued sends get their second copy, unless the other disks have stopped. */
  boolean awaitsLastSends(DurableView prepared, Durability durability, Membership membership) {
    return prepared.voters().size() == 1
        && findDiskStatus(prepared.voters().getFirst().id())
            .filter(DiskStatus::isDrainingSends)
            .isPresent()
        && !isDeliveryBlocked(durability, membership, List.of());
  }

  /** See {@link Command.PrepareView#directoryIds}. */
  Map<Long, Long> collectNewDirectoryIds(Set<Long> memberIds, Durability durability) {
    Map<Long, Long> directoryIds = new LinkedHashMap<>();
    for (long memberId : memberIds) {
      statuses
          .findLastReport(memberId)
          .map(it -> it.getDisk().directoryId())
          .filter(id -> id != 0 && id != memberId)
          .ifPresent(id -> directoryIds.put(memberId, id));
    }
    directoryIds.keySet().removeAll(durability.record().collectDirectoryIds().keySet());
    return directoryIds;
  }

  /** Returns one list for each data directory. */
  List<List<Long>> listFormerIdentities(List<Peer> members) {
    return members.stream()
        .flatMap(it -> findDiskStatus(it.id()).stream())
        .map(DiskStatus::formerIds)
        .toList();
  }

  /**
   * A learner may vote once its identity is on its disk. A restart counts that disk for one voter,
   * so its former identities among {@code voterIds} must be gone first.
   */
  boolean isPromotable(long memberId, Set<Long> voterIds) {
    return findDiskStatus(memberId)
        .filter(disk -> disk.recordedRevision() > 0 && !disk.failed())
        .filter(disk -> Collections.disjoint(voterIds, disk.formerIds()))
        .isPresent();
  }

  /** Returns the voters that stay. A single one needs a learner for the second copy. */
  private static List<Peer> listCandidates(
      Command.ChangeView change, Durability durability, Membership membership) {
    Set<Long> removedIds = Set.copyOf(change.listRemovedIds());
    List<Peer> members = new ArrayList<>(membership.voters());
    members.removeIf(voter -> removedIds.contains(voter.id()));
    if (membership.voters().size() == 1 && durability.established()) {
      membership.learners().stream()
          .filter(it -> !removedIds.contains(it.id()))
          .filter(it -> change.promoted().contains(it.id()))
          .forEach(members::add);
    }
    return members;
  }

  /**
   * Returns the stalled members that delivery waits for. A replacement costs a snapshot, so none is
   * made for a stall while an earlier one lacks its snapshot, unless the member is silent.
   */
  private Set<Long> listBlockingIds(Durability durability, Membership membership) {
    Set<Long> silentIds = listSilentIds(durability, membership);
    Set<Long> syncingIds = new HashSet<>(archives.listMemberIds(State::isSyncing));
    syncingIds.removeAll(silentIds);
    if (!durability.established() || durability.record().hasArchiveMajorities(syncingIds)) {
      return Set.of();
    }
    Set<Long> ids = new HashSet<>(silentIds);
    if (!archives.isRebuilding()) {
      ids.addAll(archives.listMemberIds(State.STALLED::equals));
    }
    return ids;
  }

  /**
   * Returns the members that should not archive because their node is slow. A replacement costs a
   * snapshot, so a nominee stays through a short episode, unless delivery would wait for it.
   */
  private Set<Long> collectAvoidedIds(Durability durability, Membership membership) {
    Set<Long> slowIds = collectSlowIds(membership, _ -> true);
    List<Long> nomineeIds = durability.nomineeIds();
    if (2 * nomineeIds.stream().filter(slowIds::contains).count() < nomineeIds.size()) {
      long minNanos = TimingConfig.DEFAULT.getProbationNanos();
      Set<Long> lastingIds =
          collectSlowIds(membership, node -> responses.getSlowNanos(node) > minNanos);
      slowIds.removeIf(id -> nomineeIds.contains(id) && !lastingIds.contains(id));
    }
    return slowIds;
  }

  private Set<Long> collectSlowIds(Membership membership, Predicate<Peer> condition) {
    return responses.listSlowNodes().stream()
        .filter(condition)
        .flatMap(node -> membership.findNode(node.id()).stream())
        .flatMap(node -> node.voterIds().stream())
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns the archiving members whose node is silent, or reports without them. */
  private Set<Long> listSilentIds(Durability durability, Membership membership) {
    Predicate<Peer> hasEvidence =
        node ->
            liveness.listSilentNodes().contains(node)
                || statuses.getFreshStatuses().containsKey(node);
    return durability.collectArchivingIds().stream()
        .filter(id -> findDiskStatus(id).isEmpty())
        .filter(id -> membership.findNodeOf(id).map(Node::toPeer).filter(hasEvidence).isPresent())
        .collect(Collectors.toSet());
  }

  /** Returns the disk status of a responsive member. */
  private Optional<DiskStatus> findDiskStatus(long memberId) {
    return statuses.findFreshReport(memberId).map(ObservedMember::getDisk);
  }

  boolean hasFirstSnapshotFailed(long memberId) {
    return statuses
        .findLastReport(memberId)
        .filter(it -> it.getDisk().firstSnapshotFailed())
        .isPresent();
  }

  private boolean hasFailed(Peer member) {
    return statuses.findLastReport(member.id()).filter(it -> it.getDisk().failed()).isPresent();
  }
}
