package org.baton.core.node.view;

import java.util.List;
import java.util.Optional;
import org.baton.core.service.PeerLiveness;
import org.baton.core.state.Removal;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request to the leader to remove a member. It expires unless it is repeated, so that
 * it cannot take effect long after the operator has given up.
 */
final class OperatorEviction {
  private final Clock clock;
  private final PeerLiveness liveness;
  private @Nullable Removal request;
  private long expiryNanos;

  OperatorEviction(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
  }

  /** Replaces the previous request, or returns the reason for a refusal. */
  Optional<String> submitRequest(Removal removal) {
    if (!leavesMajority(removal)) {
      return Optional.of("the other members would have no responsive majority");
    }
    request = removal;
    expiryNanos = clock.getNanos() + liveness.getTiming().getProbationNanos();
    return Optional.empty();
  }

  Optional<Removal> findRemoval() {
    if (request != null && (clock.getNanos() > expiryNanos || !leavesMajority(request))) {
      request = null;
    }
    return Optional.ofNullable(request);
  }

  private boolean leavesMajority(Removal removal) {
    return liveness.hasMajorityWithout(List.of(removal.memberId()));
  }
}
