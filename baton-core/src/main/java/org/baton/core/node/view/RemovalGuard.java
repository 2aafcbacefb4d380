package org.baton.core.node.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.baton.core.service.PeerLiveness;
import org.baton.core.state.Removal;

/**
 * Keeps the removal of a running voter from costing the majority. A voter that has crashed silently
 * still counts as responsive for a while, so most of the remaining voters must have run since the
 * request.
 */
final class RemovalGuard {
  private final PeerLiveness liveness;
  private final LongSupplier platformClock;

  /** By member id, the platform time at which this node learned of the request. */
  private final Map<Long, Long> requestNanos = new HashMap<>();

  RemovalGuard(PeerLiveness liveness, LongSupplier platformClock) {
    this.liveness = liveness;
    this.platformClock = platformClock;
  }

  /** Replaces the requests. One that is repeated keeps its time. */
  void setRequests(List<Removal> requests) {
    Set<Long> memberIds = requests.stream().map(Removal::memberId).collect(Collectors.toSet());
    requestNanos.keySet().retainAll(memberIds);
    memberIds.forEach(id -> requestNanos.putIfAbsent(id, platformClock.getAsLong()));
  }

  /** Adds each of {@code requests} that is safe, in their order, to {@code removalsById}. */
  void addSafeRemovals(List<Removal> requests, Map<Long, Removal> removalsById) {
    for (Removal request : requests) {
      List<Long> removedIds = new ArrayList<>(removalsById.keySet());
      removedIds.add(request.memberId());
      long sinceNanos =
          removedIds.stream()
              .mapToLong(id -> requestNanos.getOrDefault(id, Long.MIN_VALUE))
              .max()
              .orElseThrow();
      if (liveness.hasMajorityWithoutSince(removedIds, sinceNanos)) {
        removalsById.putIfAbsent(request.memberId(), request);
      }
    }
  }
}
