package org.baton.core.stack;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * One module instance and its services.
 *
 * @param providedServices the services that are bound to it now
 * @param requiredServices the services that it calls or subscribes to
 * @param interceptedServices the services in which it is a swappable interceptor now
 */
public record ModuleBindings(
    long id,
    String name,
    State state,
    List<String> providedServices,
    List<String> requiredServices,
    List<String> interceptedServices) {
  /** Precedes the part of a private service's name that only makes it unique. */
  public static final String INSTANCE_SEPARATOR = "#";

  public enum State {
    FIXED,
    /** Swappable, and bound to its service. */
    ACTIVE,
    /** Part of a swap's trial, which runs on private copies of services. */
    TRIAL,
    /** Replaced, and kept until all members have switched. */
    RETIRING
  }

  static ModuleBindings of(InstalledModule module, Collection<Route> routes) {
    List<String> provided = listNames(routes.stream().filter(route -> route.isProvidedBy(module)));
    List<String> intercepted =
        listNames(routes.stream().filter(route -> route.isInterceptedBy(module)));
    ModuleIdentity identity = module.getIdentity();
    State state = State.FIXED;
    if (!identity.scope().equals(Scope.LIVE)) {
      state = State.TRIAL;
    } else if (module.isSupervised()) {
      state = provided.isEmpty() && intercepted.isEmpty() ? State.RETIRING : State.ACTIVE;
    }
    List<String> required = listNames(module.getRequiredRoutes().stream());
    return new ModuleBindings(
        identity.id(), identity.name(), state, provided, required, intercepted);
  }

  static String formatName(Route route) {
    return route.getService().name().replaceFirst(INSTANCE_SEPARATOR + "\\d+/.*", "");
  }

  private static List<String> listNames(Stream<Route> routes) {
    return routes.map(ModuleBindings::formatName).sorted().toList();
  }
}
