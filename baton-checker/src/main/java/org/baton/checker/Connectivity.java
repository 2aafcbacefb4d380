package org.baton.checker;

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

/** Decides from the fault log whether a member could reach a majority of a view. */
final class Connectivity {
  private static final int UNLISTED = -1;

  private record Partition(TimeSpan span, Map<Integer, Integer> sideByMember, boolean oneWay) {
    int getSide(Incarnation member) {
      return sideByMember.getOrDefault(member.getMemberIndex(), UNLISTED);
    }
  }

  private record Query(long changeNanos, long viewId, int side, boolean certain) {}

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
        .filter(f -> f.kind() != Fault.Kind.SWAP)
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

  /**
   * Returns whether {@code member} lacks a majority of {@code view}.
   *
   * @param certain true to count a member that it hears one-way or through a third one as
   *     reachable, as a safety check must; false to count only two-way links, as liveness needs
   */
  boolean lacksMajority(Incarnation member, GroupView view, long timeNanos, boolean certain) {
    Long changeNanos = changeTimes.floor(timeNanos);
    if (changeNanos == null) {
      return false;
    }
    Optional<Partition> partition =
        partitions.stream().filter(p -> p.span().contains(timeNanos)).findFirst();
    Query query =
        new Query(
            changeNanos,
            view.id(),
            partition.map(p -> p.getSide(member)).orElse(UNLISTED),
            certain);
    Set<Long> unreachable =
        unreachableIds.computeIfAbsent(query, _ -> findUnreachable(query, view, partition));
    int unreachableCount = unreachable.size() - (unreachable.contains(member.getId()) ? 1 : 0);
    return 2 * unreachableCount >= view.memberIds().size();
  }

  private Set<Long> findUnreachable(Query query, GroupView view, Optional<Partition> partition) {
    Set<Long> unreachable = new HashSet<>();
    Set<Long> partitioned = new HashSet<>();
    boolean hasIndirectPath = partition.filter(p -> p.oneWay() && query.side() != 0).isPresent();
    for (long id : view.memberIds()) {
      Incarnation peer = membersById.get(id);
      if (peer == null) {
        continue;
      }
      if (peer.getStopNanos() <= query.changeNanos()
          || TimeSpan.anyContains(peer.getPauses(), query.changeNanos())) {
        unreachable.add(id);
      } else if (partition.isPresent() && query.side() != UNLISTED) {
        int side = partition.get().getSide(peer);
        hasIndirectPath |= side == UNLISTED;
        if (side != UNLISTED && side != query.side()) {
          partitioned.add(id);
        }
      }
    }
    if (!query.certain() || !hasIndirectPath) {
      unreachable.addAll(partitioned);
    }
    return unreachable;
  }
}
