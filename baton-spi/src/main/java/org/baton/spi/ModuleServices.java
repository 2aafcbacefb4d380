package org.baton.spi;

import java.util.List;
import java.util.Optional;

/**
 * A module's role among the modules of its kind, and the services of your own that it uses. Members
 * compare these declarations before a swap's trial. Baton's services need no declaration.
 *
 * <p>Two jars name the same service if its {@link Service#name} is equal. Their copies of its
 * interfaces must then have the same methods, and parameters of the same structure.
 *
 * @param provided the service of a {@link Role#PROVIDER}
 * @param required the services that the module requires, subscribes to, listens to or intercepts
 */
public record ModuleServices(
    Role role, Optional<Service<?, ?, ?>> provided, List<Service<?, ?, ?>> required) {
  public enum Role {
    /** Provides the service of its kind to the stack. */
    MAIN,
    /** Provides a service that a jar defines. */
    PROVIDER,
    /** Provides nothing, and may intercept the service of its kind and those that jars define. */
    INTERCEPTOR
  }

  public ModuleServices {
    required = List.copyOf(required);
    if (provided.isPresent() != (role == Role.PROVIDER)) {
      throw new IllegalArgumentException("role " + role + " cannot have provided=" + provided);
    }
  }

  public static ModuleServices ofMainModule(Service<?, ?, ?>... required) {
    return new ModuleServices(Role.MAIN, Optional.empty(), List.of(required));
  }

  public static ModuleServices ofProvider(Service<?, ?, ?> provided, Service<?, ?, ?>... required) {
    return new ModuleServices(Role.PROVIDER, Optional.of(provided), List.of(required));
  }

  public static ModuleServices ofInterceptor(Service<?, ?, ?>... required) {
    return new ModuleServices(Role.INTERCEPTOR, Optional.empty(), List.of(required));
  }
}
