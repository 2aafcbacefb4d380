package org.baton.core.node.compose;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.core.platform.ModuleLoader;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Service;
import org.baton.spi.service.Clock;

/**
 * The code of a main module or of a component.
 *
 * @param signatures the methods of each service that its jar defines and that it uses
 */
public record LoadedPart(
    ModuleFactory factory,
    ModuleServices services,
    Map<Service<?, ?, ?>, List<String>> signatures) {

  /** Runs the jar's code and generates classes, so the protocol thread must not call it. */
  public static LoadedPart of(ModuleFactory factory) throws ModuleLoader.Refused {
    ModuleServices services = factory.describeServices();
    if (services.provided().filter(LoadedPart::isBuiltIn).isPresent()) {
      throw new ModuleLoader.Refused(
          "%s is a service of Baton, which only a main module provides"
              .formatted(services.provided().get()));
    }
    Map<Service<?, ?, ?>, List<String>> signatures = new LinkedHashMap<>();
    for (Service<?, ?, ?> service :
        Stream.concat(services.provided().stream(), services.required().stream()).toList()) {
      if (!isBuiltIn(service)) {
        signatures.put(service, listSignatures(service));
      }
    }
    return new LoadedPart(factory, services, signatures);
  }

  /** Returns the context of this part among the modules of one main instance. */
  public ModuleContext wrapContext(ModuleContext context, long mainInstanceId) {
    return signatures.isEmpty()
        ? context
        : new BridgingContext(context, createBridges(mainInstanceId));
  }

  /** Returns the services that the stack routes for the services of this part. */
  public List<Service<?, ?, ?>> listBridgedServices(long mainInstanceId) {
    return List.copyOf(createBridges(mainInstanceId).values());
  }

  /** Returns the one of {@link #listBridgedServices} that this part provides. */
  public Optional<Service<?, ?, ?>> findProvidedBridge(long mainInstanceId) {
    return services.provided().map(createBridges(mainInstanceId)::get);
  }

  private Map<Service<?, ?, ?>, Service<Bridge, Bridge, Bridge>> createBridges(
      long mainInstanceId) {
    Map<Service<?, ?, ?>, Service<Bridge, Bridge, Bridge>> bridges = new LinkedHashMap<>();
    signatures.forEach(
        (service, methods) ->
            bridges.put(service, Bridge.createService(service.name(), methods, mainInstanceId)));
    return bridges;
  }

  private static boolean isBuiltIn(Service<?, ?, ?> service) {
    return service.requests().getPackageName().equals(Clock.class.getPackageName());
  }

  private static List<String> listSignatures(Service<?, ?, ?> service) throws ModuleLoader.Refused {
    if (!service.name().matches("[\\w.$-]{1,100}")) {
      throw new ModuleLoader.Refused(
          "the service name '" + service + "' must have 1 to 100 letters, digits or _.$-");
    }
    List<String> signatures = new ArrayList<>();
    try {
      addSignatures("request ", service.requests(), signatures);
      addSignatures("reply ", service.replies(), signatures);
      addSignatures("notification ", service.notifications(), signatures);
    } catch (IllegalArgumentException e) {
      throw new ModuleLoader.Refused(
          "the service " + service + " is invalid: " + e.getMessage(), e);
    }
    return signatures;
  }

  private static void addSignatures(String prefix, Class<?> type, List<String> signatures) {
    InterfaceCodec.of(type).listSignatures().forEach(it -> signatures.add(prefix + it));
  }
}
