package org.baton.core;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.Service;

/** Gives one class under test its services, and records the listener that it registers for each. */
public final class StubContext {
  private final Map<Object, Object> providers = new HashMap<>();
  private final Map<Object, Object> listeners = new HashMap<>();

  public static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Returns the leader's roster. The member ids start at 1. */
  public static Roster createRoster(int voterCount) {
    List<Peer> voters =
        IntStream.rangeClosed(1, voterCount)
            .mapToObj(id -> new Peer(id, "m", "h", "h:" + id))
            .toList();
    return new Roster(
        voters.getFirst(), voters, List.of(), new Roles(voters.subList(0, 3), List.of()));
  }

  public <Q> void provide(Service<Q, ?, ?> service, Class<Q> type, InvocationHandler handler) {
    providers.put(service, createStub(type, handler));
  }

  public <R> R getListener(Service<?, R, ?> service, Class<R> type) {
    return type.cast(requireNonNull(listeners.get(service)));
  }

  public ModuleContext createModuleContext() {
    return createStub(
        ModuleContext.class,
        (_, method, arguments) -> {
          if (method.getName().equals("listen")) {
            listeners.put(arguments[0], arguments[arguments.length - 1]);
            return new Listener<>(0, 0);
          }
          return providers.get(arguments[0]);
        });
  }
}
