package org.baton.core.stack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.collection.LongObjectHashMap;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;
import org.jspecify.annotations.Nullable;

/** Creates one module's handles: proxies that turn a method invocation into a queued call. */
final class ServiceHandles {
  /** A supervised module that makes more calls than this in one window is flooding. */
  static final int MAX_CALLS_PER_WINDOW = 200_000;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_CACHED_REPLIERS = 64;
  private static final Object[] NO_ARGUMENTS = {};

  private final LongObjectHashMap<Object> repliers = new LongObjectHashMap<>();
  private final ServiceStack stack;
  private final InstalledModule owner;
  private long windowStartNanos;
  private int windowCallCount;
  private @Nullable ContractViolation violation;

  ServiceHandles(ServiceStack stack, InstalledModule owner) {
    this.stack = stack;
    this.owner = owner;
  }

  <T> T create(Class<T> type, Route route, Supplier<Endpoint> endpoint) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Object[] actualArguments = arguments == null ? NO_ARGUMENTS : arguments;
              if (method.getDeclaringClass() == Object.class) {
                return method.invoke(route, actualArguments);
              }
              copyArguments(method, actualArguments);
              return owner.callStack(() -> invoke(route, endpoint, method, actualArguments));
            }));
  }

  /** Returns a handle for replies. Creating one costs more than a reply, so they are cached. */
  <R> R getReplier(Class<R> type, Route route, Listener<R> listener) {
    long key = listener.moduleId() << Short.SIZE | (listener.index() & 0xFFFF);
    Object replier = repliers.get(key);
    if (!type.isInstance(replier)) {
      if (repliers.size() >= MAX_CACHED_REPLIERS) {
        repliers.clear();
      }
      Endpoint endpoint = stack.getListeners().getEndpoint(listener, type);
      replier = create(type, route, () -> endpoint);
      repliers.put(key, replier);
    }
    return type.cast(replier);
  }

  /** Returns the violation that a handle threw, even if the module caught it. */
  @Nullable ContractViolation getViolation() {
    return violation;
  }

  private @Nullable Object invoke(
      Route route, Supplier<Endpoint> endpoint, Method method, Object[] arguments) {
    admitCall(method);
    if (method.getReturnType() == void.class) {
      stack.enqueue(new Call(owner, endpoint.get(), method, arguments));
      return null;
    }
    try {
      return method.invoke(route.getQueryTarget(), arguments);
    } catch (InvocationTargetException | IllegalAccessException e) {
      throw new IllegalStateException("the query " + method.getName() + " failed", e);
    }
  }

  private void admitCall(Method method) {
    if (!owner.isSupervised()) {
      return;
    }
    if (!owner.isActive()) {
      throw new ContractViolation(owner + " called " + method.getName() + " before it started");
    }
    long nowNanos = stack.getNanos();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      windowCallCount = 0;
    }
    if (++windowCallCount > MAX_CALLS_PER_WINDOW) {
      violation =
          new ContractViolation(
              owner + " made more than " + MAX_CALLS_PER_WINDOW + " calls in 100 ms");
      throw violation;
    }
  }

  /** The call runs later, so it must not see a list that its caller has changed since. */
  private static void copyArguments(Method method, Object[] arguments) {
    for (int i = 0; i < arguments.length; i++) {
      if (arguments[i] == null) {
        throw new ContractViolation("argument " + i + " of " + method.getName() + " is null");
      }
      if (arguments[i] instanceof List<?> list) {
        arguments[i] = List.copyOf(list);
      }
    }
  }
}
