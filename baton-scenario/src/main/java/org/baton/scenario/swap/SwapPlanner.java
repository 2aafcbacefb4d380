package org.baton.scenario.swap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.scenario.control.MemberNames;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario;
import org.baton.spi.ModuleFactory;

/** Chooses the modules that a swap event stands for, and builds the request. Thread-safe. */
public final class SwapPlanner {
  private static final String NEXT = "next";
  private static final String SAME = "same";
  private static final String NEW_ARTIFACT = "new_artifact";
  private static final String INITIALIZATION_FAILURE = "initialization_failure";
  private static final String MISSING_ARTIFACT = "missing_artifact";
  private static final String NO_PROGRESS = "no_progress";
  private static final String SLOW = "slow";
  private static final Set<String> KEYWORDS =
      Set.of(NEXT, SAME, NEW_ARTIFACT, INITIALIZATION_FAILURE, MISSING_ARTIFACT, NO_PROGRESS, SLOW);

  private final List<ModuleFactory> factories =
      ServiceLoader.load(ModuleFactory.class).stream().map(ServiceLoader.Provider::get).toList();
  // The last algorithm of each kind that was active, whether from a jar or from the class path.
  private final Map<ModuleKind, ModuleSpec> activeModules = new ConcurrentHashMap<>();
  private final List<Path> classPathDirectories;

  /**
   * Checks every module name in {@code scenario}.
   *
   * @param classPathDirectories by member index, a directory that is on that member's class path
   */
  public SwapPlanner(Scenario scenario, List<Path> classPathDirectories) {
    this.classPathDirectories = classPathDirectories;
    recordActivation(
        MemberConfig.builder("-", "-:0").memoryOnly().disableSecurity().build().modules());
    scenario.modules().forEach(this::getFactory);
    scenario.modules().forEach((kind, name) -> activeModules.put(kind, ModuleSpec.of(kind, name)));
    for (Event event : scenario.events()) {
      if (event.action() instanceof Action.Swap swap
          && swap.implementation().equals(SLOW)
          && !swap.moduleCycle().equals(List.of(List.of(ModuleKind.TOTAL_ORDER)))) {
        throw new IllegalArgumentException(
            "the implementation 'slow' needs the module total_order");
      }
      if (event.action() instanceof Action.Swap swap && !KEYWORDS.contains(swap.implementation())) {
        swap.moduleCycle().stream()
            .flatMap(List::stream)
            .forEach(kind -> getFactory(kind, swap.implementation()));
      }
    }
  }

  public void recordActivation(List<ModuleSpec> modules) {
    modules.stream()
        .filter(module -> !module.name().equals(FaultyFactory.NAME))
        .forEach(module -> activeModules.put(module.kind(), module));
  }

  /** Returns the unsigned request for one repetition of {@code swap}. */
  public SwapRequest planRequest(
      Action.Swap swap, int repetition, int groupSize, List<Integer> faultyIndexes)
      throws IOException {
    List<ModuleSpec> modules = new ArrayList<>();
    List<Artifact> jars = new ArrayList<>();
    if (swap.implementation().equals(MISSING_ARTIFACT)) {
      registerFaultyFactories(faultyIndexes);
    }
    for (ModuleKind kind : swap.getModules(repetition)) {
      ModuleSpec active = Objects.requireNonNull(activeModules.get(kind));
      Class<?> algorithm = getFactory(kind, active.name()).getClass();
      ModuleSpec module = planModule(swap, active, algorithm, groupSize, faultyIndexes);
      boolean faulty = module.name().equals(FaultyFactory.NAME);
      if (swap.implementation().equals(NEW_ARTIFACT)
          || (faulty && !swap.implementation().equals(MISSING_ARTIFACT))) {
        Class<?> factory =
            swap.implementation().equals(SLOW)
                ? FaultyFactory.OfSlowOrder.class
                : faulty ? FaultyFactory.selectClass(kind) : algorithm;
        Artifact jar = ModuleJars.buildJar(factory, algorithm, swap.id() + "." + repetition);
        jars.add(jar);
        module = jar.selectModule(kind, module.name()).withParameters(module.parameters());
      }
      modules.add(module);
    }
    return new SwapRequest(swap.id(), SwapRequest.Mode.SWAP, modules, jars, "");
  }

