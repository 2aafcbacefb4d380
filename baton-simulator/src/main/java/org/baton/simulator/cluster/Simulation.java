package org.baton.simulator.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.baton.api.SwapRecord;
import org.baton.checker.Checker;
import org.baton.checker.FaultLog;
import org.baton.checker.Invariant;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryEvent;
import org.baton.core.stack.HandlerGuard;
import org.baton.simulator.platform.SimulatedProcess;
import org.baton.simulator.platform.Trace;
import org.baton.simulator.platform.World;
import org.jspecify.annotations.Nullable;

/** One run: it forms a group, executes a script, heals all faults, and checks the result. */
public final class Simulation {
  /** Invariants that can be judged only when the group has had a majority and time to drain. */
  private static final Set<Invariant> LIVENESS_INVARIANTS = EnumSet.of(Invariant.NO_DEADLOCK);

  private final long seed;
  private final World world;
  private final Cluster cluster;
  private long startNanos;

  /** {@code traceOutput} receives the lines of the trace, or is null. */
  public Simulation(long seed, ClusterSettings settings, @Nullable Consumer<String> traceOutput) {
    this.seed = seed;
    world = new World(seed, traceOutput);
    cluster = new Cluster(world, settings);
  }

  /** Runs {@code script} on a group whose initial view is complete. Call it once. */
  public Outcome run(Consumer<Cluster> script) {
    world.getTrace().captureLogs(() -> runAndCheck(script));
    return new Outcome(
        seed, cluster.getViolations(), cluster.getTotals(), world.getTrace().getHash());
  }

  /** Returns the handler of a swappable module that is running, or null. Thread-safe. */
  public HandlerGuard.@Nullable Execution getCurrentExecution() {
    return world.getCurrentExecution();
  }

  private void runAndCheck(Consumer<Cluster> script) {
    boolean drained = false;
    try {
      drained = runAndDrain(script);
    } catch (Cluster.Abort _) {
      cluster.print(Trace.SIMULATOR, "ends the run early");
    } catch (RuntimeException exception) {
      reportException(exception);
    }
    try {
      checkHistories(drained);
      countActivity();
      checkShutdown();
    } catch (Cluster.Abort _) {
      cluster.print(Trace.SIMULATOR, "skips the shutdown");
    } catch (RuntimeException exception) {
      reportException(exception);
    }
  }

  private boolean runAndDrain(Consumer<Cluster> script) {
    ProgressCheck progress = new ProgressCheck(cluster);
    cluster.startInitialMembers();
    progress.awaitConvergence();
    startNanos = world.getNanos();
    script.accept(cluster);
    cluster.print(Trace.SIMULATOR, "heals all faults, and demands progress");
    cluster.setObserver((_, _) -> {});
    cluster.getWorkload().stop();
    cluster.getFaults().liftAll();
    boolean hasMajority = progress.demandProgress();
    cluster.getTotals().add("runs", hasMajority ? "converged" : "majority_crashed", 1);
    return hasMajority;
  }

  private void checkHistories(boolean drained) {
    FaultLog faults = new FaultLog(startNanos, world.getNanos(), cluster.getFaults().getLog());
    if (drained) {
      cluster.listRunning().forEach(SimulatedMember::finishHistory);
    }
    List<History> histories =
        cluster.getIncarnations().stream().map(SimulatedMember::readHistory).toList();
    Checker.check(histories, faults)
        .forEach(
            (invariant, result) -> {
              if (drained || !LIVENESS_INVARIANTS.contains(invariant)) {
                cluster.getTotals().add("checks", invariant.getKey(), result.checkedCount());
                result.violations().forEach(it -> cluster.reportViolation(invariant.getKey(), it));
              }
            });
  }

  private void countActivity() {
    Totals totals = cluster.getTotals();
    Set<SwapRecord> swaps = new HashSet<>();
    Set<Long> viewIds = new HashSet<>();
    for (SimulatedMember member : cluster.getIncarnations()) {
      swaps.addAll(member.getApplication().getSwaps());
      member
          .readHistory()
          .getEvents(HistoryEvent.ViewInstalled.class)
          .forEach(view -> viewIds.add(view.viewId()));
      member.getStatus().counters().forEach((name, count) -> totals.add("counters", name, count));
    }
    swaps.stream()
        .filter(swap -> swap.state() != SwapRecord.State.PREPARING)
        .forEach(swap -> totals.add("swaps", swap.state().name(), 1));
    totals.add("activity", "views", viewIds.size());
    totals.add("activity", "frames", world.getNetwork().getFrameCount());
    totals.add("activity", "events", world.getEvents().getExecutedCount());
    totals.add("activity", "virtual_seconds", NANOSECONDS.toSeconds(world.getNanos()));
  }

  /** Every incarnation must shut down, release its resources, and complete its futures. */
  private void checkShutdown() {
    cluster.getFaults().liftAll();
    cluster.listRunning().forEach(member -> member.crash(true));
    List<SimulatedMember> members = cluster.getIncarnations();
    cluster.runUntil(
        () -> members.stream().allMatch(member -> member.getProcess().isShutDown()),
        Duration.ofMinutes(1));
    cluster.runFor(Duration.ofMillis(50));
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
