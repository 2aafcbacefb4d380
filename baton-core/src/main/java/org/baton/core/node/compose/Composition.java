package org.baton.core.node.compose;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.core.platform.ModuleLoader;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;

/**
 * The code of a main module and of its components. As a factory, it is the main module's.
 *
 * @param parts in the order of {@link ModuleSpec#listParts}
 */
public record Composition(List<LoadedPart> parts) implements ModuleFactory {
  /** Returns the composition that {@link #link} has returned as {@code factory}. */
  public static Composition of(ModuleFactory factory) {
    return factory instanceof Composition composition
        ? composition
        : new Composition(
            List.of(new LoadedPart(factory, ModuleServices.ofMainModule(), Map.of())));
  }

  /**
   * Checks that each part has its role in {@code spec}, and a compatible provider of each service
   * that it requires. It runs no code of a module. A sole part is returned as its own factory.
   */
  public static ModuleFactory link(ModuleSpec spec, List<LoadedPart> parts)
      throws ModuleLoader.Refused {
    List<ModuleSpec> partSpecs = spec.listParts();
    requireRole(spec.name(), parts.getFirst(), describeRole(ModuleServices.Role.MAIN, ""));
    Map<String, Integer> providerIndexes = new HashMap<>();
    for (int index = 1; index < parts.size(); index++) {
      ModuleSpec.Component component = spec.components().get(index - 1);
      ModuleServices.Role role =
          component.isInterceptor()
              ? ModuleServices.Role.INTERCEPTOR
              : ModuleServices.Role.PROVIDER;
      requireRole(component.name(), parts.get(index), describeRole(role, component.service()));
      providerIndexes.put(component.service(), index);
    }
    for (int index = 0; index < parts.size(); index++) {
      for (Map.Entry<Service<?, ?, ?>, List<String>> use :
          parts.get(index).signatures().entrySet()) {
        String user = partSpecs.get(index).name();
        Integer providerIndex = providerIndexes.get(use.getKey().name());
        if (providerIndex == null) {
          throw new ModuleLoader.Refused(
              user + " requires the service " + use.getKey() + ", which no module provides");
        }
        LoadedPart provider = parts.get(providerIndex);
        List<String> provided =
            provider
                .signatures()
                .getOrDefault(provider.services().provided().orElseThrow(), List.of());
        if (!provided.equals(use.getValue())) {
          throw new ModuleLoader.Refused(
              "the service %s is incompatible: only %s has %s, and only %s has %s"
                  .formatted(
                      use.getKey(),
                      user,
                      subtract(use.getValue(), provided),
                      partSpecs.get(providerIndex).name(),
                      subtract(provided, use.getValue())));
        }
      }
    }
    return parts.size() == 1 ? parts.getFirst().factory() : new Composition(List.copyOf(parts));
  }

  @Override
  public ModuleDescription describe() {
    return parts.getFirst().factory().describe();
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    return parts.getFirst().factory().create(context, roster, parameters);
  }

  private static void requireRole(String name, LoadedPart part, String expectedRole)
      throws ModuleLoader.Refused {
    ModuleServices services = part.services();
    String role = describeRole(services.role(), services.provided().map(Service::name).orElse(""));
    if (!role.equals(expectedRole)) {
      throw new ModuleLoader.Refused(name + " is " + role + ", not " + expectedRole);
    }
  }

  private static String describeRole(ModuleServices.Role role, String service) {
    return switch (role) {
      case MAIN -> "a main module";
      case PROVIDER -> "a provider of " + service;
      case INTERCEPTOR -> "an interceptor";
    };
  }

  private static List<String> subtract(List<String> signatures, List<String> others) {
    return signatures.stream().filter(signature -> !others.contains(signature)).toList();
  }
}
