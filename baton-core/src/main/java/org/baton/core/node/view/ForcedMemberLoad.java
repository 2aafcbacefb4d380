package org.baton.core.node.view;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.baton.api.Restart;
import org.baton.core.service.Replacement;
import org.baton.core.state.Deployment;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;

/**
 * Delays the first view of a forced restart until the state shows whether the forced member runs
 * its modules. The survivors join after that view, and one that cannot load a module terminates
 * unless the state has the forced member's failure.
 */
final class ForcedMemberLoad {
  /** Exceeds the loader's timeout for a jar's code. A load that hangs elsewhere blocks no view. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(20);

  /** Starts with the term of this node side. */
  private final Clock clock;

  private final Replacement replacement;

  ForcedMemberLoad(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);
    this.replacement = context.require(Replacement.SERVICE);
  }

  boolean delaysFirstView(GroupState state) {
    return state.isProvisional()
        && state.durability().flatMap(Durability::restart).filter(Restart::forced).isPresent()
        && clock.getNanos() < MAX_WAIT_NANOS
        && (!replacement.isRunningCurrentModules() || hasUnrecordedFault(state.deployment()));
  }

  /** The group records no failure of a module without a fallback. */
  private boolean hasUnrecordedFault(Deployment deployment) {
    return deployment.installations().stream()
        .filter(it -> it.hasFallback() && it.lastFailure().isEmpty())
        .anyMatch(it -> replacement.listFaults().stream().anyMatch(fault -> fault.hasStopped(it)));
  }
}
