package org.baton.api;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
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
 * @param shadow see {@link #withShadow}
 * @param declaredLatency see {@link #withDeclaredLatency}
 * @param expectedModules see {@link #withExpectedModules}
 */
public record SwapRequest(
    String id,
    Mode mode,
    List<ModuleSpec> modules,
    List<Artifact> artifacts,
    String authorization,
    Duration shadow,
    Duration declaredLatency,
    List<ModuleSpec> expectedModules) {
  public static final Duration MAX_SHADOW = Duration.ofMinutes(10);
  public static final Duration MAX_DECLARED_LATENCY = Duration.ofSeconds(1);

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
    expectedModules = List.copyOf(expectedModules);
    if (modules.isEmpty() != (mode == Mode.ROLLBACK)) {
      throw new IllegalArgumentException(
          "mode " + mode + " cannot have " + modules.size() + " modules");
    }
    if (modules.stream().map(ModuleSpec::kind).distinct().count() != modules.size()) {
      throw new IllegalArgumentException("modules " + modules + " repeat a module kind");
    }
    requireInRange("shadow", shadow, MAX_SHADOW);
    requireInRange("declaredLatency", declaredLatency, MAX_DECLARED_LATENCY);
  }

  public SwapRequest(
      String id,
      Mode mode,
      List<ModuleSpec> modules,
      List<Artifact> artifacts,
      String authorization) {
    this(id, mode, modules, artifacts, authorization, Duration.ZERO, Duration.ZERO);
  }

  public SwapRequest(
      String id,
      Mode mode,
      List<ModuleSpec> modules,
      List<Artifact> artifacts,
      String authorization,
      Duration shadow,
      Duration declaredLatency) {
    this(id, mode, modules, artifacts, authorization, shadow, declaredLatency, List.of());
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
    return new SwapRequest(
        newId, mode, modules, artifacts, authorization, shadow, declaredLatency, expectedModules);
  }

  public SwapRequest withArtifacts(Artifact... jars) {
    return new SwapRequest(
        id, mode, modules, List.of(jars), authorization, shadow, declaredLatency, expectedModules);
  }

  public SwapRequest asDryRun() {
    return new SwapRequest(
        id,
        Mode.DRY_RUN,
        modules,
        artifacts,
        authorization,
        shadow,
        declaredLatency,
        expectedModules);
  }

  /**
   * Compares the modules with the active ones for at least {@code duration}, before they pass their
   * trial. It needs feature level 2.
   */
  public SwapRequest withShadow(Duration duration) {
    return new SwapRequest(
        id, mode, modules, artifacts, authorization, duration, declaredLatency, expectedModules);
  }

  /**
   * Accepts that the order or the multicast module adds {@code latency} on purpose, in its trial
   * and its probation. It needs feature level 2.
   */
  public SwapRequest withDeclaredLatency(Duration latency) {
    return new SwapRequest(
        id, mode, modules, artifacts, authorization, shadow, latency, expectedModules);
  }

  /**
   * Names the active modules from which this request was derived. The group rejects the request
   * unless all of them are still active, so it cannot undo a swap that its author has not seen.
   */
  public SwapRequest withExpectedModules(List<ModuleSpec> activeModules) {
    return new SwapRequest(
        id, mode, modules, artifacts, authorization, shadow, declaredLatency, activeModules);
  }

  public SwapRequest withAuthorization(String signature) {
    return new SwapRequest(
        id, mode, modules, artifacts, signature, shadow, declaredLatency, expectedModules);
  }

  /** Tells whether the request has a shadow or a declared latency. */
  public boolean hasComparisonSettings() {
    return shadow.isPositive() || declaredLatency.isPositive();
  }

  private static void requireInRange(String name, Duration value, Duration maximum) {
    if (requireNonNull(value, name).isNegative() || value.compareTo(maximum) > 0) {
      throw new IllegalArgumentException(
          "%s of %d ms is outside the range 0 to %d ms"
              .formatted(name, value.toMillis(), maximum.toMillis()));
    }
  }
}
