package org.baton.scenario.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.SwapRequest;
import org.baton.checker.FaultLog;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.Report;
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
  /** Bounds the wait for the next member to join, not for the whole group. */
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(10);

  /** Lets every member learn time 0 before it comes. */
  private static final Duration START_DELAY = Duration.ofMillis(200);

  private final RunOptions options;
  private final Workload workload;
  private final Scenario scenario;
  private final IntFunction<List<String>> jvmOptions;
  private final LiveDisplay display;

  /** {@code jvmOptions} gives the additional options of each member index. */
  GroupRun(
      RunOptions options,
      Workload workload,
      IntFunction<List<String>> jvmOptions,
      PrintWriter output) {
    this.options = options;
    this.workload = workload;
    this.jvmOptions = jvmOptions;
    scenario = workload.scenario();
    display = new LiveDisplay(output);
  }

  /** Writes the run's directory, and returns its fault log. */
  FaultLog execute(RunDirectory directory, List<Event> events)
      throws IOException, InterruptedException {
    try (var cleanup = new Cleanup()) {
      // Holds the private keys, which do not belong in the results.
      Path scratchDirectory = cleanup.createTemporaryDirectory();
      var planner =
          new SwapPlanner(
              scenario,
              IntStream.range(0, Testbeds.countIndexes(scenario))
                  .mapToObj(index -> MemberLauncher.getClassPathDirectory(scratchDirectory, index))
                  .toList());
      Testbed testbed = cleanup.register(Testbeds.openTestbed(scenario));
      Files.createDirectories(directory.path());
      Files.write(directory.getScenarioFile(), Files.readAllBytes(options.scenarioFile()));
      var launcher =
          new MemberLauncher(
              workload, options.rateFactor(), directory, testbed, scratchDirectory, jvmOptions);
      Group group = cleanup.register(new Group(launcher, display, planner::recordActivation));
      formGroup(group);
      warmUp(events, launcher);
      RunRecord record =
          runLoad(
              events, group, testbed, new SwapDriver(scenario, group, planner, launcher, display));
      directory.writeRunRecord(0, record);
      group.stopFinishedMembers();
      return record.faultLog();
    }
  }

  /** Starts a few members per core at a time, so that starting JVMs do not starve the group. */
  private void formGroup(Group group) throws IOException, InterruptedException {
    display.printLine("Starting %d member processes ...", scenario.members());
    long beginNanos = System.nanoTime();
    int concurrency = Math.max(4, Runtime.getRuntime().availableProcessors());
    for (int index = 0; index < scenario.members(); index++) {
      int requiredCount = index == 0 ? 0 : Math.max(1, index + 1 - concurrency);
      awaitFormation(group, () -> group.getViewSize() >= requiredCount);
      group.startMember(index);
    }
    awaitFormation(group, group::isViewStable);
    display.printLine(
        "The group formed in %.1f s.", (double) (System.nanoTime() - beginNanos) / 1e9);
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
  private static void warmUp(List<Event> events, MemberLauncher launcher) {
    if (events.stream().anyMatch(event -> event.action() instanceof Action.Pause)) {
      Signal.linkNativeCall();
    }
    launcher.authorizeRequest(SwapRequest.rollback());
  }

  private RunRecord runLoad(List<Event> events, Group group, Testbed testbed, SwapDriver swaps)
      throws IOException, InterruptedException {
    var tasks = new Tasks();
    var monitor = new ProgressMonitor(group, display);
    var injector = new FaultInjector(scenario, group, testbed.getLinks(), tasks, display);
    long startCpuNanos = sumCpuNanos(group);
    long startNanos = System.nanoTime() + START_DELAY.toNanos();
    var timeline = new Timeline(workload, group, tasks, injector, swaps, startNanos);
    group.startLoad(startNanos);
    display.start(startNanos);
    try {
      tasks.startTask(() -> monitor.displayProgress(startNanos));
      timeline.runEvents(events);
    } finally {
      // This also lifts the faults that are still in force.
      tasks.cancelAll();
    }
    group.broadcastCommand(new Command.StopLoad(System.nanoTime()));
    boolean drained = monitor.awaitDrain();
    display.printEvent("%s", drained ? "the group has drained" : "the group did not drain in 30 s");
    long endNanos = System.nanoTime();
    double cpuSeconds = (double) (sumCpuNanos(group) - startCpuNanos) / 1e9;
    long unsentCount = finishHistories(group);
    return new RunRecord(
        new FaultLog(startNanos, endNanos, timeline.getFaults()),
        scenario.seed(),
        options.rateFactor(),
        cpuSeconds,
        swaps.getResourceSamples(),
        Map.of(
            "compression_ratio",
            workload.measureCompressionRatio(),
            "unsent_message_count",
            (double) unsentCount));
  }

  /** Returns the number of scheduled messages that the members could not send. */
  private static long finishHistories(Group group) throws InterruptedException {
    group.broadcastCommand(new Command.Finish());
    Supplier<Stream<Optional<Report.Finished>>> replies =
        () -> group.listLiveProcesses().stream().map(p -> p.findLastReport(Report.Finished.class));
    group.waitUntil(() -> replies.get().allMatch(Optional::isPresent), FINISH_TIMEOUT);
    return replies.get().flatMap(Optional::stream).mapToLong(Report.Finished::unsentCount).sum();
  }

  private static long sumCpuNanos(Group group) {
    return group.listAllProcesses().stream().mapToLong(MemberProcess::sampleCpuNanos).sum();
  }
}
