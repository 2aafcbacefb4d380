package org.baton.core.stack;

import io.netty.util.collection.LongObjectHashMap;
import org.baton.spi.Listener;

/** Creates one module's handles, which turn a method invocation into a queued call. */
final class ServiceHandles {
  private static final int MAX_CACHED_REPLIERS = 64;

  private final ServiceStack stack;
  private final InstalledModule owner;
  private final LongObjectHashMap<Replier> repliers = new LongObjectHashMap<>();

  private record Replier(Class<?> type, Object stub) {}

  ServiceHandles(ServiceStack stack, InstalledModule owner) {
    this.stack = stack;
    this.owner = owner;
  }

  <Q> Q createRequester(Class<Q> type, Route route) {
    return HandleGenerator.createStub(
        type,
        new Handle(owner, route) {
          @Override
          void enqueue(Invocation invocation) {
            owner.submitCall(route.getRequestEntry(), invocation);
          }
        });
  }

  /** A provider that has been replaced can no longer notify. */
  <N> N createNotifier(Class<N> type, Route route) {
    return HandleGenerator.createStub(
        type,
        new Handle(owner, route) {
          @Override
          void enqueue(Invocation invocation) {
            if (route.isProvidedBy(owner)) {
              owner.submitCall(route.getNotifierEntry(), invocation);
            }
          }
        });
  }

  /** Creates the handle with which an interceptor passes a call on. */
  <T> T createContinuation(Class<T> type, Route route, Endpoint next) {
    return HandleGenerator.createStub(
        type,
        new Handle(owner, route) {
          @Override
          void enqueue(Invocation invocation) {
            owner.submitContinuation(next, invocation);
          }
        });
  }

  /** Returns a handle for replies. Creating one costs more than a reply, so they are cached. */
  @SuppressWarnings("unchecked") // The stub implements the type that it is cached with.
  <R> R getReplier(Class<R> type, Route route, Listener<R> listener) {
    // The odd multiplier keeps keys distinct, and spreads them: the map probes linearly.
    long key =
        (listener.moduleId() << Short.SIZE | (listener.index() & 0xFFFF)) * 0x9E3779B97F4A7C15L;
    Replier replier = repliers.get(key);
    if (replier == null || replier.type() != type) {
      if (repliers.size() >= MAX_CACHED_REPLIERS) {
        repliers.clear();
      }
      replier = new Replier(type, createReplier(type, route, listener));
      repliers.put(key, replier);
    }
    return (R) replier.stub();
  }

  private <R> R createReplier(Class<R> type, Route route, Listener<R> listener) {
    Endpoint endpoint = stack.getListeners().getEndpoint(listener, type);
    return HandleGenerator.createStub(
        type,
        new Handle(owner, route) {
          @Override
          void enqueue(Invocation invocation) {
            owner.submitCall(endpoint, invocation);
          }
        });
  }
}
