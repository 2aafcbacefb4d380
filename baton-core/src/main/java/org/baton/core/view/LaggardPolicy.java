package org.baton.core.view;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.Group;
import org.baton.core.health.Status;
import org.baton.core.health.Statuses;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Removal;
import org.baton.spi.ModuleContext;

/**
 * Keeps a {@linkplain CatchUpSources source} in every majority of every view. A change that would
 * leave too few waits, until the laggards have caught up or are evicted in the same view. See
 * model/promotion.pml.
 */
final class LaggardPolicy {
  private final Group group;
  private final Statuses statuses;
  private Set<Long> nodeIds = Set.of();

  /** No node was admitted after this slot. */
  private long lastAdmissionSlot;

  LaggardPolicy(ModuleContext context) {
    this.group = context.require(Group.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
  }

  void recordEpochStart(EpochStart start) {
    Set<Long> previousIds = nodeIds;
    nodeIds = start.state().membership().nodes().stream().map(Node::id).collect(Collectors.toSet());
    if (!previousIds.containsAll(nodeIds)) {
      lastAdmissionSlot = start.slotIndex();
    }
  }

  /** Tells whether every majority is known to have a source after this change of the voters. */
  boolean keepsSources(Membership membership, List<Long> promotedIds, Collection<Long> removedIds) {
    return hasNoLaggards()
        || (promotedIds.isEmpty()
            && membership.voters().stream().noneMatch(it -> removedIds.contains(it.id())))
        || findSources(membership, promotedIds, removedIds)
            .filter(CatchUpSources::hasSourceInEveryMajority)
            .isPresent();
  }

  /**
   * Returns the evictions that this change of the voters needs. There are none if the current
   * majority needs a laggard, because it then catches up before any change is decided.
   */
  List<Removal> listRemovals(
      Membership membership, List<Long> promotedIds, Collection<Long> removedIds) {
    if (keepsSources(membership, promotedIds, removedIds)) {
      return List.of();
    }
    List<Long> laggardIds =
        findSources(membership, promotedIds, removedIds).stream()
            .flatMap(it -> it.listLaggards().stream())
            .map(CatchUpSources.Voter::memberId)
            .filter(this::isReporting)
            .toList();
    long otherCount =
        membership.voters().stream()
            .filter(it -> isReporting(it.id()) && !laggardIds.contains(it.id()))
            .count();
    String reason =
        "it lags behind the admission of so many nodes that a majority could lack its backlog";
    return 2 * otherCount > membership.voters().size()
        ? laggardIds.stream().map(id -> new Removal(id, false, reason)).toList()
        : List.of();
  }

  /** The result is empty unless the node of every next voter has sent a status. */
  Optional<CatchUpSources> findSources(
      Membership membership, List<Long> promotedIds, Collection<Long> removedIds) {
    List<CatchUpSources.Voter> voters = new ArrayList<>();
    for (Node node : membership.nodes()) {
      Status status = statuses.findLastStatus(node.toPeer()).orElse(null);
      for (long memberId : node.listMemberIds()) {
        if (removedIds.contains(memberId)
            || !(node.voterIds().contains(memberId) || promotedIds.contains(memberId))) {
          continue;
        }
        if (status == null) {
          return Optional.empty();
        }
        voters.add(CatchUpSources.Voter.of(memberId, status));
      }
    }
    return Optional.of(new CatchUpSources(voters));
  }

  /** This needs no status, so a new leader can remove a crashed node beside a silent one. */
  private boolean hasNoLaggards() {
    return group.getStableSlot() > lastAdmissionSlot;
  }

  /** An old status may show a lag that has ended. */
  private boolean isReporting(long memberId) {
    return statuses.findFreshReport(memberId).isPresent();
  }
}
