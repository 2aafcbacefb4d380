package org.baton.checker;

import static java.util.Objects.requireNonNullElse;
import static org.baton.checker.TimeSpan.NEVER;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Decides from the fault log whether a member could reach a majority of a view. */
final class Connectivity {
  private static final int UNLISTED = -1;

  private record Partition(TimeSpan span, Map<Integer, Integer> sideByMember, boolean oneWay) {
    int getSide(Incarnation member) {
      return sideByMember.getOrDefault(member.getMemberIndex(), UNLISTED);
    }
  }

  private record Query(long changeNanos, Set<Long> ids, int side, boolean certain) {}

  private final Map<Long, Incarnation> membersById;
  private final List<Partition> partitions = new ArrayList<>();
  private final NavigableSet<Long> changeTimes = new TreeSet<>();
  private final Map<Query, Set<Long>> unreachableIds = new ConcurrentHashMap<>();

  Connectivity(FaultLog log, Map<Long, Incarnation> membersById) {
    this.membersById = membersById;
    List<Fault> changes =
        log.faults().stream()
            .filter(f -> f.kind() == Fault.Kind.HEAL || !f.sides().isEmpty())
            .toList();
    for (int i = 0; i < changes.size(); i++) {
      Fault fault = changes.get(i);
      if (fault.kind() != Fault.Kind.HEAL) {
        Map<Integer, Integer> sideByMember = new HashMap<>();
        for (int side = 0; side < fault.sides().size(); side++) {
          for (int memberIndex : fault.sides().get(side)) {
            sideByMember.put(memberIndex, side);
          }
        }
        long endNanos = i + 1 < changes.size() ? changes.get(i + 1).timeNanos() : NEVER;
        partitions.add(
            new Partition(
                new TimeSpan(fault.timeNanos(), endNanos),
                sideByMember,
                fault.kind() == Fault.Kind.ONE_WAY_PARTITION));
      }
    }
    log.faults().stream()
        .filter(f -> f.kind() != Fault.Kind.SWAP && f.kind() != Fault.Kind.FINALIZE)
        .forEach(f -> changeTimes.add(f.timeNanos()));
    membersById.values().forEach(member -> changeTimes.add(member.getStopNanos()));
    changeTimes.remove(NEVER);
  }

  /** Returns the only times at which reachability changes. */
  NavigableSet<Long> getChangeTimes() {
    return changeTimes;
  }

  List<TimeSpan> getPartitionSpans() {
    return partitions.stream().map(Partition::span).toList();
  }

  /** Returns the members of {@code view} that {@code member} can hear, even indirectly. */
  Set<Long> findAudible(Incarnation member, GroupView view, long timeNanos) {
    Set<Long> audible = new HashSet<>(view.memberIds());
    findUnreachable(member, view.memberIds(), timeNanos, true).forEach(audible::remove);
    return audible;
  }

  /** Returns whether a partition ends, so that members can relay votes from its other sides. */
  boolean endsPartition(long timeNanos) {
    return partitions.stream().anyMatch(partition -> partition.span().endNanos() == timeNanos);
  }

  /**
   * Returns whether {@code member} lacks two-way links to a majority of {@code view}, or of any
   * view that results from adding some of {@code joinerIds} and removing some of {@code leaverIds}.
   */
  boolean mayLackMajority(
      Incarnation member,
      GroupView view,
      Set<Long> joinerIds,
      Set<Long> leaverIds,
      long timeNanos) {
    long lostJoinerCount = findUnreachable(member, joinerIds, timeNanos, false).count();
    long reachableLeaverCount =
        leaverIds.size() - findUnreachable(member, leaverIds, timeNanos, false).count();
    long lostCount =
        findUnreachable(member, view.memberIds(), timeNanos, false).count() + lostJoinerCount;
    return lostCount > 0
        && 2 * lostCount >= view.memberIds().size() + lostJoinerCount - reachableLeaverCount;
  }

  /** With {@code certain}, a peer heard one-way or through a third member is reachable. */
  private Stream<Long> findUnreachable(
      Incarnation member, Set<Long> ids, long timeNanos, boolean certain) {
    Long changeNanos = changeTimes.floor(timeNanos);
    if (changeNanos == null || ids.isEmpty()) {
      return Stream.empty();
    }
    Optional<Partition> partition =
        partitions.stream().filter(p -> p.span().contains(timeNanos)).findFirst();
    Query query =
        new Query(
            changeNanos, ids, partition.map(p -> p.getSide(member)).orElse(UNLISTED), certain);
    return unreachableIds.computeIfAbsent(query, _ -> computeUnreachable(query, partition)).stream()
        .filter(id -> id != member.getId());
  }

  private Set<Long> computeUnreachable(Query query, Optional<Partition> partition) {
    Set<Long> unreachable = new HashSet<>();
    Set<Long> partitioned = new HashSet<>();
    for (long id : query.ids()) {
      Incarnation peer = membersById.get(id);
      if (peer == null) {
        continue;
      }
      if (isStoppedOrPaused(peer, query.changeNanos())) {
        unreachable.add(id);
      } else if (partition.isPresent() && query.side() != UNLISTED) {
        int side = partition.get().getSide(peer);
        if (side != UNLISTED && side != query.side()) {
          partitioned.add(id);
        }
      }
    }
    if (!query.certain() || partition.filter(p -> hasIndirectPath(query, p)).isEmpty()) {
      unreachable.addAll(partitioned);
    }
    return unreachable;
  }

  /** A process on no side passes decisions on, even as a learner, which is in no view. */
  private boolean hasIndirectPath(Query query, Partition partition) {
    long nextChangeNanos = requireNonNullElse(changeTimes.higher(query.changeNanos()), NEVER);
    return (partition.oneWay() && query.side() != 0)
        || membersById.values().stream()
            .filter(peer -> partition.getSide(peer) == UNLISTED)
            .filter(peer -> peer.getHistory().getStartNanos() < nextChangeNanos)
            .anyMatch(peer -> !isStoppedOrPaused(peer, query.changeNanos()));
  }

  private static boolean isStoppedOrPaused(Incarnation member, long timeNanos) {
    return member.getStopNanos() <= timeNanos
        || TimeSpan.anyContains(member.getPauses(), timeNanos);
  }
}
