package org.baton.api;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Names the main module of one kind, its settings, and the components that run with it.
 *
 * <p>A swap that changes only components replaces only those. The other modules keep running.
 *
 * @param artifactHash the hexadecimal SHA-256 of its jar, or empty for a module on the class path
 * @param components the providers and interceptors. Calls pass the interceptors in this order
 */
public record ModuleSpec(
    ModuleKind kind,
    String name,
    Map<String, String> parameters,
    String artifactHash,
    List<Component> components) {
  public static final int MAX_COMPONENTS = 16;

  /**
   * A module that provides a service which a jar defines, or that intercepts services.
   *
   * @param service the name of the provided service, or empty for an interceptor
   */
  public record Component(
      String name, Map<String, String> parameters, String artifactHash, String service) {
    public Component {
      requireNonNull(name, "name");
      requireNonNull(artifactHash, "artifactHash");
      requireNonNull(service, "service");
      parameters = copyParameters(parameters);
    }

    public boolean isInterceptor() {
      return service.isEmpty();
    }

    /** Tells whether both provide one service, or have one name. */
    private boolean conflictsWith(Component other) {
      return name.equals(other.name) || (!isInterceptor() && service.equals(other.service));
    }

    @Override
    public String toString() {
      return formatModule(name, artifactHash, parameters);
    }
  }

  public ModuleSpec {
    requireNonNull(kind, "kind");
    requireNonNull(name, "name");
    requireNonNull(artifactHash, "artifactHash");
    parameters = copyParameters(parameters);
    components = List.copyOf(components);
    if (components.size() > MAX_COMPONENTS) {
      throw new IllegalArgumentException(
          "%s has %d components; the limit is %d"
              .formatted(name, components.size(), MAX_COMPONENTS));
    }
    for (int index = 0; index < components.size(); index++) {
      if (components.subList(0, index).stream().anyMatch(components.get(index)::conflictsWith)) {
        throw new IllegalArgumentException(
            "components " + components + " repeat a name or a provided service");
      }
    }
  }

  public ModuleSpec(
      ModuleKind kind, String name, Map<String, String> parameters, String artifactHash) {
    this(kind, name, parameters, artifactHash, List.of());
  }

  /** Names a module on the class path, with default parameters. */
  public static ModuleSpec of(ModuleKind kind, String name) {
    return new ModuleSpec(kind, name, Map.of(), "");
  }

  public ModuleSpec withParameters(Map<String, String> newParameters) {
    return new ModuleSpec(kind, name, newParameters, artifactHash, components);
  }

  public ModuleSpec withComponents(List<Component> newComponents) {
    return new ModuleSpec(kind, name, parameters, artifactHash, newComponents);
  }

  /** Adds {@code provider} as the provider of {@code service}, or replaces the present one. */
  public ModuleSpec withProvider(String service, ModuleSpec provider) {
    if (service.isEmpty()) {
      throw new IllegalArgumentException("service is empty");
    }
    return withComponent(service, provider);
  }

  /** Adds {@code interceptor} after the others, or replaces the one with its name. */
  public ModuleSpec withInterceptor(ModuleSpec interceptor) {
    return withComponent("", interceptor);
  }

  /** Removes the provider or interceptor named {@code componentName}. */
  public ModuleSpec withoutComponent(String componentName) {
    List<Component> remaining = new ArrayList<>(components);
    if (!remaining.removeIf(component -> component.name.equals(componentName))) {
      throw new IllegalArgumentException(this + " has no component named '" + componentName + "'");
    }
    return withComponents(remaining);
  }

  /** Tells whether the main module comes from a jar. */
  public boolean hasArtifact() {
    return !artifactHash.isEmpty();
  }

  /** Returns the main module and then each component, as specs without components. */
  public List<ModuleSpec> listParts() {
    return Stream.concat(
            Stream.of(new ModuleSpec(kind, name, parameters, artifactHash)),
            components.stream()
                .map(it -> new ModuleSpec(kind, it.name, it.parameters, it.artifactHash)))
        .toList();
  }

  /** Returns the hashes of the jars of the main module and of the components. */
  public List<String> listArtifactHashes() {
    return Stream.concat(Stream.of(artifactHash), components.stream().map(Component::artifactHash))
        .filter(hash -> !hash.isEmpty())
        .distinct()
        .toList();
  }

  private ModuleSpec withComponent(String service, ModuleSpec module) {
    if (module.kind != kind || !module.components.isEmpty()) {
      throw new IllegalArgumentException(
          "the component " + module + " must be a " + kind + " module without components");
    }
    Component added = new Component(module.name, module.parameters, module.artifactHash, service);
    List<Component> updated =
        Stream.concat(
                components.stream().map(it -> it.conflictsWith(added) ? added : it),
                Stream.of(added))
            .distinct()
            .toList();
    return withComponents(updated);
  }

  private static Map<String, String> copyParameters(Map<String, String> parameters) {
    parameters.forEach((key, value) -> requireNonNull(value, () -> "parameter " + key));
    return Collections.unmodifiableMap(new TreeMap<>(parameters));
  }

  private static String formatModule(String name, String hash, Map<String, String> parameters) {
    return name
        + (hash.isEmpty() ? "" : "@" + hash.substring(0, Math.min(12, hash.length())))
        + (parameters.isEmpty() ? "" : parameters);
  }

  @Override
  public String toString() {
    return formatModule(name, artifactHash, parameters)
        + components.stream().map(component -> "+" + component).collect(Collectors.joining());
  }
}
