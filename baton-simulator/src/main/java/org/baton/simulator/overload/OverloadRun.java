package org.baton.simulator.overload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.baton.simulator.overload.ProgressMeter.SAMPLE_INTERVAL_MILLIS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.Trace;
import org.jspecify.annotations.Nullable;

/** A run on hosts with finite resources, under a continuous load. */
public final class OverloadRun {
  /** A round trip of about 2 ms. The hosts limit the bandwidth. */
  private static final NetworkConditions NETWORK =
      new NetworkConditions(800_000, 400_000, Long.MAX_VALUE, 0, 0, 0, true);

  private final Cluster cluster;
  private final OverloadSettings settings;
  private final Hardware hardware;
  private final List<SimulatedMember> healthyMembers;
  private final OpenLoopLoad load;

  private OverloadRun(Cluster cluster, OverloadSettings settings, Hardware hardware) {
    this.cluster = cluster;
    this.settings = settings;
    this.hardware = hardware;
    healthyMembers =
        cluster.getMembers().stream()
            .filter(member -> settings.isHealthy(member.getIndex()))
            .toList();
    load = new OpenLoopLoad(cluster, settings.messagesPerSecond(), healthyMembers.getLast());
  }

  /** {@code traceOutput} receives the lines of the trace, or is null. */
  public static Outcome runSeed(
      long seed, OverloadSettings settings, @Nullable Consumer<String> traceOutput) {
    return runSeed(seed, settings, CostModel.Memory.FREE, traceOutput, _ -> {});
  }

  /** {@code onStart} gets the formed group, just before the load starts. */
  static Outcome runSeed(
      long seed,
      OverloadSettings settings,
      CostModel.Memory memoryCosts,
      @Nullable Consumer<String> traceOutput,
      Consumer<Cluster> onStart) {
    // journal/decisions/simulator-costs.md derives these values.
    var costs =
        new CostModel(20_000, 15_000, 1, 3_000_000, 200 * OpenLoopLoad.BATCH_SIZE, memoryCosts);
    var hardware = new CompletableFuture<Hardware>();
    return new Simulation(seed, settings.createClusterSettings(), traceOutput)
        .run(
            cluster -> {
              cluster.getWorld().getNetwork().setConditions(NETWORK);
              hardware.complete(new Hardware(cluster.getWorld(), costs, settings.hosts()));
              cluster.startInitialMembers();
            },
            cluster -> {
              onStart.accept(cluster);
              new OverloadRun(cluster, settings, hardware.join()).runIncidents();
            });
  }

  private void runIncidents() {
    cluster.print(Trace.SIMULATOR, settings);
    settings
        .incidents()
        .forEach(incident -> scheduleAction(incident.startMillis(), () -> startIncident(incident)));
    var check = new OverloadCheck(cluster, load, healthyMembers);
    var trace = new LoadTrace(cluster, hardware, healthyMembers);
    long durationMillis = settings.getDuration().toMillis();
    for (int millis = 0; millis < durationMillis; millis += SAMPLE_INTERVAL_MILLIS) {
      if (millis >= OverloadSettings.WARM_UP_MILLIS) {
        check.takeSample();
      }
      if (millis % 1000 == 0 && cluster.getWorld().getTrace().isPrinting()) {
        trace.printLine();
      }
      cluster.runFor(Duration.ofMillis(SAMPLE_INTERVAL_MILLIS));
    }
    load.stopSending();
    check.reportViolations();
    checkSwaps();
  }

  private void startIncident(Incident incident) {
    switch (incident) {
      case Incident.Burst burst -> {
        cluster.getTotals().add("faults", "burst", 1);
        cluster.print(Trace.SIMULATOR, "FAULT " + burst);
        load.setRate(burst.messagesPerSecond());
        scheduleAction(burst.durationMillis(), () -> load.setRate(settings.messagesPerSecond()));
      }
      case Incident.SlowHost slow ->
          cluster
              .getFaults()
              .throttle(
                  "limited_" + slow.resource(),
                  listMembersOfHosts(host -> host == slow.hostIndex()),
                  Duration.ofMillis(slow.durationMillis()),
                  () -> setFraction(slow, slow.fraction()),
                  () -> setFraction(slow, 1));
      case Incident.Swap swap -> {
        var _ =
            healthyMembers
                .getLast()
                .swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(swap.module())));
      }
      case Incident.Partition partition ->
          cluster
              .getFaults()
              .partition(
                  listMembersOfHosts(host -> host < partition.hostCount()),
                  false,
                  Duration.ofMillis(partition.durationMillis()));
      case Incident.Pause pause ->
          cluster
              .getFaults()
              .pause(
                  cluster.getMembers().get(pause.nodeIndex()),
                  Duration.ofMillis(pause.durationMillis()));
      case Incident.Crash crash ->
          cluster.getFaults().crash(cluster.getMembers().get(crash.nodeIndex()), crash.silent());
    }
  }

  private List<SimulatedMember> listMembersOfHosts(IntPredicate hostFilter) {
    return cluster.getMembers().stream()
        .filter(member -> hostFilter.test(member.getIndex() % settings.hosts().size()))
        .toList();
  }

  private void setFraction(Incident.SlowHost slow, double fraction) {
    Host host = hardware.getHost(slow.hostIndex());
    switch (slow.resource()) {
      case CPU -> host.setCpuFraction(fraction, Duration.ofMillis(20));
      case STOLEN_CPU -> host.setCpuFraction(fraction, Duration.ofMillis(200));
      case LINK -> host.setLinkFraction(fraction);
      case DISK -> host.setDiskFraction(fraction);
    }
  }

  /** Neither a burst nor a slow host is a reason to blame a module. A crash may abort a swap. */
  private void checkSwaps() {
    boolean hasCrash = settings.incidents().stream().anyMatch(Incident.Crash.class::isInstance);
    for (SwapRecord swap : cluster.listSwapOutcomes()) {
      if (swap.state() == SwapRecord.State.ROLLED_BACK
          || (swap.state() == SwapRecord.State.ABORTED && !hasCrash)) {
        cluster.reportViolation("swap_completes", swap.state() + " " + swap.reason());
      }
    }
  }

  private void scheduleAction(int delayMillis, Runnable action) {
    cluster.schedule(MILLISECONDS.toNanos(delayMillis), action);
  }
}
