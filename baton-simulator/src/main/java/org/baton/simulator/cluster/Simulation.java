package org.baton.simulator.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.baton.checker.Invariant;
import org.baton.checker.history.HistoryEvent;
import org.baton.core.stack.HandlerGuard;
import org.baton.simulator.platform.SimulatedProcess;
import org.baton.simulator.platform.Trace;
import org.baton.simulator.platform.World;
import org.jspecify.annotations.Nullable;

/** One run: it forms a group, executes a script, heals all faults, and checks the result. */
public final class Simulation {
  private static final List<String> REPORTED_COUNTERS =
      List.of(
          "recoveries_opened",
          "takeovers",
          "node_skips",
          "node_log_extensions",
          "node_log_overruns",
          "node_memory_shortages",
          "ordering_deadlines_missed",
          "slots_relayed",
          "blocks_repaired",
          "runs_resent",
          "log_repair_requests",
          "module_faults",
          "snapshots_taken",
          "snapshot_donors_replaced",
          "archive_snapshots",
          "archive_failures",
          "stream_gaps",
          "history_messages_fetched",
          "spool_bytes_read",
          "node_log_compressed_blocks",
          "history_segments_copied");

  private final long seed;
  private final World world;
  private final Cluster cluster;
  private long startNanos;
  private Consumer<HistoryCheck> historyCheck = HistoryCheck::checkSafety;

  /** {@code traceOutput} receives the lines of the trace, or is null. */
  public Simulation(long seed, ClusterSettings settings, @Nullable Consumer<String> traceOutput) {
    this.seed = seed;
    world = new World(seed, traceOutput);
    cluster = new Cluster(world, settings);
    world.setReplicaObserver(new RegressionCheck(cluster)::checkReplica);
  }

  /** Runs {@code script} on a group whose initial view is complete. Call it once. */
  public Outcome run(Consumer<Cluster> script) {
    return run(Cluster::startInitialMembers, script);
  }

  /** Like {@link #run(Consumer)}, but {@code startup} starts the initial members. */
  public Outcome run(Consumer<Cluster> startup, Consumer<Cluster> script) {
    world.getTrace().captureLogs(() -> runAndCheck(startup, script));
    return new Outcome(
        seed, cluster.getViolations(), cluster.getTotals(), world.getTrace().getHash());
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the handler of a swappable module that is running, or null. Thread-safe. */
  public HandlerGuard.@Nullable Execution getCurrentExecution() {
    return world.getCurrentExecution();
  }

  private void runAndCheck(Consumer<Cluster> startup, Consumer<Cluster> script) {
    runStep(() -> runAndDrain(startup, script));
    runStep(this::checkHistories);
    runStep(this::countActivity);
    runStep(this::checkShutdown);
  }

  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (Cluster.Abort _) {
      cluster.print(Trace.SIMULATOR, "ends the run early");
    } catch (RuntimeException exception) {
      reportException(exception);
    }
  }

  private void runAndDrain(Consumer<Cluster> startup, Consumer<Cluster> script) {
    ProgressCheck progress = new ProgressCheck(cluster);
    startup.accept(cluster);
    progress.awaitConvergence();
    startNanos = world.getNanos();
    script.accept(cluster);
    cluster.print(Trace.SIMULATOR, "heals all faults, and demands progress");
    cluster.setObserver((_, _) -> {});
    cluster.getWorkload().stop();
    cluster.getFaults().liftAll();
    ProgressCheck.Ending ending = progress.demandProgress();
    cluster.getTotals().add("runs", ending.name(), 1);
    if (ending == ProgressCheck.Ending.CONVERGED) {
      cluster.getReaders().demandProgress();
    }
    cluster.listRunning().forEach(SimulatedMember::finishHistory);
    // The checker cannot foresee an eviction, so it would expect progress.
    historyCheck =
        ending == ProgressCheck.Ending.MAJORITY_CRASHED_AFTER_UNANNOUNCED_EVICTION
            ? check -> check.checkWithoutMajority(progress.listLatestViews())
            : HistoryCheck::checkAll;
  }

  private void checkHistories() {
    historyCheck.accept(new HistoryCheck(cluster, startNanos));
  }

  private void countActivity() {
    Totals totals = cluster.getTotals();

    Set<Long> viewIds = new HashSet<>();
    for (SimulatedMember member : cluster.getIncarnations()) {

      member
          .readHistory()
          .getEvents(HistoryEvent.ViewInstalled.class)
          .forEach(view -> viewIds.add(view.viewId()));
    }
    cluster.listSwapOutcomes().forEach(swap -> totals.add("swaps", swap.state().name(), 1));
    REPORTED_COUNTERS.forEach(name -> totals.add("protocol", name, cluster.sumCounter(name)));
    totals.add("protocol", "views", viewIds.size());
    totals.add(
        "protocol",
        "restarts",
        cluster.getIncarnations().stream()
            .flatMap(
                member -> member.readHistory().getEvents(HistoryEvent.Restarted.class).stream())
            .map(HistoryEvent.Restarted::generation)
            .distinct()
            .count());
    totals.add("activity", "frames", world.getNetwork().getFrameCount());
    totals.add("activity", "events", world.getEvents().getExecutedCount());
    totals.add("activity", "virtual_seconds", NANOSECONDS.toSeconds(world.getNanos()));
  }

  /** Every incarnation must shut down, release its resources, and complete its futures. */
  private void checkShutdown() {
    cluster.getFaults().liftAll();
    cluster.listRunning().forEach(SimulatedMember::close);
    List<SimulatedMember> members = cluster.getIncarnations();
    cluster.runUntil(
        () -> members.stream().allMatch(member -> member.getProcess().isShutDown()),
        Duration.ofMinutes(1));
    cluster.runFor(Duration.ofMillis(50));
    // The codec tasks of a starved process release their buffers only after its last turn.
    cluster.runUntil(
        () -> members.stream().allMatch(member -> member.getProcess().describeLeaks().isEmpty()),
        Duration.ofMinutes(1));
    for (SimulatedMember member : members) {
      SimulatedProcess process = member.getProcess();
      if (!process.isShutDown()) {
        cluster.reportViolation("resource_leak", member + " did not shut down");
      } else if (!process.describeLeaks().isEmpty()) {
        cluster.reportViolation("resource_leak", member + " leaked " + process.describeLeaks());
      } else if (!process.isCrashed() && member.hasPendingRequest()) {
        cluster.reportViolation(
            Invariant.NO_DEADLOCK.getKey(), member + " terminated with an incomplete future");
      }
    }
  }

  private void reportException(RuntimeException exception) {
    StringWriter stackTrace = new StringWriter();
    exception.printStackTrace(new PrintWriter(stackTrace));
    cluster.reportViolation(
        "exception", stackTrace.toString().lines().limit(12).collect(Collectors.joining("\n")));
  }
}
