package org.baton.cli.operator;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.spi.ModuleServices;
import org.baton.spi.Service;

/** Turns the module names and parameters of a command line into specs. */
final class ModuleNames {
  /** A module that a command line can name. {@code artifactHash} is empty on the class path. */
  record Candidate(ModuleDescription description, ModuleServices services, String artifactHash) {
    String getName() {
      return description.name();
    }

    private boolean requiresComponentOf(ModuleSpec spec) {
      List<String> provided =
          spec.components().stream().map(ModuleSpec.Component::service).toList();
      return services.required().stream().map(Service::name).anyMatch(provided::contains);
    }

    /** Tells whether it keeps no component of {@code kind}, whichever are active. */
    private boolean replacesAllOf(ModuleKind kind) {
      return description.kind() == kind
          && services.role() == ModuleServices.Role.MAIN
          && services.required().isEmpty();
    }

    /** Describes what only one module of a swap can be. */
    private String describeRole() {
      String kind = Console.formatEnum(description.kind());
      return switch (services.role()) {
        case MAIN -> kind + " modules";
        case PROVIDER -> kind + " providers of " + services.provided().orElseThrow();
        case INTERCEPTOR -> "the " + kind + " interceptor " + getName();
      };
    }
  }

  private ModuleNames() {}

  /** Finds each of {@code names} among the {@code available} modules of {@code source}. */
  static List<Candidate> select(List<String> names, List<Candidate> available, String source) {
    return names.stream().map(name -> findCandidate(name, available, source)).toList();
  }

  static List<Candidate> selectBuiltIns(List<String> names, List<ModuleDescription> builtIns) {
    return select(names, toCandidates(builtIns), "the class path");
  }

  static List<Candidate> toCandidates(List<ModuleDescription> builtIns) {
    return builtIns.stream()
        .map(it -> new Candidate(it, ModuleServices.ofMainModule(), ""))
        .toList();
  }

  /**
   * Returns a spec for each kind that the command changes. A component joins or changes the {@code
   * active} modules. A main module keeps their components if it requires the service of one, and
   * otherwise runs without them.
   */
  static List<ModuleSpec> createSpecs(
      List<Candidate> modules,
      Map<String, String> parameters,
      List<String> removedNames,
      List<ModuleSpec> active) {
    requireDistinctRoles(modules);
    Map<Candidate, ModuleSpec> parts = assignParameters(modules, parameters);
    Map<ModuleKind, ModuleSpec> bases = new EnumMap<>(ModuleKind.class);
    active.forEach(spec -> bases.put(spec.kind(), spec));
    Map<ModuleKind, ModuleSpec> specs = new LinkedHashMap<>();
    for (String name : removedNames) {
      ModuleSpec owner =
          bases.values().stream()
              .filter(spec -> spec.components().stream().anyMatch(it -> it.name().equals(name)))
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "--remove: the active modules have no provider or interceptor named '%s'; they are %s"
                              .formatted(name, Console.formatList(active))));
      bases.put(owner.kind(), owner.withoutComponent(name));
      specs.put(owner.kind(), owner.withoutComponent(name));
    }
    parts.forEach(
        (module, part) -> {
          if (module.services().role() == ModuleServices.Role.MAIN) {
            ModuleSpec base = bases.getOrDefault(part.kind(), part);
            boolean keepsComponents = module.requiresComponentOf(base);
            specs.put(part.kind(), keepsComponents ? part.withComponents(base.components()) : part);
          }
        });
    parts.forEach(
        (module, part) -> {
          if (module.services().role() != ModuleServices.Role.MAIN) {
            ModuleSpec base =
                requireNonNull(specs.getOrDefault(part.kind(), bases.get(part.kind())));
            specs.put(
                part.kind(),
                module
                    .services()
                    .provided()
                    .map(Service::name)
                    .map(service -> base.withProvider(service, part))
                    .orElseGet(() -> base.withInterceptor(part)));
          }
        });
    return List.copyOf(specs.values());
  }

  /** Returns those of {@code active} from which {@link #createSpecs} has derived {@code specs}. */
  static List<ModuleSpec> listBaseModules(
      List<Candidate> modules, List<ModuleSpec> specs, List<ModuleSpec> active) {
    return active.stream()
        .filter(base -> specs.stream().anyMatch(spec -> spec.kind() == base.kind()))
        .filter(base -> modules.stream().noneMatch(module -> module.replacesAllOf(base.kind())))
        .toList();
  }

  static String describe(List<Candidate> modules) {
    return Console.formatList(
        modules.stream()
            .map(it -> it.getName() + " (" + Console.formatEnum(it.description().kind()) + ")")
            .toList());
  }

  private static Candidate findCandidate(String name, List<Candidate> available, String source) {
    List<Candidate> matches =
        available.stream().filter(module -> module.getName().equalsIgnoreCase(name)).toList();
    if (matches.size() != 1) {
      String count = matches.isEmpty() ? "no module" : "several modules";
      throw new IllegalArgumentException(
          "%s has %s named '%s'; it has %s".formatted(source, count, name, describe(available)));
    }
    return matches.getFirst();
  }

  private static void requireDistinctRoles(List<Candidate> modules) {
    Map<String, Candidate> modulesByRole = new HashMap<>();
    for (Candidate module : modules) {
      Candidate previous = modulesByRole.put(module.describeRole(), module);
      if (previous != null) {
        throw new IllegalArgumentException(
            "'%s' and '%s' are both %s"
                .formatted(previous.getName(), module.getName(), module.describeRole()));
      }
    }
  }

  /** Gives each parameter {@code NAME.KEY} to the module NAME, and {@code KEY} to a sole module. */
  private static Map<Candidate, ModuleSpec> assignParameters(
      List<Candidate> modules, Map<String, String> parameters) {
    Map<String, String> unassigned = new TreeMap<>(parameters);
    Map<Candidate, ModuleSpec> specs = new LinkedHashMap<>();
    for (Candidate module : modules) {
      String prefix = module.getName() + ".";
      Map<String, String> assigned = new TreeMap<>();
      parameters.forEach(
          (key, value) -> {
            boolean hasPrefix = key.regionMatches(true, 0, prefix, 0, prefix.length());
            if (hasPrefix || modules.size() == 1) {
              assigned.put(hasPrefix ? key.substring(prefix.length()) : key, value);
              unassigned.remove(key);
            }
          });
      specs.put(
          module,
          new ModuleSpec(
              module.description().kind(), module.getName(), assigned, module.artifactHash()));
    }
    if (!unassigned.isEmpty()) {
      throw new IllegalArgumentException(
          "parameters %s name no module; write NAME.KEY=VALUE with a NAME from %s"
              .formatted(unassigned.keySet(), modules.stream().map(Candidate::getName).toList()));
    }
    return specs;
  }
}
