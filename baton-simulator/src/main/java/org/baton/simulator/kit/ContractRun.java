package org.baton.simulator.kit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.Trace;

/**
 * Checks what the invariants cannot show. The stack masks a bad module by repair, recovery and
 * rollback, so this script watches for those in periods without faults, between single faults.
 */
final class ContractRun {
  private static final Duration MAX_LATENCY = Duration.ofMillis(100);
  private static final int MAX_FRAMES_PER_MEMBER_PER_SECOND = 5000;
  private static final Workload.Settings LOAD = new Workload.Settings(50, 4, 2, 1000, 0, 0);

  /** Gives one instance thousands of blocks, which is affordable in small groups. */
  private static final Workload.Settings BUSY_LOAD = Workload.Settings.steady(2000);

  private static final int MAX_BUSY_GROUP_SIZE = 8;
  private static final int COMPONENT_SWAP_COUNT = 3;

  /** Just below the silence at which the stack evicts, and so replaces the instance. */
  private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(2);

  /** Long enough for a demoted member to be restored. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  /** The counters that stay constant in a healthy group, and what an increase means. */
  private enum Symptom {
    MODULE_FAULTS("an instance threw, flooded, hung or misused a service", ModuleKind.values()),
    RECOVERIES_OPENED("the log stalled, and the stack forced a recovery", ModuleKind.values()),
    BLOCKS_REPAIRED(
        "a block did not arrive on its route, and was pulled", ModuleKind.RELIABLE_MULTICAST),
    ORDERING_DEADLINES_MISSED(
        "a run was not output in time, and the leader ordered it", ModuleKind.TOTAL_ORDER),
    RUNS_RESENT(
        "a run was not ordered in time, and its sender repeated it",
        ModuleKind.RELIABLE_MULTICAST,
        ModuleKind.TOTAL_ORDER);

    final String meaning;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    final List<ModuleKind> possibleCauses;

    Symptom(String meaning, ModuleKind... possibleCauses) {
      this.possibleCauses = List.of(possibleCauses);
      this.meaning = meaning;
    }

    String getCounterName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Cluster cluster;
  private final SeededRandom random;
  private final SuspicionRecorder recorder;
  private final Subject subject;
  private final Artifact jar;
  private final ModuleSpec module;

  ContractRun(Cluster cluster, Subject original) {
    this.cluster = cluster;
    this.random = cluster.getWorld().splitRandom();
    this.recorder = new SuspicionRecorder(original.getMain());
    this.subject = original.wrapMain(_ -> recorder);
    this.jar = cluster.getCatalog().createJar(subject.factories());
    this.module = subject.createSpec(jar, jar);
  }

