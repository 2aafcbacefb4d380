package org.baton.api;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Names one module and its settings.
 *
 * @param artifactHash the hexadecimal SHA-256 of its jar, or empty for a module on the class path
 */
public record ModuleSpec(
    ModuleKind kind, String name, Map<String, String> parameters, String artifactHash) {
  public ModuleSpec {
    requireNonNull(kind, "kind");
    requireNonNull(name, "name");
    requireNonNull(artifactHash, "artifactHash");
    parameters.forEach((key, value) -> requireNonNull(value, () -> "parameter " + key));
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
  }

  /** Names a module on the class path, with default parameters. */
  public static ModuleSpec of(ModuleKind kind, String name) {
    return new ModuleSpec(kind, name, Map.of(), "");
  }

  public ModuleSpec withParameters(Map<String, String> newParameters) {
    return new ModuleSpec(kind, name, newParameters, artifactHash);
  }

  public boolean hasArtifact() {
    return !artifactHash.isEmpty();
  }

  @Override
  public String toString() {
    return name
        + (hasArtifact()
            ? "@" + artifactHash.substring(0, Math.min(12, artifactHash.length()))
            : "")
        + (parameters.isEmpty() ? "" : parameters);
  }
}
