package org.baton.core.node.swap;

import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;

/**
 * The context of a multicast module. It finds out whether the module accepts new roles, and keeps
 * the roles of other epochs from it.
 */
final class MulticastContext implements ModuleContext {
  private final ModuleContext context;
  private final Roster roster;
  private final Runnable onFixedRoles;

  /** {@code onFixedRoles} runs if new roles need a new instance. */
  MulticastContext(ModuleContext context, Roster roster, Runnable onFixedRoles) {
    this.context = context;
    this.roster = roster;
    this.onFixedRoles = onFixedRoles;
  }

  @Override
  public <Q> void provide(Service<Q, ?, ?> service, Q provider) {
    if (service.equals(ReliableMulticast.SERVICE) && provider instanceof ReliableMulticast module) {
      if (!overridesUpdateRoles(module)) {
        onFixedRoles.run();
      }
      context.provide(ReliableMulticast.SERVICE, new RosterFilter(module, roster));
    } else {
      context.provide(service, provider);
    }
  }

  @Override
  public <Q> Q require(Service<Q, ?, ?> service) {
    return context.require(service);
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, R handler) {
    return context.listen(service, handler);
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, int id, R handler) {
    return context.listen(service, id, handler);
  }

  @Override
  public <N> void subscribe(Service<?, ?, N> service, N handler) {
    context.subscribe(service, handler);
  }

  @Override
  public <N> N getNotifier(Service<?, ?, N> service) {
    return context.getNotifier(service);
  }

  @Override
  public <R> R getReplier(Service<?, R, ?> service, Listener<R> listener) {
    return context.getReplier(service, listener);
  }

  private static boolean overridesUpdateRoles(ReliableMulticast module) {
    try {
      return module.getClass().getMethod("updateRoles", Roster.class).getDeclaringClass()
          != ReliableMulticast.class;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("ReliableMulticast has no method updateRoles", e);
    }
  }

  /** A request can wait in the queue while its instance is replaced. */
  private record RosterFilter(ReliableMulticast module, Roster roster)
      implements ReliableMulticast {
    @Override
    public void multicast(Run run) {
      module.multicast(run);
    }

    @Override
    public void disseminate(BlockId block) {
      module.disseminate(block);
    }

    @Override
    public void updateRoles(Roster newRoster) {
      if (newRoster.getMembers().equals(roster.getMembers())
          && newRoster.getVoters().size() == roster.getVoters().size()) {
        module.updateRoles(newRoster);
      }
    }

    @Override
    public void reroute(BlockId block) {
      module.reroute(block);
    }
  }
}
