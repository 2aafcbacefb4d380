package org.baton.api;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.UUID;

/**
 * A request to replace one or several modules atomically.
 *
 * @param id identifies the swap in events and in the history; a repeated request runs only once,
 *     and another request with its id is rejected
 * @param modules at most one per kind; empty for {@link Mode#ROLLBACK}
 * @param artifacts the jars that {@code modules} name
 * @param authorization an operator's signature from {@link Credentials#sign}, which a group with
 *     credentials requires; otherwise empty
 */
public record SwapRequest(
    String id,
    Mode mode,
    List<ModuleSpec> modules,
    List<Artifact> artifacts,
    String authorization) {
  public enum Mode {
    /** Prepares the modules, runs their trial, and activates them. */
    SWAP,
    /** Prepares the modules and runs their trial, but activates nothing. */
    DRY_RUN,
    /** Reinstalls the modules that the last swap replaced. A second rollback is rejected. */
    ROLLBACK
  }

  public SwapRequest {
    if (requireNonNull(id, "id").isEmpty()) {
      throw new IllegalArgumentException("id is empty");
    }
    requireNonNull(mode, "mode");
    requireNonNull(authorization, "authorization");
    modules = List.copyOf(modules);
    artifacts = List.copyOf(artifacts);
    if (modules.isEmpty() != (mode == Mode.ROLLBACK)) {
      throw new IllegalArgumentException(
          "mode " + mode + " cannot have " + modules.size() + " modules");
    }
    if (modules.stream().map(ModuleSpec::kind).distinct().count() != modules.size()) {
      throw new IllegalArgumentException("modules " + modules + " repeat a module kind");
    }
  }

  public static SwapRequest of(ModuleSpec... modules) {
    return new SwapRequest(
        UUID.randomUUID().toString(), Mode.SWAP, List.of(modules), List.of(), "");
  }

  public static SwapRequest rollback() {
    return new SwapRequest(UUID.randomUUID().toString(), Mode.ROLLBACK, List.of(), List.of(), "");
  }

  /** Returns the {@linkplain ModuleSpec#listParts parts} of all modules. */
  public List<ModuleSpec> listParts() {
    return modules.stream().flatMap(module -> module.listParts().stream()).toList();
  }

  public SwapRequest withId(String newId) {
    return new SwapRequest(newId, mode, modules, artifacts, authorization);
  }

  public SwapRequest withArtifacts(Artifact... jars) {
    return new SwapRequest(id, mode, modules, List.of(jars), authorization);
  }

  public SwapRequest asDryRun() {
    return new SwapRequest(id, Mode.DRY_RUN, modules, artifacts, authorization);
  }
}