  /** Returns an unsigned request with a jar of the active module of {@code kind}. */
  public SwapRequest planSampleRequest(ModuleKind kind) throws IOException {
    String name = Objects.requireNonNull(activeModules.get(kind)).name();
    Class<?> algorithm = getFactory(kind, name).getClass();
    Artifact jar = ModuleJars.buildJar(algorithm, algorithm, "sample");
    return SwapRequest.of(jar.selectModule(kind, name)).withArtifacts(jar);
  }

  private ModuleSpec planModule(
      Action.Swap swap,
      ModuleSpec active,
      Class<?> algorithm,
      int groupSize,
      List<Integer> faultyIndexes) {
    Map<String, String> parameters = new HashMap<>(swap.parameters());
    String name =
        switch (swap.implementation()) {
          case NEXT -> selectNextAlgorithm(active, groupSize);
          case SAME, NEW_ARTIFACT -> {
            active.parameters().forEach(parameters::putIfAbsent);
            yield active.name();
          }
          case INITIALIZATION_FAILURE -> {
            parameters.put(FaultyFactory.DELEGATE, algorithm.getName());
            parameters.put(
                FaultyFactory.FAILING_MEMBERS,
                String.join(",", faultyIndexes.stream().map(MemberNames::formatName).toList()));
            yield FaultyFactory.NAME;
          }
          case MISSING_ARTIFACT -> {
            parameters.put(FaultyFactory.DELEGATE, algorithm.getName());
            yield FaultyFactory.NAME;
          }
          case NO_PROGRESS -> {
            parameters.clear();
            yield FaultyFactory.NAME;
          }
          case SLOW -> FaultyFactory.NAME;
          default -> swap.implementation();
        };
    return ModuleSpec.of(active.kind(), name).withParameters(parameters);
  }

  private String selectNextAlgorithm(ModuleSpec active, int groupSize) {
    List<ModuleDescription> algorithms = listAlgorithms(active.kind());
    int activeIndex = algorithms.indexOf(getFactory(active.kind(), active.name()).describe());
    for (int step = 1; step < algorithms.size(); step++) {
      ModuleDescription candidate = algorithms.get((activeIndex + step) % algorithms.size());
      if (candidate.maxGroupSize() >= groupSize) {
        return candidate.name();
      }
    }
    throw new IllegalArgumentException(
        "implementation next: only %s suits %d members".formatted(active.name(), groupSize));
  }

  /** Puts a working module on the class path of every member but {@code excludedIndexes}. */
  private void registerFaultyFactories(List<Integer> excludedIndexes) throws IOException {
    List<String> classNames =
        Stream.of(ModuleKind.values()).map(FaultyFactory::selectClass).map(Class::getName).toList();
    for (int index = 0; index < classPathDirectories.size(); index++) {
      Path file = classPathDirectories.get(index).resolve(ModuleJars.SERVICE_FILE);
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      Files.write(file, excludedIndexes.contains(index) ? List.of() : classNames);
    }
  }

  private List<ModuleDescription> listAlgorithms(ModuleKind kind) {
    return factories.stream().map(ModuleFactory::describe).filter(d -> d.kind() == kind).toList();
  }

  private ModuleFactory getFactory(ModuleKind kind, String name) {
    for (ModuleFactory factory : factories) {
      if (factory.describe().kind() == kind && factory.describe().name().equals(name)) {
        return factory;
      }
    }
    List<String> names = listAlgorithms(kind).stream().map(ModuleDescription::name).toList();
    throw new IllegalArgumentException(
        "no %s module is named '%s'; the choices are %s"
            .formatted(kind.name().toLowerCase(Locale.ROOT), name, String.join(", ", names)));
  }
}
