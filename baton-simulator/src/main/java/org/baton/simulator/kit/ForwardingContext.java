package org.baton.simulator.kit;

import java.util.function.UnaryOperator;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Service;

/** Passes everything to another context. A subclass observes or alters one module's calls. */
public class ForwardingContext implements ModuleContext {
  private final ModuleContext next;

  protected ForwardingContext(ModuleContext next) {
    this.next = next;
  }

  @Override
  public <Q> Q require(Service<Q, ?, ?> service) {
    return next.require(service);
  }

  @Override
  public <Q> void provide(Service<Q, ?, ?> service, Q provider) {
    next.provide(service, provider);
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, R handler) {
    return next.listen(service, handler);
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, int id, R handler) {
    return next.listen(service, id, handler);
  }

  @Override
  public <N> void subscribe(Service<?, ?, N> service, N handler) {
    next.subscribe(service, handler);
  }

  @Override
  public <N> N getNotifier(Service<?, ?, N> service) {
    return next.getNotifier(service);
  }

  @Override
  public <R> R getReplier(Service<?, R, ?> service, Listener<R> listener) {
    return next.getReplier(service, listener);
  }

  @Override
  public <Q> void interceptRequests(Service<Q, ?, ?> service, UnaryOperator<Q> interceptor) {
    next.interceptRequests(service, interceptor);
  }

  @Override
  public <N> void interceptNotifications(Service<?, ?, N> service, UnaryOperator<N> interceptor) {
    next.interceptNotifications(service, interceptor);
  }
}
