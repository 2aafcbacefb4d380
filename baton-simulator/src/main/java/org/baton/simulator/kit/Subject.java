package org.baton.simulator.kit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.ModuleSpec;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Service;

/**
 * A module under verification, with the modules that it needs to run.
 *
 * @param factories the main module's, then those of its components
 * @param name the module that gets {@code parameters}
 */
record Subject(List<ModuleFactory> factories, String name, Map<String, String> parameters) {
  /**
   * Completes {@code module} with the first suitable modules of {@code companions}. An interceptor
   * of Baton's services alone gets the default main module.
   */
  static Subject compose(
      ModuleFactory module, Map<String, String> parameters, List<ModuleFactory> companions) {
    List<ModuleFactory> candidates =
        Stream.of(List.of(module), companions)
            .flatMap(List::stream)
            .filter(it -> it.describe().kind() == module.describe().kind())
            .toList();
    List<ModuleFactory> mainCandidates = new ArrayList<>(candidates);
    if (module.describeServices().role() == ModuleServices.Role.INTERCEPTOR) {
      ModuleCatalog.getBuiltInFactories().stream()
          .filter(it -> it.describe().kind() == module.describe().kind())
          .findFirst()
          .ifPresent(mainCandidates::add);
    }
    for (ModuleFactory main : mainCandidates) {
      if (main.describeServices().role() == ModuleServices.Role.MAIN) {
        List<ModuleFactory> factories = new ArrayList<>(List.of(main));
        addProviders(main, candidates, factories);
        if (module.describeServices().role() == ModuleServices.Role.INTERCEPTOR) {
          factories.add(module);
          addProviders(module, candidates, factories);
        }
        if (factories.contains(module)) {
          return new Subject(factories, module.describe().name(), Map.copyOf(parameters));
        }
      }
    }
    throw new IllegalArgumentException(
        "no main module requires the service %s of %s; name a jar with one in --with"
            .formatted(
                module.describeServices().provided().orElseThrow(), module.describe().name()));
  }

  /** The swap names a service that has no provider. */
  private static void addProviders(
      ModuleFactory caller, List<ModuleFactory> candidates, List<ModuleFactory> factories) {
    for (Service<?, ?, ?> service : caller.describeServices().required()) {
      Optional<ModuleFactory> provider =
          candidates.stream().filter(it -> getProvidedName(it).equals(service.name())).findFirst();
      if (provider.isPresent() && !factories.contains(provider.get())) {
        factories.add(provider.get());
        addProviders(provider.get(), candidates, factories);
      }
    }
  }

  private static String getProvidedName(ModuleFactory factory) {
    return factory.describeServices().provided().map(Service::name).orElse("");
  }

  ModuleFactory getMain() {
    return factories.getFirst();
  }

  int getMaxGroupSize() {
    return factories.stream().mapToInt(it -> it.describe().maxGroupSize()).min().orElseThrow();
  }

  Subject wrapMain(UnaryOperator<ModuleFactory> wrapper) {
    List<ModuleFactory> wrapped = new ArrayList<>(factories);
    wrapped.set(0, wrapper.apply(getMain()));
    return new Subject(wrapped, name, parameters);
  }

  /** Both jars must have all {@link #factories}. */
  ModuleSpec createSpec(Artifact mainJar, Artifact componentJar) {
    ModuleSpec spec = selectModule(getMain(), mainJar);
    for (ModuleFactory factory : factories.subList(1, factories.size())) {
      ModuleSpec component = selectModule(factory, componentJar);
      String service = getProvidedName(factory);
      spec =
          service.isEmpty()
              ? spec.withInterceptor(component)
              : spec.withProvider(service, component);
    }
    return spec;
  }

  private ModuleSpec selectModule(ModuleFactory factory, Artifact jar) {
    ModuleSpec spec = jar.selectModule(factory.describe().kind(), factory.describe().name());
    return spec.name().equals(name) ? spec.withParameters(parameters) : spec;
  }
}
