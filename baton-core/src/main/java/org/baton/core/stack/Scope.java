package org.baton.core.stack;

import java.util.Set;
import org.baton.spi.Service;

/**
 * Redirects some services to private copies. A trial runs a module in a scope, so that the module
 * drives a log or a store of its own without being aware of it.
 */
public record Scope(String name, Set<Service<?, ?, ?>> privateServices) {
  public static final Scope LIVE = new Scope("live", Set.of());

  /** Returns the service that a module in this scope gets when it names {@code service}. */
  public <Q, R, N> Service<Q, R, N> resolve(Service<Q, R, N> service) {
    if (!privateServices.contains(service)) {
      return service;
    }
    return new Service<>(
        name + "/" + service.name(),
        service.requests(),
        service.replies(),
        service.notifications());
  }
}
