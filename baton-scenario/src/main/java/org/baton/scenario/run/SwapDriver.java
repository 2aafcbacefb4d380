package org.baton.scenario.run;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleKind;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.checker.Fault;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.LineCodec;
import org.baton.scenario.control.MemberNames;
import org.baton.scenario.control.Report;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.report.RunRecord;
import org.baton.scenario.swap.SwapPlanner;

/** Submits the requests of swap events, follows them to their outcome, and samples resources. */
final class SwapDriver {
  private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(60);

  /** How long a request whose initiator died may still turn up in the group's order. */
  private static final Duration ORPHAN_TIMEOUT = Duration.ofSeconds(5);

  /** Lets the replaced modules retire before a resource sample. */
  private static final Duration RETIREMENT_DELAY = Duration.ofMillis(500);

  private final Scenario scenario;
  private final Group group;
  private final SwapPlanner planner;
  private final MemberLauncher launcher;
  private final LiveDisplay display;
  private final AtomicInteger completedCount = new AtomicInteger();
  private final Queue<RunRecord.ResourceSample> samples = new ConcurrentLinkedQueue<>();

  SwapDriver(
      Scenario scenario,
      Group group,
      SwapPlanner planner,
      MemberLauncher launcher,
      LiveDisplay display) {
    this.scenario = scenario;
    this.group = group;
    this.planner = planner;
    this.launcher = launcher;
    this.display = display;
  }

  /**
   * Builds and signs requests, and decodes reports. The runner would otherwise link and compile
   * that code in the window of the first swap, on the members' cores.
   */
  static void warmUp(SwapPlanner planner, MemberLauncher launcher) throws IOException {
    var commands = new LineCodec<>(Command.class);
    var reports = new LineCodec<>(Report.class);
    var figures = new ModuleComparison.Figures("", 0, 0, 0, 0, 0, 0);
    for (ModuleKind kind : ModuleKind.values()) {
      SwapRequest request = launcher.authorizeRequest(planner.planSampleRequest(kind));
      var _ = commands.encode(Command.Swap.fromRequest(request));
      var comparison = new ModuleComparison(kind, 0, 0, 0, figures, figures, List.of());
      var outcome =
          new SwapRecord(
              "", "", request.modules(), SwapRecord.State.COMPLETED, 0, "", List.of(comparison));
      var _ = reports.decode(reports.encode(new Report.SwapSubmitted("", 0)));
      var _ = reports.decode(reports.encode(new Report.SwapReported(outcome, false)));
    }
  }

  /** Waits until every member knows each request's outcome. Returns false if one is stuck. */
  boolean runSwap(Occurrence occurrence, Action.Swap swap)
      throws IOException, InterruptedException {
    List<Integer> view = group.listView();
    List<Integer> initiators =
        occurrence.selector().selectInitiators(occurrence.event().selection());
    // Registration comes first, because the initiator may be on a faster machine.
    Map<String, SwapProgress> requests = new LinkedHashMap<>();
    for (int i = 0; i < swap.concurrentRequestCount(); i++) {
      String id =
          swap.id()
              + (occurrence.event().repeat().count() > 1 ? "." + occurrence.repetition() : "")
              + (swap.concurrentRequestCount() > 1 ? "/" + i : "");
      requests.put(id, group.registerSwap(id, swap.id(), initiators.get(i % initiators.size())));
    }
    List<Integer> faultyIndexes =
        swap.isFaulty()
            ? occurrence.selector().withNextSeed().selectMembers(swap.faultyTargets())
            : List.of();
    submitRequests(
        occurrence,
        planner.planRequest(swap, occurrence.repetition(), view.size(), faultyIndexes),
        requests);
    boolean ended = true;
    for (var request : requests.entrySet()) {
      ended &= awaitOutcome(request.getValue());
      reportOutcome(request.getKey(), request.getValue());
    }
    return ended;
  }

  /** Signs all requests before it submits any, so that they are really concurrent. */
  private void submitRequests(
      Occurrence occurrence, SwapRequest template, Map<String, SwapProgress> requests) {
    Map<Command.Swap, MemberProcess> commands = new LinkedHashMap<>();
    requests.forEach(
        (id, progress) -> {
          String initiator = MemberNames.formatName(progress.initiatorIndex);
          display.printEvent("%s: %s requests %s", id, initiator, describeModules(template));
          group
              .findProcess(progress.initiatorIndex)
              .ifPresent(
                  process ->
                      commands.put(
                          Command.Swap.fromRequest(launcher.authorizeRequest(template.withId(id))),
                          process));
        });
    commands.forEach(
        (command, process) -> {
          occurrence.logFault(Fault.Kind.SWAP, process.getIndex(), command.id());
          process.sendCommand(command);
        });
  }

  private static String describeModules(SwapRequest request) {
    return request.modules().stream()
        .map(module -> LiveDisplay.formatName(module.kind()) + " -> " + module)
        .collect(Collectors.joining(", "));
  }

  private boolean awaitOutcome(SwapProgress progress) throws InterruptedException {
    BooleanSupplier settled = () -> progress.isSettled(group.listLocalView());
    BooleanSupplier orphaned =
        () ->
            group.listLocalView().isEmpty()
                || (!progress.isOrdered() && !group.listView().contains(progress.initiatorIndex));
    return group.waitUntil(settled, ORPHAN_TIMEOUT)
        || group.waitUntil(
            () -> settled.getAsBoolean() || orphaned.getAsBoolean(), OUTCOME_TIMEOUT);
  }

  private void reportOutcome(String id, SwapProgress progress) throws InterruptedException {
    SwapRecord outcome = progress.outcome.orElse(null);
    if (outcome == null) {
      display.printEvent("%s has no outcome", id);
    } else if (outcome.state() == SwapRecord.State.COMPLETED) {
      long nowNanos = System.nanoTime();
      display.printEvent(
          "%s completed on %d members in %d ms",
          id,
          progress.activatedIndexes.size(),
          (nowNanos - progress.submittedNanos.orElse(progress.registeredNanos)) / 1_000_000);
      sampleResources(completedCount.incrementAndGet());
    } else {
      display.printEvent(
          "%s %s: %s", id, LiveDisplay.formatName(outcome.state()), outcome.reason());
    }
  }

  /** Samples every member, if a resource limit refers to {@code swapCount} completed swaps. */
  void sampleResources(int swapCount) throws InterruptedException {
    if (scenario.limits().resourceGrowth().stream()
        .noneMatch(g -> g.baselineSwapCount() == swapCount || g.finalSwapCount() == swapCount)) {
      return;
    }
    Thread.sleep(RETIREMENT_DELAY);
    display.printEvent("sample resources after %d swaps", swapCount);
    group.broadcastCommand(new Command.SampleResources(swapCount));
    for (MemberProcess process : group.listLiveProcesses()) {
      Supplier<Optional<RunRecord.ResourceSample>> sample =
          () ->
              process
                  .findLastReport(Report.Resources.class)
                  .map(Report.Resources::sample)
                  .filter(last -> last.swapCount() == swapCount);
      group.waitUntil(() -> sample.get().isPresent() || !process.isLive(), OUTCOME_TIMEOUT);
      sample.get().ifPresent(samples::add);
    }
  }

  List<RunRecord.ResourceSample> getResourceSamples() {
    return List.copyOf(samples);
  }
}
