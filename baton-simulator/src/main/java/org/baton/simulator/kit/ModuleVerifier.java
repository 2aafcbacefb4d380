package org.baton.simulator.kit;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;

/** Verifies one module. Thread-safe if the module keeps no static state, as the SPI requires. */
public final class ModuleVerifier {
  private static final int MIN_GROUP_SIZE = 3;

  private final ModuleFactory factory;
  private final Map<String, String> parameters;

  public ModuleVerifier(ModuleFactory factory, Map<String, String> parameters) {
    ModuleDescription module = factory.describe();
    if (module.maxGroupSize() < MIN_GROUP_SIZE) {
      throw new IllegalArgumentException(
          "module %s has maxGroupSize %d, but verification needs %d members"
              .formatted(module.name(), module.maxGroupSize(), MIN_GROUP_SIZE));
    }
    this.factory = factory;
    this.parameters = Map.copyOf(parameters);
  }

  /**
   * Runs the contract checks, repeats them to check determinism, and then runs the seed's random
   * faults with swaps to and from the module. Stops at the first of these that fails.
   *
   * @param traceOutput receives the lines of the trace, or is null
   */
  public Outcome verify(long seed, @Nullable Consumer<String> traceOutput) {
    int drawnSize = RunSettings.draw(seed, 0).cluster().memberCount();
    RunSettings settings =
        RunSettings.draw(seed, Math.min(drawnSize, factory.describe().maxGroupSize()));
    Outcome contract = checkContract(seed, settings, traceOutput);
    if (!contract.passed()) {
      return contract;
    }
    if (checkContract(seed, settings, null).traceHash() != contract.traceHash()) {
      Violation violation =
          new Violation(
              "determinism",
              "two runs of the seed differ; look for static state, identity hash codes, the"
                  + " iteration order of Set.of or Map.of, or time and randomness from the JDK");
      return new Outcome(seed, List.of(violation), contract.totals(), contract.traceHash());
    }
    Outcome faults =
        HandlerWatchdog.run(
            new Simulation(seed, settings.cluster(), traceOutput),
            cluster -> RandomRun.runWithModule(cluster, settings, factory, parameters));
    faults.totals().addAll(contract.totals());
    return faults;
  }

  /** The other modules have their default parameters, so that only the subject can be at fault. */
  private Outcome checkContract(
      long seed, RunSettings settings, @Nullable Consumer<String> traceOutput) {
    List<ModuleSpec> modules =
        settings.cluster().modules().stream().map(it -> it.withParameters(Map.of())).toList();
    ClusterSettings group =
        ClusterSettings.of(settings.cluster().memberCount()).withModules(modules);
    return HandlerWatchdog.run(
        new Simulation(seed, group, traceOutput),
        cluster -> new ContractRun(cluster, factory, parameters).run());
  }
}