  void run() {
    cluster.forbidEvictions();
    cluster.getWorkload().start(LOAD);
    cluster.runFor(Duration.ofMillis(500));
    swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module), jar));
    // The group needs up to 4 s to roll back a module that fails without throwing.
    checkHealthyPeriod("after the swap", Duration.ofNanos(random.nextNanos(7000, 30_000)));

    cluster.getWorkload().stop();
    checkHealthyPeriod("without traffic", Duration.ofSeconds(1));
    cluster.getWorkload().start(LOAD);
    checkHealthyPeriod("after an idle period", Duration.ofMillis(500));

    checkPause();
    checkCrash();

    int groupSize = cluster.getMembers().size();
    ModuleSpec builtIn = random.choose(ModuleCatalog.listBuiltIn(module.kind(), groupSize));
    swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(builtIn)));
    swap(cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of()));
    checkHealthyPeriod("after a swap back to it", Duration.ofSeconds(1));
    if (groupSize <= MAX_BUSY_GROUP_SIZE) {
      cluster.getWorkload().stop();
      cluster.getWorkload().start(BUSY_LOAD);
      // The limits of a healthy period assume the light load.
      cluster.runFor(Duration.ofSeconds(5));
      checkNoRollback();
    }
  }

  /** Replaces the components by equal ones, while requests to them are outstanding. */
  void checkComponentSwaps() {
    if (module.components().isEmpty()) {
      return;
    }
    Map<Symptom, Long> counts = countSymptoms();
    for (int swapIndex = 0; swapIndex < COMPONENT_SWAP_COUNT; swapIndex++) {
      Artifact copy = cluster.getCatalog().createJar(subject.factories());
      swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(subject.createSpec(jar, copy)), copy));
      cluster.runFor(Duration.ofMillis(400));
    }
    checkNoRollback();
    checkSymptoms(counts, "after a swap of its components (see onProviderReplaced), ");
  }

  private void checkPause() {
    cluster.getFaults().pause(chooseMember(), Duration.ofSeconds(1));
    cluster.runFor(SETTLING_TIME.plusSeconds(1));
    checkHealthyPeriod("after a 1 s pause", Duration.ofSeconds(1));
  }

  private void checkCrash() {
    SimulatedMember crashed = chooseMember();
    cluster.getFaults().crash(crashed, true);
    if (module.kind() == ModuleKind.FAILURE_DETECTOR
        && !cluster.runUntil(() -> isSuspected(crashed), DETECTION_TIMEOUT)) {
      throw cluster.abort(
          "detector_completeness",
          "no member suspected %s within %d s of its crash"
              .formatted(crashed, DETECTION_TIMEOUT.toSeconds()));
    }
    cluster.runFor(SETTLING_TIME);
    checkHealthyPeriod("after a crash", Duration.ofSeconds(1));
    SimulatedMember joiner = cluster.getFaults().restart(crashed);
    cluster.runUntil(joiner::isActive, SETTLING_TIME);
    cluster.runFor(Duration.ofSeconds(1));
    checkHealthyPeriod("after a join", Duration.ofSeconds(1));
  }

  private void swap(SwapRequest request) {
    SwapRecord result = cluster.await(random.choose(cluster.listActive()).swap(request));
    if (result.state() != SwapRecord.State.COMPLETED) {
      throw cluster.abort(
          "swap_completes",
          "the swap to %s was %s: %s".formatted(result.modules(), result.state(), result.reason()));
    }
  }

  private void checkHealthyPeriod(String period, Duration duration) {
    Map<Symptom, Long> counts = countSymptoms();
    long frameCount = cluster.getWorld().getNetwork().getFrameCount();
    takeMaxLatency();
    recorder.takeSuspicions();
    cluster.print(Trace.SIMULATOR, "checks the period " + period);
    cluster.runFor(duration);

    String prefix = "in %d ms without faults %s, ".formatted(duration.toMillis(), period);
    checkNoRollback();
    checkAccuracy(prefix);
    checkSymptoms(counts, prefix);
    Duration latency = takeMaxLatency();
    if (latency.compareTo(MAX_LATENCY) > 0) {
      throw cluster.abort(
          "bounded_latency",
          "%sa message took %d ms; the limit is %d ms"
              .formatted(prefix, latency.toMillis(), MAX_LATENCY.toMillis()));
    }
    checkFrameRate(prefix, cluster.getWorld().getNetwork().getFrameCount() - frameCount, duration);
    cluster.getTotals().add("checks", "healthy_periods", 1);
  }

  private Map<Symptom, Long> countSymptoms() {
    Map<Symptom, Long> counts = new EnumMap<>(Symptom.class);
    for (Symptom symptom : Symptom.values()) {
      if (symptom.possibleCauses.contains(module.kind())) {
        counts.put(symptom, cluster.sumCounter(symptom.getCounterName()));
      }
    }
    return counts;
  }

  private void checkSymptoms(Map<Symptom, Long> counts, String prefix) {
    counts.forEach(
        (symptom, count) -> {
          long increase = cluster.sumCounter(symptom.getCounterName()) - count;
          if (increase > 0) {
            throw cluster.abort(
                "no_" + symptom.getCounterName(),
                prefix + symptom.meaning + " (count: " + increase + ")");
          }
        });
  }

  private void checkNoRollback() {
    for (SwapRecord swap : cluster.listSwapOutcomes()) {
      if (swap.state() == SwapRecord.State.ROLLED_BACK) {
        throw cluster.abort("no_rollback", "the group rolled it back: " + swap.reason());
      }
    }
  }

  private void checkAccuracy(String prefix) {
    List<String> suspicions = new ArrayList<>(recorder.takeSuspicions());
    cluster.listRunning().stream()
        .filter(this::isSuspected)
        .forEach(member -> suspicions.add(member + " was still suspected"));
    if (!suspicions.isEmpty()) {
      throw cluster.abort("detector_accuracy", prefix + suspicions.getFirst());
    }
  }

  private void checkFrameRate(String prefix, long frameCount, Duration duration) {
    long rate = 1000 * frameCount / duration.toMillis() / cluster.listRunning().size();
    if (rate > MAX_FRAMES_PER_MEMBER_PER_SECOND) {
      throw cluster.abort(
          "bounded_traffic",
          "%seach member sent %d frames per second; the limit is %d"
              .formatted(prefix, rate, MAX_FRAMES_PER_MEMBER_PER_SECOND));
    }
  }

  private boolean isSuspected(SimulatedMember member) {
    return cluster.listRunning().stream()
        .anyMatch(observer -> recorder.getSuspects(observer.getSelf()).contains(member.getSelf()));
  }

  private Duration takeMaxLatency() {
    long maxNanos = 0;
    for (SimulatedMember member : cluster.listRunning()) {
      maxNanos = Math.max(maxNanos, member.getApplication().takeMaxLatencyNanos());
    }
    return Duration.ofNanos(maxNanos);
  }

  private SimulatedMember chooseMember() {
    return random.nextBoolean(0.5)
        ? cluster.listCoordinators().getFirst()
        : random.choose(cluster.listActive());
  }
}
