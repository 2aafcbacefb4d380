package org.baton.core.node.view;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.baton.core.service.Flow;
import org.baton.core.service.Status;
import org.baton.core.service.Statuses;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Removal;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;

/**
 * Keeps a {@linkplain CatchUpSources source} in every majority of every view. A change that would
 * leave too few waits, until the laggards have caught up or are evicted in the same view. See
 * model/promotion.pml.
 */
final class LaggardPolicy {
  private static final long MIN_LAG_NANOS = TimingConfig.DEFAULT.getProbationNanos();

  private final Flow flow;
  private final Statuses statuses;

  LaggardPolicy(ModuleContext context) {
    this.flow = context.require(Flow.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
  }

  /** Tells whether every majority has a source after this change, or the voters stay the same. */
  boolean keepsSources(Membership membership, List<Long> promotedIds, Collection<Long> removedIds) {
    return (promotedIds.isEmpty()
            && membership.voters().stream().noneMatch(it -> removedIds.contains(it.id())))
        || estimateSources(membership, promotedIds, removedIds).hasSourceInEveryMajority();
  }

  /**
   * Returns the evictions that the voters after this change need. There are none if the current
   * majority needs a laggard, because it then catches up before any change is decided.
   */
  List<Removal> listRemovals(
      Membership membership, List<Long> promotedIds, Collection<Long> removedIds) {
    CatchUpSources sources = estimateSources(membership, promotedIds, removedIds);
    if (sources.hasSourceInEveryMajority()) {
      return List.of();
    }
    List<Long> laggardIds =
        sources.listLaggards().stream().map(CatchUpSources.Voter::memberId).toList();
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

  /** The result is empty unless the node of every remaining voter has sent a status. */
  Optional<CatchUpSources> findSources(Membership membership, Set<Long> removedIds) {
    Map<Long, Optional<Status>> statusesById = collectStatuses(membership, List.of(), removedIds);
    return statusesById.containsValue(Optional.empty())
        ? Optional.empty()
        : Optional.of(
            new CatchUpSources(
                statusesById.entrySet().stream()
                    .map(it -> CatchUpSources.Voter.of(it.getKey(), it.getValue().orElseThrow()))
                    .toList()));
  }

  /**
   * A removal has a deadline, so it cannot wait for the status of a silent voter. Such a voter is a
   * laggard only if it lagged at its last report. Without any status, it counts as a new node.
   */
  private CatchUpSources estimateSources(
      Membership membership, List<Long> promotedIds, Collection<Long> removedIds) {
    Map<Long, Optional<Status>> statusesById = collectStatuses(membership, promotedIds, removedIds);
    long maxEntryEpoch =
        statusesById.values().stream()
            .flatMap(Optional::stream)
            .mapToLong(Status::entryEpoch)
            .max()
            .orElse(0);
    List<CatchUpSources.Voter> voters = new ArrayList<>();
    statusesById.forEach(
        (id, status) -> {
          long epoch =
              status
                  .map(Status::epoch)
                  .filter(it -> it < maxEntryEpoch && (isReporting(id) || hasReportedLag(id)))
                  .orElse(maxEntryEpoch);
          voters.add(
              new CatchUpSources.Voter(
                  id, status.map(Status::entryEpoch).orElse(maxEntryEpoch), epoch));
        });
    return new CatchUpSources(voters);
  }

  /** Returns the last status of each next voter's node, by member id. */
  private Map<Long, Optional<Status>> collectStatuses(
      Membership membership, List<Long> promotedIds, Collection<Long> removedIds) {
    Map<Long, Optional<Status>> statusesById = new LinkedHashMap<>();
    for (Node node : membership.nodes()) {
      Optional<Status> status = statuses.findLastStatus(node.toPeer());
      node.voterIds().forEach(id -> statusesById.put(id, status));
      promotedIds.stream().filter(node::contains).forEach(id -> statusesById.put(id, status));
    }
    removedIds.forEach(statusesById::remove);
    return statusesById;
  }

  private boolean hasReportedLag(long memberId) {
    return statuses
        .findLastReport(memberId)
        .filter(
            it ->
                flow.getLag(it.nodeStatus().executedSlot(), it.receivedNanos()).nanos()
                    > MIN_LAG_NANOS)
        .isPresent();
  }

  private boolean isReporting(long memberId) {
    return statuses.findFreshReport(memberId).isPresent();
  }
}
