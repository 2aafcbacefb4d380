package org.baton.cli.operator;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;

/** Turns the module names and parameters of a command line into specs. */
final class ModuleNames {
  private ModuleNames() {}

  /** Finds each of {@code names} among the {@code available} modules of {@code source}. */
  static List<ModuleDescription> select(
      List<String> names, List<ModuleDescription> available, String source) {
    Map<ModuleKind, ModuleDescription> selected = new EnumMap<>(ModuleKind.class);
    for (String name : names) {
      List<ModuleDescription> matches =
          available.stream().filter(module -> module.name().equalsIgnoreCase(name)).toList();
      if (matches.size() != 1) {
        String count = matches.isEmpty() ? "no module" : "several modules";
        throw new IllegalArgumentException(
            "%s has %s named '%s'; it has %s".formatted(source, count, name, describe(available)));
      }
      ModuleDescription module = matches.getFirst();
      ModuleDescription previous = selected.put(module.kind(), module);
      if (previous != null) {
        throw new IllegalArgumentException(
            "'%s' and '%s' are both %s modules"
                .formatted(previous.name(), name, Console.formatEnum(module.kind())));
      }
    }
    return List.copyOf(selected.values());
  }

  /** Gives each parameter {@code NAME.KEY} to the module NAME, and {@code KEY} to a sole module. */
  static List<ModuleSpec> createSpecs(
      List<ModuleDescription> modules, Map<String, String> parameters, String artifactHash) {
    Map<String, String> unassigned = new TreeMap<>(parameters);
    List<ModuleSpec> specs = new ArrayList<>();
    for (ModuleDescription module : modules) {
      String prefix = module.name() + ".";
      Map<String, String> assigned = new TreeMap<>();
      parameters.forEach(
          (key, value) -> {
            boolean hasPrefix = key.regionMatches(true, 0, prefix, 0, prefix.length());
            if (hasPrefix || modules.size() == 1) {
              assigned.put(hasPrefix ? key.substring(prefix.length()) : key, value);
              unassigned.remove(key);
            }
          });
      specs.add(new ModuleSpec(module.kind(), module.name(), assigned, artifactHash));
    }
    if (!unassigned.isEmpty()) {
      throw new IllegalArgumentException(
          "parameters %s name no module; write NAME.KEY=VALUE with a NAME from %s"
              .formatted(unassigned.keySet(), specs.stream().map(ModuleSpec::name).toList()));
    }
    return specs;
  }

  static String describe(List<ModuleDescription> modules) {
    return Console.formatList(
        modules.stream()
            .map(module -> module.name() + " (" + Console.formatEnum(module.kind()) + ")")
            .toList());
  }
}
