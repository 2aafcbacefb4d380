package org.baton.core.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.system.FixedModule;

/**
 * Which modules the group runs.
 *
 * @param lastModuleId the last id given to a module instance
 * @param installations one per {@link ModuleKind}, in its order
 * @param foundingModules the last resort when a module and its predecessor have both failed
 * @param rollbackModules what the last swap replaced, unless it has been rolled back
 * @param jarProposals the last request for each accepted jar that the voters have verified, oldest
 *     first. Its authorization is the operator's signature on the jar, which each member verifies
 * @param missCount the ordering deadlines that the order module has recently missed
 * @param missExpiry the checkpoints left until {@code missCount} returns to 0
 * @param keptJarHashes the latest jars of modules that no node could run after a restart, as after
 *     an upgrade. Nobody loads them, but their files stay in the data directories
 */
public record Deployment(
    long lastModuleId,
    List<Installation> installations,
    List<ModuleSpec> foundingModules,
    List<ModuleSpec> rollbackModules,
    List<SwapProposal> jarProposals,
    Optional<PendingSwap> pendingSwap,
    SwapHistory history,
    int missCount,
    int missExpiry,
    List<String> keptJarHashes) {
  static Deployment found(List<ModuleSpec> modules) {
    List<ModuleSpec> sorted =
        modules.stream().sorted(Comparator.comparing(ModuleSpec::kind)).toList();
    if (!sorted.stream().map(ModuleSpec::kind).toList().equals(List.of(ModuleKind.values()))) {
      throw new IllegalArgumentException("modules " + modules + " must have one of each kind");
    }
    long moduleId = FixedModule.LAST_ID;
    List<Installation> installations = new ArrayList<>();
    for (ModuleSpec spec : sorted) {
      moduleId++;
      installations.add(new Installation(spec, spec, moduleId, moduleId));
    }
    return new Deployment(
        moduleId,
        List.copyOf(installations),
        sorted,
        List.of(),
        List.of(),
        Optional.empty(),
        SwapHistory.EMPTY,
        0,
        0,
        List.of());
  }

  public Installation getInstallation(ModuleKind kind) {
    return installations.stream().filter(it -> it.spec().kind() == kind).findAny().orElseThrow();
  }

  /** Returns a number that increases with each completed swap and each rollback. */
  public long getLastInstallationId() {
    return installations.stream().mapToLong(Installation::installationId).max().orElseThrow();
  }

  public List<ModuleSpec> getModules() {
    return installations.stream().map(Installation::spec).toList();
  }

  /** Returns the modules that run, or that the group may have to start without a new upload. */
  public Set<ModuleSpec> getRetainedModules() {
    Set<ModuleSpec> retained = getAcceptedModules();
    pendingSwap.ifPresent(swap -> retained.addAll(swap.modules()));
    return retained;
  }

  /** Returns the retained modules, except for those that only the pending swap names. */
  public Set<ModuleSpec> getAcceptedModules() {
    Set<ModuleSpec> accepted = new LinkedHashSet<>(getModules());
    installations.forEach(installation -> accepted.add(installation.fallback()));
    accepted.addAll(foundingModules);
    accepted.addAll(rollbackModules);
    return accepted;
  }

  public Set<String> getRetainedJarHashes() {
    return collectJarHashes(getRetainedModules());
  }

  public Set<String> getAcceptedJarHashes() {
    return collectJarHashes(getAcceptedModules());
  }

  /** See {@link Installation#awaitsStart}. */
  public boolean awaitsStarts() {
    return installations.stream().anyMatch(Installation::awaitsStart);
  }

  public static Set<String> collectJarHashes(Collection<ModuleSpec> modules) {
    return modules.stream()
        .flatMap(module -> module.listArtifactHashes().stream())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns the verified and the pending request that name the jar with this hash. */
  public List<SwapRequest> listJarRequests(String hash) {
    return Stream.concat(jarProposals.stream(), pendingSwap.map(PendingSwap::proposal).stream())
        .filter(proposal -> proposal.listJarHashes().contains(hash))
        .map(SwapProposal::toRequest)
        .toList();
  }
}
