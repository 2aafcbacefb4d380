package org.baton.core.stack;

import io.netty.util.collection.LongObjectHashMap;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;

/** Creates one module's handles: proxies that turn a method invocation into a queued call. */
final class ServiceHandles {
  private static final int MAX_CACHED_REPLIERS = 64;
  private static final Object[] NO_ARGUMENTS = {};

  private final ServiceStack stack;
  private final InstalledModule owner;
  private final ModuleBudget budget;
  private final LongObjectHashMap<Object> repliers = new LongObjectHashMap<>();

  ServiceHandles(ServiceStack stack, InstalledModule owner, ModuleBudget budget) {
    this.stack = stack;
    this.owner = owner;
    this.budget = budget;
  }

  <T> T create(Class<T> type, Route route, Supplier<Endpoint> endpoint) {
    return createProxy(type, route, endpoint, stack::enqueue);
  }

  /** Creates the handle with which an interceptor passes a call on. */
  <T> T createContinuation(Class<T> type, Route route, Endpoint next) {
    return createProxy(type, route, () -> next, stack::enqueueContinuation);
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

  private <T> T createProxy(
      Class<T> type, Route route, Supplier<Endpoint> endpoint, Consumer<Call> queue) {
    InvocationHandler handler =
        (_, method, nullableArguments) -> {
          Object[] arguments = nullableArguments == null ? NO_ARGUMENTS : nullableArguments;
          if (method.getDeclaringClass() == Object.class) {
            return method.invoke(route, arguments);
          }
          copyArguments(method, arguments);
          HandlerGuard.Execution execution = owner.enterStack();
          try {
            if (execution != null) {
              admitSupervisedCall(method, arguments);
            }
            if (method.getReturnType() != void.class) {
              return query(route, method, arguments);
            }
            queue.accept(new Call(owner, endpoint.get(), method, arguments));
            return null;
          } finally {
            if (execution != null) {
              execution.returnToModule();
            }
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object query(Route route, Method method, Object[] arguments) {
    try {
      return method.invoke(route.getQueryTarget(), arguments);
    } catch (InvocationTargetException | IllegalAccessException e) {
      throw new IllegalStateException("the query " + method.getName() + " failed", e);
    }
  }

  /** A module names only its own listeners, so it cannot forge a message to another module. */
  private void admitSupervisedCall(Method method, Object[] arguments) {
    if (!owner.isActive()) {
      throw new ContractViolation(owner + " called " + method.getName() + " before it started");
    }
    for (Object argument : arguments) {
      if (argument instanceof Listener<?> listener && !owner.owns(listener)) {
        throw new ContractViolation(owner + " named " + listener + ", which is not its own");
      }
    }
    budget.chargeCall(arguments);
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
