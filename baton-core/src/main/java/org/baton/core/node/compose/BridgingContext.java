package org.baton.core.node.compose;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.function.UnaryOperator;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Service;

/** The context of a module that uses {@code ownServices}, which it maps to their bridges. */
record BridgingContext(
    ModuleContext next, Map<Service<?, ?, ?>, Service<Bridge, Bridge, Bridge>> ownServices)
    implements ModuleContext {
  @Override
  public <Q> Q require(Service<Q, ?, ?> service) {
    return ownServices.containsKey(service)
        ? createStub(service.requests(), next.require(getBridged(service)))
        : next.require(service);
  }

  @Override
  public <Q> void provide(Service<Q, ?, ?> service, Q provider) {
    if (ownServices.containsKey(service)) {
      next.provide(getBridged(service), createDispatcher(service.requests(), provider));
    } else {
      next.provide(service, provider);
    }
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, R handler) {
    return ownServices.containsKey(service)
        ? retype(next.listen(getBridged(service), createDispatcher(service.replies(), handler)))
        : next.listen(service, handler);
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, int id, R handler) {
    return ownServices.containsKey(service)
        ? retype(next.listen(getBridged(service), id, createDispatcher(service.replies(), handler)))
        : next.listen(service, id, handler);
  }

  @Override
  public <N> void subscribe(Service<?, ?, N> service, N handler) {
    if (ownServices.containsKey(service)) {
      next.subscribe(getBridged(service), createDispatcher(service.notifications(), handler));
    } else {
      next.subscribe(service, handler);
    }
  }

  @Override
  public <N> N getNotifier(Service<?, ?, N> service) {
    return ownServices.containsKey(service)
        ? createStub(service.notifications(), next.getNotifier(getBridged(service)))
        : next.getNotifier(service);
  }

  @Override
  public <R> R getReplier(Service<?, R, ?> service, Listener<R> listener) {
    return ownServices.containsKey(service)
        ? createStub(service.replies(), next.getReplier(getBridged(service), retype(listener)))
        : next.getReplier(service, listener);
  }

  @Override
  public <Q> void interceptRequests(Service<Q, ?, ?> service, UnaryOperator<Q> interceptor) {
    if (ownServices.containsKey(service)) {
      next.interceptRequests(getBridged(service), bridge(service.requests(), interceptor));
    } else {
      next.interceptRequests(service, interceptor);
    }
  }

  @Override
  public <N> void interceptNotifications(Service<?, ?, N> service, UnaryOperator<N> interceptor) {
    if (ownServices.containsKey(service)) {
      next.interceptNotifications(
          getBridged(service), bridge(service.notifications(), interceptor));
    } else {
      next.interceptNotifications(service, interceptor);
    }
  }

  private Service<Bridge, Bridge, Bridge> getBridged(Service<?, ?, ?> service) {
    return requireNonNull(ownServices.get(service));
  }

  private static <T> UnaryOperator<Bridge> bridge(Class<T> type, UnaryOperator<T> interceptor) {
    return successor -> createDispatcher(type, interceptor.apply(createStub(type, successor)));
  }

  private static <T> T createStub(Class<T> type, Bridge bridge) {
    return type.cast(InterfaceCodec.of(type).createStub(bridge));
  }

  private static <T> Bridge createDispatcher(Class<T> type, T handler) {
    return InterfaceCodec.of(type).createDispatcher(handler);
  }

  private static <R> Listener<R> retype(Listener<?> listener) {
    return new Listener<>(listener.moduleId(), listener.index());
  }
}
