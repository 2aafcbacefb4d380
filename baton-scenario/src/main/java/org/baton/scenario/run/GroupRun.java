package org.baton.scenario.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.SwapRequest;
import org.baton.checker.FaultLog;
import org.baton.runtime.memory.NodeDirectory;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.Report;
import org.baton.scenario.deployment.Deployment;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.linux.Signal;
import org.baton.scenario.network.Testbed;
import org.baton.scenario.report.RunDirectory;
import org.baton.scenario.report.RunRecord;
import org.baton.scenario.swap.SwapPlanner;
import org.baton.scenario.workload.Workload;

/** The life of one group: it forms, carries the load and the events, drains, and exits. */
final class GroupRun {
  /** Bounds the wait for the next member to warm up or join, not for the whole group. */
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(10);
  private static final int START_CONCURRENCY =
      Math.max(4, Runtime.getRuntime().availableProcessors());

  private final RunOptions options;
  private final Workload workload;
  private final Scenario scenario;
  private final Deployment deployment;
  private final IntFunction<List<String>> jvmOptions;
  private final LiveDisplay display;

  /** {@code jvmOptions} gives the additional options of each member index. */
  GroupRun(
      RunOptions options,
      Workload workload,
      Deployment deployment,
      IntFunction<List<String>> jvmOptions,
      PrintWriter output) {
    this.options = options;
    this.workload = workload;
    this.deployment = deployment;
    this.jvmOptions = jvmOptions;
    scenario = workload.scenario();
    display = new LiveDisplay(output);
  }

  /** Writes the run's directory, and returns the events that fired, at their real times. */
  List<Event> execute(
      RunDirectory directory, List<Event> events, Scenario.Subscribers subscriberSettings)
      throws IOException, InterruptedException {
    try (var cleanup = new Cleanup()) {
      // Holds the private keys, which do not belong in the results.
      Path scratchDirectory = cleanup.createTemporaryDirectory();
      int indexCount = TargetSelector.countIndexes(scenario);
      var planner =
          new SwapPlanner(
              scenario,
              IntStream.range(0, indexCount)
                  .mapToObj(index -> MemberLauncher.getClassPathDirectory(scratchDirectory, index))
                  .toList());
      Testbed testbed = cleanup.register(deployment.openTestbed(indexCount));
      Files.createDirectories(directory.path());
      Files.write(directory.getScenarioFile(), Files.readAllBytes(options.scenarioFile()));
      var launcher =
          new MemberLauncher(
              workload, options, directory, deployment, testbed, scratchDirectory, jvmOptions);
      cleanup.register(GroupRun::deleteAbandonedSharedMemory);
      Group group =
          cleanup.register(new Group(launcher, deployment, display, planner::recordActivation));
      prepareProcesses(group, listSpares(indexCount, launcher));
      deployment.awaitFounder();
      formGroup(group);
      var subscribers = cleanup.register(new SubscriberProcesses(subscriberSettings));
      subscribers.startProcesses(launcher, deployment);
      warmUp(events, launcher, planner);
      var swaps = new SwapDriver(scenario, group, planner, launcher, display);
      List<Event> firedEvents = runLoad(directory, events, group, testbed, swaps, subscribers);
      group.stopFinishedMembers();
      return firedEvents;
    }
  }

  /** Killed members leave their node's file behind. */
  private static void deleteAbandonedSharedMemory() throws IOException {
    Path directory = Path.of("/dev/shm");
    if (Files.isDirectory(directory)) {
      NodeDirectory.deleteAbandoned(directory);
    }
  }

  /** Returns the initial members, then a spare process for each index that may start later. */
  private List<Group.Spare> listSpares(int indexCount, MemberLauncher launcher) {
    List<Action> actions = scenario.events().stream().map(Event::action).toList();
    boolean hasDowngrade = actions.contains(new Action.Upgrade(Action.Build.OLD));
    boolean hasRestart =
        hasDowngrade || actions.stream().anyMatch(Action.Restart.class::isInstance);
    boolean hasUpgrade = actions.contains(new Action.Upgrade(Action.Build.NEW));
    List<Group.Spare> spares =
        new ArrayList<>(listLocalSpares(0, scenario.members(), Action.Build.OLD));
    if (workload.needsWarmUp() && !launcher.isCrowded()) {
      spares.addAll(
          listLocalSpares(hasRestart ? 0 : scenario.members(), indexCount, Action.Build.OLD));
      spares.addAll(listLocalSpares(0, hasUpgrade ? indexCount : 0, Action.Build.NEW));
      // A host that has gone back is upgraded a second time.
      spares.addAll(listLocalSpares(0, hasDowngrade ? indexCount : 0, Action.Build.NEW));
    }
    return spares;
  }

