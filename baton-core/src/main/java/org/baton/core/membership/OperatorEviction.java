package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.state.Removal;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request to the leader to remove a member. It expires unless it is repeated, so that
 * it cannot take effect long after the operator has given up.
 */
final class OperatorEviction {
  private static final long EXPIRY_NANOS = SECONDS.toNanos(3);

  private final HealthTable health;
  private @Nullable Removal request;
  private long requestNanos;

  OperatorEviction(HealthTable health) {
    this.health = health;
  }

  /** Replaces the previous request, or returns the reason for a refusal. */
  Optional<String> submitRequest(Removal removal, Roster roster, long nowNanos) {
    if (!leavesResponsiveMajority(removal, roster)) {
      return Optional.of("the other members would have no responsive majority");
    }
    request = removal;
    requestNanos = nowNanos;
    return Optional.empty();
  }

  Optional<Removal> findRemoval(Roster roster, long nowNanos) {
    if (request != null
        && (nowNanos - requestNanos > EXPIRY_NANOS
            || roster.getRank(request.memberId()) < 0
            || !leavesResponsiveMajority(request, roster))) {
      request = null;
    }
    return Optional.ofNullable(request);
  }

  private boolean leavesResponsiveMajority(Removal removal, Roster roster) {
    List<Long> remainingIds =
        roster.getVoters().stream().map(Peer::id).filter(id -> id != removal.memberId()).toList();
    return 2 * remainingIds.stream().filter(health::isUnresponsive).count() < remainingIds.size();
  }
}
