package org.baton.simulator.kit;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cluster.Cluster;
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

  private final Subject subject;
  private final boolean checksAgreement;

  public ModuleVerifier(ModuleFactory factory, Map<String, String> parameters) {
    this(factory, parameters, List.of(), /* allowsDisagreement= */ false);
  }

  /**
   * @param companions supplies the main module and the providers that {@code factory} runs with
   * @param allowsDisagreement overrides {@link ModuleFactory#promisesAgreement}
   */
  public ModuleVerifier(
      ModuleFactory factory,
      Map<String, String> parameters,
      List<ModuleFactory> companions,
      boolean allowsDisagreement) {
    this.subject = Subject.compose(factory, parameters, companions);
    if (subject.getMaxGroupSize() < MIN_GROUP_SIZE) {
      throw new IllegalArgumentException(
          "module %s has maxGroupSize %d, but verification needs %d members"
              .formatted(subject.name(), subject.getMaxGroupSize(), MIN_GROUP_SIZE));
    }
    this.checksAgreement =
        !allowsDisagreement
            && factory.describe().kind() == ModuleKind.TOTAL_ORDER
            && subject.factories().stream().allMatch(ModuleFactory::promisesAgreement);
  }

  /**
   * Runs the contract checks, repeats them to check determinism, and then runs the seed's random
   * faults with swaps to and from the module. Stops at the first of these that fails.
   *
   * @param traceOutput receives the lines of the trace, or is null
   */
  public Outcome verify(long seed, @Nullable Consumer<String> traceOutput) {
    int drawnSize = RunSettings.draw(seed, 0).cluster().memberCount();
    RunSettings settings = RunSettings.draw(seed, Math.min(drawnSize, subject.getMaxGroupSize()));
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
            cluster -> runFaults(cluster, settings));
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
    return HandlerWatchdog.run(new Simulation(seed, group, traceOutput), this::runContract);
  }

  /** Each node switches providers at its own point of their output, so those swaps are last. */
  private void runContract(Cluster cluster) {
    AgreementRecorder recorder = new AgreementRecorder(subject.getMain());
    ContractRun run = new ContractRun(cluster, attachRecorder(recorder));
    run.run();
    checkAgreement(cluster, recorder);
    run.checkComponentSwaps();
  }

  private void runFaults(Cluster cluster, RunSettings settings) {
    AgreementRecorder recorder = new AgreementRecorder(subject.getMain());
    Subject recorded = attachRecorder(recorder);
    Artifact jar = cluster.getCatalog().createJar(recorded.factories());
    RandomRun.runWithModule(
        cluster, settings, List.of(recorded.createSpec(jar, jar)), List.of(jar));
    checkAgreement(cluster, recorder);
  }

  private Subject attachRecorder(AgreementRecorder recorder) {
    return checksAgreement ? subject.wrapMain(_ -> recorder) : subject;
  }

  private static void checkAgreement(Cluster cluster, AgreementRecorder recorder) {
    Optional<String> disagreement = recorder.findDisagreement();
    if (disagreement.isPresent()) {
      throw cluster.abort(
          AgreementRecorder.CHECK,
          disagreement.get()
              + "; if the leader's order is meant to prevail, override promisesAgreement()");
    }
  }
}