  private List<Group.Spare> listLocalSpares(int firstIndex, int endIndex, Action.Build build) {
    return IntStream.range(firstIndex, endIndex)
        .filter(deployment::isLocal)
        .mapToObj(index -> new Group.Spare(index, build))
        .toList();
  }

  /** No process joins until all have warmed up, so that starting JVMs do not starve the group. */
  private void prepareProcesses(Group group, List<Group.Spare> spares)
      throws IOException, InterruptedException {
    display.printLine("Starting %d member processes ...", spares.size());
    long beginNanos = System.nanoTime();
    for (int rank = 0; rank < spares.size(); rank++) {
      awaitPrepared(group, rank + 1 - START_CONCURRENCY);
      group.prepareMember(spares.get(rank));
    }
    awaitPrepared(group, spares.size());
    display.printLine(
        "The processes started in %.1f s.", (double) (System.nanoTime() - beginNanos) / 1e9);
  }

  private void formGroup(Group group) throws IOException, InterruptedException {
    int[] indexes = IntStream.range(0, scenario.members()).filter(deployment::isLocal).toArray();
    long beginNanos = System.nanoTime();
    for (int rank = 0; rank < indexes.length; rank++) {
      int requiredCount = rank == 0 ? 0 : Math.max(1, rank + 1 - START_CONCURRENCY);
      awaitFormation(group, () -> group.listLocalView().size() >= requiredCount);
      group.startMember(indexes[rank]);
    }
    awaitFormation(group, () -> group.getViewSize() == scenario.members() && group.isViewStable());
    display.printLine(
        "The group formed in %.1f s.", (double) (System.nanoTime() - beginNanos) / 1e9);
  }

  private void awaitPrepared(Group group, int count) throws IOException, InterruptedException {
    awaitFormation(
        group,
        () ->
            group.listAllProcesses().stream()
                    .filter(process -> process.findLastReport(Report.Prepared.class).isPresent())
                    .count()
                >= count);
  }

  private void awaitFormation(Group group, BooleanSupplier condition)
      throws IOException, InterruptedException {
    Supplier<Optional<MemberProcess>> failed =
        () -> group.listAllProcesses().stream().filter(process -> !process.isLive()).findFirst();
    boolean reached =
        group.waitUntil(() -> condition.getAsBoolean() || failed.get().isPresent(), JOIN_TIMEOUT);
    if (failed.get().isPresent()) {
      MemberProcess process = failed.get().get();
      String cause =
          process
              .findLastReport(Report.Terminated.class)
              .map(report -> report.termination().detail())
              .orElse("its process exited");
      throw new IOException(
          "%s ended while the group formed: %s; see %s"
              .formatted(process, cause, process.getLogFile()));
    }
    if (!reached) {
      throw new IOException(
          "the view stayed at %d of %d members for %d s; see the members' logs"
              .formatted(group.getViewSize(), scenario.members(), JOIN_TIMEOUT.toSeconds()));
    }
  }

  /** Runs the code whose first use would make an event late. */
  private static void warmUp(List<Event> events, MemberLauncher launcher, SwapPlanner planner)
      throws IOException {
    if (events.stream()
        .anyMatch(
            event ->
                event.action() instanceof Action.Pause
                    || event.action() instanceof Action.SlowCpu
                    || event.action().equals(new Action.Kill(Action.KillMode.SILENT)))) {
      Signal.linkNativeCall();
    }
    launcher.authorizeRequest(SwapRequest.rollback());
    if (events.stream().anyMatch(event -> event.action() instanceof Action.Swap)) {
      SwapDriver.warmUp(planner, launcher);
    }
  }

