package org.baton.core.node.adapter;

import static java.util.Objects.requireNonNull;

import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.TotalOrder;
import org.baton.spi.service.VoteLog;
import org.jspecify.annotations.Nullable;

/**
 * The context of an order module. If the module declares {@link VoteLog} or {@link TotalOrder}, it
 * is of SPI 1, and a {@link VoteLogAdapter} is put between it and the stack.
 */
public final class AdaptingContext implements ModuleContext {
  private final ModuleContext context;
  private final Roster roster;
  private @Nullable VoteLogAdapter adapter;

  public AdaptingContext(ModuleContext context, Roster roster) {
    this.context = context;
    this.roster = roster;
  }

  public boolean hasAdapter() {
    return adapter != null;
  }

  @Override
  public <Q> Q require(Service<Q, ?, ?> service) {
    return service.equals(VoteLog.SERVICE)
        ? service.requests().cast(getAdapter())
        : context.require(service);
  }

  @Override
  public <Q> void provide(Service<Q, ?, ?> service, Q provider) {
    if (service.equals(TotalOrder.SERVICE)) {
      getAdapter().setModule((TotalOrder) requireNonNull(provider, "provider"));
      context.provide(Agreement.SERVICE, getAdapter());
    } else {
      context.provide(service, provider);
    }
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, R handler) {
    return service.equals(VoteLog.SERVICE)
        ? new Listener<>(
            0, getAdapter().addRelay((VoteLog.Relay) requireNonNull(handler, "handler")))
        : context.listen(service, handler);
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, int id, R handler) {
    return service.equals(VoteLog.SERVICE)
        ? listen(service, handler)
        : context.listen(service, id, handler);
  }

  @Override
  public <N> void subscribe(Service<?, ?, N> service, N handler) {
    if (service.equals(VoteLog.SERVICE)) {
      getAdapter().addSubscriber((VoteLog.Events) requireNonNull(handler, "handler"));
    } else {
      context.subscribe(service, handler);
    }
  }

  @Override
  public <N> N getNotifier(Service<?, ?, N> service) {
    return context.getNotifier(service);
  }

  @Override
  public <R> R getReplier(Service<?, R, ?> service, Listener<R> listener) {
    return context.getReplier(service, listener);
  }

  private VoteLogAdapter getAdapter() {
    if (adapter == null) {
      adapter = new VoteLogAdapter(context, roster);
    }
    return adapter;
  }
}
