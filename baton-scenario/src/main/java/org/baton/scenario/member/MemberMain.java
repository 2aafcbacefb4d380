package org.baton.scenario.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.checker.history.FileHistorySink;
import org.baton.checker.history.HistoryRecorder;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.state.UpgradeStatus;
import org.baton.monitor.Monitor;
import org.baton.monitor.MonitorConfig;
import org.baton.runtime.BatonRuntime;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.LineCodec;
import org.baton.scenario.control.MemberNames;
import org.baton.scenario.control.Report;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.format.ScenarioReader;
import org.baton.scenario.report.RunDirectory;
import org.baton.scenario.workload.Workload;

/**
 * One incarnation of a member. It carries out the commands on standard input, reports on standard
 * output, and exits when its input ends, which it does when the orchestrator dies.
 */
public final class MemberMain {
  private final Command.Configure settings;
  private final Consumer<Report> reports;
  private final HistoryRecorder recorder;
  private final Load load;
  private final DeliveryThrottle throttle;
  private final ScenarioApplication application;
  private final CheckpointFile checkpoint;
  private final Optional<Duration> checkpointTime;
  private final UnknownSends unknownSends;
  private final Member member;
  private final AtomicInteger pendingSwapCount = new AtomicInteger();
  private long startNanos;

  private MemberMain(
      Command.Configure settings, List<String> seeds, Workload workload, Consumer<Report> reports)
      throws IOException {
    this.settings = settings;
    this.reports = reports;
    int index = settings.memberIndex();
    var directory = new RunDirectory(Path.of(settings.runDirectory()));
    Scenario scenario = workload.scenario();
    recorder = createRecorder(settings, directory.getHistoryFile(index, settings.incarnation()));
    load = new Load(workload, settings, recorder);
    throttle = new DeliveryThrottle(workload);
    var state = new SeededState(scenario.seed(), scenario.application().stateBytes());
    checkpoint = new CheckpointFile(Path.of(settings.dataDirectory() + ".checkpoint"));
    checkpointTime = scenario.application().checkpointTime();
    application = new ScenarioApplication(state, checkpoint, load, throttle, reports);
    Application callbacks = recorder.wrap(application);
    checkpoint.setApplication(callbacks);
    unknownSends = new UnknownSends(directory.getHistoryFile(index, settings.incarnation() - 1));
    MemberConfig config = configureMember(settings, scenario).seeds(seeds).build();
    member =
        seeds.isEmpty()
            ? BatonRuntime.foundTemporaryGroup(config, callbacks)
            : Baton.join(config, callbacks);
    recorder.attach(member);
    application.setSelf(member.getSelf(), () -> member.getStatus().archive().generation());
    if (!settings.httpBind().isEmpty()) {
      Monitor.start(new MonitorConfig(settings.httpBind(), findPath(settings.httpTokenFile())))
          .attach(member);
    }
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          System.err.println("halting after an uncaught exception in thread " + thread.getName());
          error.printStackTrace(System.err);
          Runtime.getRuntime().halt(1);
        });
    Consumer<Report> reports = startReporter(System.out);
    System.setOut(System.err);
    var codec = new LineCodec<>(Command.class);
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Iterator<Command> commands =
        input.lines().map(line -> codec.decode(line).orElseThrow()).iterator();
    var settings = (Command.Configure) commands.next();
    Workload workload = readWorkload(settings);
    MemberMain process = null;
    while (commands.hasNext()) {
      switch (commands.next()) {
        case Command.Prepare() -> {
          WarmUp.runIfLoaded(
              configureMember(settings, workload.scenario()).build(), workload, settings);
          reports.accept(new Report.Prepared());
        }
        case Command.Join(List<String> seeds) ->
            process = new MemberMain(settings, seeds, workload, reports);
        case Command command -> Objects.requireNonNull(process).executeCommand(command);
      }
    }
    System.exit(0);
  }

  private static Workload readWorkload(Command.Configure settings) throws IOException {
    Path file = new RunDirectory(Path.of(settings.runDirectory())).getScenarioFile();
    Scenario scenario =
        ScenarioReader.read(file)
            .withOverrides(settings.seed(), settings.rateFactor(), settings.archiveMembers());
    return new Workload(scenario, findPath(settings.payloadFile()));
  }

  static HistoryRecorder createRecorder(Command.Configure settings, Path file) throws IOException {
    long offsetNanos = settings.clockOffsetNanos();
    return new HistoryRecorder(
        settings.memberIndex(), new FileHistorySink(file), () -> System.nanoTime() + offsetNanos);
  }

  /** Reports go through a thread, to keep encoding and a full pipe away from the callbacks. */
  private static Consumer<Report> startReporter(PrintStream output) {
    var codec = new LineCodec<>(Report.class);
    ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("reporter").factory());
    return report ->
        thread.execute(
            () -> {
              output.writeBytes(codec.encode(report).getBytes(UTF_8));
              output.flush();
            });
  }

  private static MemberConfig.Builder configureMember(
      Command.Configure settings, Scenario scenario) {
    int hostIndex = settings.memberIndex() / scenario.membersPerHost();
    MemberConfig.Builder builder =
        MemberConfig.builder(settings.group(), settings.address())
            .name(MemberNames.formatName(settings.memberIndex()))
            .host(settings.group() + "-host-" + hostIndex)
            .retentionBytes(settings.retentionBytes());
    if (scenario.zoneCount() > 0) {
      builder.zone("zone-" + hostIndex % scenario.zoneCount());
    }
    scenario.modules().forEach((kind, name) -> builder.module(ModuleSpec.of(kind, name)));
    if (scenario.archiveMembers().equals(OptionalInt.of(0))) {
      builder.memoryOnly();
    } else {
      builder.dataDirectory(Path.of(settings.dataDirectory())).allowVolatileDataDirectory();
      scenario.archiveMembers().ifPresent(builder::archiveMembers);
    }
    findPath(settings.credentialsDirectory())
        .ifPresentOrElse(
            directory -> builder.credentials(Credentials.inDirectory(directory, "member")),
            builder::disableSecurity);
    return builder;
  }

  private static Optional<Path> findPath(String text) {
    return text.isEmpty() ? Optional.empty() : Optional.of(Path.of(text));
  }

  // A future of the member fails only if it terminates, which the callbacks report.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void executeCommand(Command command) throws IOException {
    switch (command) {
      case Command.Configure _, Command.Prepare _, Command.Join _ ->
          throw new IllegalStateException("the member has started");
      case Command.StartLoad(long timeNanos) -> {
        startNanos = timeNanos;
        checkpointTime
            .map(it -> timeNanos + it.toNanos() - System.nanoTime())
            .filter(delayNanos -> delayNanos > 0)
            .map(delayNanos -> CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS))
            .ifPresent(it -> it.execute(checkpoint::requestSave));
        member.whenJoined().thenRun(() -> load.start(member, timeNanos));
      }
      case Command.ScaleRate(double factor) -> load.scaleRate(factor);
      case Command.StopLoad(long endNanos) -> load.stopAt(endNanos);
      case Command.Swap swap -> {
        SwapRequest request = swap.toRequest();
        pendingSwapCount.incrementAndGet();
        long timeNanos = System.nanoTime();
        CompletableFuture<SwapRecord> result = recorder.swap(request);
        reports.accept(new Report.SwapSubmitted(request.id(), timeNanos));
        result
            .thenAccept(record -> reports.accept(new Report.SwapReported(record, true)))
            .thenRun(pendingSwapCount::decrementAndGet);
      }
      case Command.ThrottleDelivery(double fraction) -> throttle.enable(fraction, startNanos);
      case Command.UnthrottleDelivery() -> throttle.disable();
      case Command.Leave() -> {
        load.stopAt(System.nanoTime());
        recorder.leave();
      }
      case Command.RaiseLevel() -> requestLevel();
      case Command.GetProgress() -> reports.accept(measureProgress());
      case Command.GetStages() ->
          reports.accept(
              new Report.Stages(System.nanoTime(), ((ManagedMember) member).getStageLatencies()));
      case Command.SampleResources(int swapCount) ->
          reports.accept(new Report.Resources(ResourceSampler.takeSample(settings, swapCount)));
      case Command.Finish() -> {
        recorder.finish();
        var counters = new TreeMap<>(member.getStatus().counters());
        System.err.println("counters: " + counters);
        reports.accept(new Report.Finished(load.getUnsentCount(), counters));
      }
    }
  }

  private void requestLevel() {
    ManagedMember managed = (ManagedMember) member;
    UpgradeStatus status = managed.getUpgradeStatus();
    int level = status.getHighestLevel();
    var _ =
        managed
            .requestLevel(level, "scenario")
            .thenAcceptAsync(
                refusal ->
                    reports.accept(
                        new Report.Level(
                            System.nanoTime(), status.level(), level, refusal.orElse(""))));
  }

  private Report.Progress measureProgress() {
    boolean resolved =
        member.whenJoined().state() == Future.State.SUCCESS && unknownSends.resolveSends(recorder);
    MemberStatus status = member.getStatus();
    boolean idle =
        resolved
            && pendingSwapCount.get() == 0
            && load.isIdle(recorder.recordAcceptedSequence())
            && application.getDeliveredIndex() >= status.orderedIndex();
    Histogram latency = recorder.takeRecentLatencies();
    return new Report.Progress(
        System.nanoTime(),
        application.getDeliveredIndex(),
        load.getRefusalCount(),
        idle,
        latency.getValueAtPercentile(50) / 1000,
        latency.getValueAtPercentile(99) / 1000,
        status.archive().members().stream().map(MemberNames::parseIndex).toList(),
        status.counters().getOrDefault("is_delegate", 0L) == 1);
  }
}
