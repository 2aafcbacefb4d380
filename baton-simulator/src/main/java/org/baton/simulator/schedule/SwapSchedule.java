package org.baton.simulator.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.SeededRandom;
import org.jspecify.annotations.Nullable;

/** Requests swaps at random times: of one or several modules, and some that must not succeed. */
final class SwapSchedule {
  private static final String UNKNOWN_PARAMETER = "no_such_parameter";

  private record Favorite(List<ModuleSpec> variants, List<Artifact> jars) {}

  private final Cluster cluster;
  private final SeededRandom random;
  private final Duration meanInterval;
  private @Nullable Favorite favorite;
  private CompletableFuture<?> lastResult = CompletableFuture.completedFuture(null);

  SwapSchedule(Cluster cluster, RunSettings settings) {
    this.cluster = cluster;
    this.random = cluster.getWorld().splitRandom();
    this.meanInterval = settings.meanSwapInterval();
  }

  /** Makes most requests swap to one of {@code variants}, which are of one kind, or from it. */
  void favor(List<ModuleSpec> variants, List<Artifact> jars) {
    favorite = new Favorite(variants, jars);
  }

  static ModuleSpec drawModule(SeededRandom random, ModuleKind kind, int groupSize) {
    ModuleSpec module = random.choose(ModuleCatalog.listBuiltIn(kind, groupSize));
    if (kind == ModuleKind.FAILURE_DETECTOR && random.nextBoolean(0.4)) {
      long timeoutMillis = Math.round(random.nextLogUniform(100, 30_000));
      return module.withParameters(Map.of("timeout_ms", Long.toString(timeoutMillis)));
    }
    return module;
  }

  /**
   * Reports faults of the built-in modules, which the stack would otherwise mask. Without severe
   * faults, it also reports a rollback, since then the stack has no reason to blame a module.
   */
  void checkModuleHealth(boolean forbidsRollback) {
    if (cluster.sumCounter("module_faults") > 0) {
      cluster.reportViolation("module_fault", "a running module threw or broke a contract");
    }
    for (SwapRecord swap : cluster.listSwapOutcomes()) {
      boolean trialThrew =
          swap.state() == SwapRecord.State.ABORTED
              && swap.reason().contains(" failed ")
              && !swap.reason().contains(UNKNOWN_PARAMETER);
      if (trialThrew || (forbidsRollback && swap.state() == SwapRecord.State.ROLLED_BACK)) {
        cluster.reportViolation("module_fault", swap.state() + " " + swap.reason());
      }
    }
  }

  void scheduleUntil(long endNanos) {
    long delayNanos = random.nextExponential((double) meanInterval.toNanos());
    if (cluster.getWorld().getNanos() + delayNanos < endNanos) {
      cluster.schedule(
          delayNanos,
          () -> {
            // A request during another swap is only rejected, so most wait for the next turn.
            if (lastResult.isDone() || random.nextBoolean(0.2)) {
              requestSwaps();
            }
            scheduleUntil(endNanos);
          });
    }
  }

  /** Several members may submit at once: different requests, or the same one. */
  private void requestSwaps() {
    List<SimulatedMember> candidates =
        cluster.listActive().stream().filter(SimulatedMember::canCall).toList();
    SwapRequest request = drawRequest();
    for (SimulatedMember member : random.sample(candidates, random.nextBoolean(0.15) ? 3 : 1)) {
      lastResult = member.swap(request);
      if (random.nextBoolean(0.8)) {
        request = drawRequest();
      }
    }
  }

  private SwapRequest drawRequest() {
    if (favorite != null && random.nextBoolean(0.8)) {
      ModuleSpec module = random.choose(favorite.variants());
      ModuleSpec other = drawModule(random, module.kind(), cluster.getMembers().size());
      return random.nextBoolean(0.6)
          ? cluster.createSwap(
              SwapRequest.Mode.SWAP, List.of(module), favorite.jars().toArray(Artifact[]::new))
          : cluster.createSwap(SwapRequest.Mode.SWAP, List.of(other));
    }
    if (random.nextBoolean(0.1)) {
      return cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of());
    }
    List<Artifact> jars = new ArrayList<>();
    List<ModuleSpec> modules = new ArrayList<>();
    int kindCount = random.choose(List.of(1, 1, 1, 2, 3));
    for (ModuleKind kind : random.sample(List.of(ModuleKind.values()), kindCount)) {
      ModuleSpec module = drawModule(random, kind, cluster.getMembers().size());
      if (random.nextBoolean(0.03)) {
        module = module.withParameters(Map.of(UNKNOWN_PARAMETER, "1"));
      }
      if (random.nextBoolean(0.25)) {
        jars.add(cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories()));
        module =
            jars.getLast().selectModule(kind, module.name()).withParameters(module.parameters());
      }
      modules.add(module);
    }
    return cluster.createSwap(
        random.nextBoolean(0.1) ? SwapRequest.Mode.DRY_RUN : SwapRequest.Mode.SWAP,
        modules,
        jars.toArray(Artifact[]::new));
  }
}