  private List<Event> runLoad(
      RunDirectory directory,
      List<Event> events,
      Group group,
      Testbed testbed,
      SwapDriver swaps,
      SubscriberProcesses subscribers)
      throws IOException, InterruptedException {
    var tasks = new Tasks();
    var injector = new FaultInjector(scenario, group, testbed.findLinks(), tasks, display);
    long offsetNanos = deployment.getClockOffsetNanos();
    // This also loads the classes of the later samples before the load starts.
    var budgetMonitor = new BudgetMonitor(group, scenario.membersPerHost());
    budgetMonitor.markStart();
    long startNanos = deployment.chooseStartNanos();
    var monitor = new ProgressMonitor(group, display, startNanos);
    var upgrades = new UpgradeDriver(workload, group, injector, display);
    var timeline =
        new Timeline(workload, group, tasks, injector, swaps, upgrades, startNanos, offsetNanos);
    group.startLoad(startNanos);
    display.start(startNanos);
    Tasks.sleepUntil(startNanos);
    long startCpuNanos = group.sumCpuNanos();
    var backgroundTasks = new Tasks();
    backgroundTasks.startTask(timeline::rejoinRestartedMembers);
    var steal = new StealMonitor();
    backgroundTasks.startTask(() -> steal.sampleStealTime(() -> System.nanoTime() + offsetNanos));
    RunRecord.Window window = null;
    RunRecord.Budget budget;
    boolean drained;
    try {
      try {
        if (options.benchmark().isPresent()) {
          window =
              new BenchmarkDriver(
                      options.benchmark().get(),
                      scenario.rate().getFirst().messagesPerSecond(),
                      group,
                      monitor,
                      budgetMonitor,
                      display,
                      () -> System.nanoTime() + offsetNanos)
                  .runBenchmark();
          budgetMonitor.markEnd();
        } else {
          tasks.startTask(() -> monitor.displayProgress(startNanos, Long.MAX_VALUE));
          tasks.startTask(() -> budgetMonitor.markScenario(startNanos, scenario.duration()));
          tasks.startTask(() -> subscribers.stopFirstSubscriber(startNanos, display));
          timeline.runEvents(events);
        }
      } finally {
        // This also lifts the faults that are still in force.
        tasks.cancelAll();
      }
      group.stopLoad();
      budget = budgetMonitor.measureSinceStart();
      drained = monitor.awaitDrain();
    } finally {
      backgroundTasks.cancelAll();
    }
    display.printEvent("%s", drained ? "the group has drained" : "the group did not drain in 30 s");
    long endNanos = System.nanoTime();
    double cpuSeconds = (double) (group.sumCpuNanos() - startCpuNanos) / 1e9;
    subscribers.finishHistories();
    Map<String, Double> metrics = computeMetrics(finishHistories(group));
    metrics.putAll(deployment.finishRun());
    scenario.archiveMembers().ifPresent(count -> metrics.put("archive_members", (double) count));
    directory.writeRunRecord(
        deployment.getMachineIndex(),
        new RunRecord(
            new FaultLog(startNanos + offsetNanos, endNanos + offsetNanos, timeline.getFaults()),
            scenario.seed(),
            options.rateFactor(),
            cpuSeconds,
            swaps.getResourceSamples(),
            metrics,
            window,
            new RunRecord.Machine(
                deployment.getMachineIndex(),
                group.listAllProcesses().stream().map(MemberProcess::getIndex).distinct().toList(),
                steal.getSamples(),
                budget)));
    return timeline.getFiredEvents();
  }

  private Map<String, Double> computeMetrics(List<Report.Finished> reports) throws IOException {
    ToLongFunction<String> sumCounter =
        name ->
            reports.stream().mapToLong(report -> report.counters().getOrDefault(name, 0L)).sum();
    Map<String, Double> metrics = new TreeMap<>();
    metrics.put(
        "unsent_message_count", reports.stream().mapToDouble(Report.Finished::unsentCount).sum());
    metrics.put("payload_zlib_ratio", workload.measureCompressionRatio());
    if (scenario.application().checkpointTime().isPresent()) {
      metrics.put(
          "resumed_checkpoint_count", (double) sumCounter.applyAsLong("local_checkpoints_resumed"));
    }
    long writtenBytes = sumCounter.applyAsLong("block_bytes_written");
    if (writtenBytes > 0) {
      metrics.put(
          "compression_ratio",
          (double) sumCounter.applyAsLong("block_bytes_uncompressed") / writtenBytes);
    }
    return metrics;
  }

  /** Returns the replies of the members that finish in time. */
  private static List<Report.Finished> finishHistories(Group group) throws InterruptedException {
    group.broadcastCommand(new Command.Finish());
    Supplier<Stream<Optional<Report.Finished>>> replies =
        () -> group.listLiveProcesses().stream().map(p -> p.findLastReport(Report.Finished.class));
    group.waitUntil(() -> replies.get().allMatch(Optional::isPresent), FINISH_TIMEOUT);
    return replies.get().flatMap(Optional::stream).toList();
  }
}
