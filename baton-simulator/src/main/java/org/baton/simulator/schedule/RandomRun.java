package org.baton.simulator.schedule;

import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Artifact;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.block.SealedRun;
import org.baton.simulator.cluster.AnswerPoller;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.PersistentFaultCheck;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.Trace;
import org.baton.simulator.platform.World;
import org.jspecify.annotations.Nullable;

/** The run that a seed stands for. */
public final class RandomRun {
  /** Odd seeds have one of these tails, so that a pause or a lost block makes a node skip ahead. */
  private static final List<Long> SMALL_TAIL_BYTES = List.of(0L, 0L, 64L << 10, 1L << 20);

  /** A spool is missing, fills, or holds any backlog. */
  private static final List<Long> SPOOL_BYTES = List.of(0L, 1L << 20, 64L << 20, 64L << 20);

  private static final long SMALL_LOG_BYTES = 1536 << 10;

  /** Like the smallest real log, it takes 30 records of the largest state, here about 64 KiB. */
  private static final int MIN_LOG_BYTES = 2 << 20;

  private RandomRun() {}

  /**
   * Runs one seed.
   *
   * @param memberCount the size of the initial view, or 0 to draw it from the seed
   * @param traceOutput receives the lines of the trace, or is null
   */
  public static Outcome run(long seed, int memberCount, @Nullable Consumer<String> traceOutput) {
    return run(seed, RunSettings.draw(seed, memberCount), traceOutput);
  }

  /** Runs {@code settings}, with the delays and the faults that {@code seed} determines. */
  public static Outcome run(
      long seed, RunSettings settings, @Nullable Consumer<String> traceOutput) {
    return run(seed, settings, _ -> {}, traceOutput);
  }

  /** Adds subscribers and local checkpoints to {@code settings}, which must have an archive. */
  public static Outcome runWithReaders(
      long seed, RunSettings settings, @Nullable Consumer<String> traceOutput) {
    return run(seed, settings, it -> it.getReaders().startRandomReaders(), traceOutput);
  }

  private static Outcome run(
      long seed,
      RunSettings settings,
      Consumer<Cluster> addition,
      @Nullable Consumer<String> traceOutput) {
    return new Simulation(seed, settings.cluster(), traceOutput)
        .run(
            cluster -> {
              cluster.getWorld().allowLogExtensions();
              drawLogSizes(cluster.getWorld(), seed, settings.workload());
              cluster.getWorld().setSpoolBytes(new SeededRandom(~seed).choose(SPOOL_BYTES));
              if (settings.hasClockFaults()) {
                new ClockSchedule(cluster, seed, settings).start();
              }
              cluster.startInitialMembers();
            },
            cluster -> {
              if (seed % 2 != 0) {
                cluster
                    .getWorld()
                    .setMaxRepairTailBytes(new SeededRandom(seed).choose(SMALL_TAIL_BYTES));
              }
              addition.accept(cluster);
              if (usesNames(seed)) {
                cluster.getWorkload().useNames();
              }
              AnswerPoller poller = new AnswerPoller(cluster);
              poller.start();
              if (hasSecondGroup(seed) && settings.cluster().memberCount() >= 3) {
                new SecondGroupSchedule(cluster).run(() -> runFaults(cluster, settings, poller));
              } else {
                runFaults(cluster, settings, poller);
              }
            });
  }

  private static void runFaults(Cluster cluster, RunSettings settings, AnswerPoller poller) {
    Runnable schedule = () -> runSchedule(cluster, settings, new SwapSchedule(cluster, settings));
    if (settings.profile() == Profile.MILD) {
      schedule.run();
    } else if (settings.cluster().archive().isPresent()) {
      new ArchiveRun(cluster, settings).run(schedule, poller);
    } else {
      schedule.run();
      PersistentFaultCheck.demandProgress(cluster);
    }
  }

  /** Tells whether {@code seed} has a second group of the same name, as one in seven does. */
  private static boolean hasSecondGroup(long seed) {
    return seed % 7 == 3;
  }

  /** Tells whether {@code seed} has named senders, as one in five does. */
  public static boolean usesNames(long seed) {
    return seed % 5 == 4;
  }

  /** Runs one seed with an archive. Unless the seed is mild, disks fail and power is lost too. */
  public static Outcome runWithArchive(
      long seed, int memberCount, @Nullable Consumer<String> traceOutput) {
    return run(seed, RunSettings.draw(seed, memberCount).withArchive(seed), traceOutput);
  }

  /** Runs the faults of {@code settings}, with most swaps going to or from one module. */
  public static void runWithModule(
      Cluster cluster, RunSettings settings, List<ModuleSpec> variants, List<Artifact> jars) {
    SwapSchedule swaps = new SwapSchedule(cluster, settings);
    swaps.favor(variants, jars);
    cluster.await(
        cluster
            .getMembers()
            .getFirst()
            .swap(
                cluster.createSwap(
                    SwapRequest.Mode.SWAP,
                    List.of(variants.getFirst()),
                    jars.toArray(Artifact[]::new))));
    runSchedule(cluster, settings, swaps);
  }

  /**
   * In a third of the seeds, logs are so small that they wrap around, overrun members and hold up
   * the senders. Like a real one, each takes many of the largest blocks.
   */
  private static void drawLogSizes(World world, long seed, Workload.Settings workload) {
    var random = new SeededRandom(Long.reverse(seed));
    if (workload.largeRate() == 0 && random.nextBoolean(0.4)) {
      // A stall of seconds can fill a block, which has two runs at most.
      double stalledBytes =
          workload.burstsPerSecond() * workload.maxBurstLength() * workload.maxPayloadBytes();
      double blockBytes =
          Math.min(stalledBytes, 2.0 * (SealedRun.MAX_BYTES + workload.maxPayloadBytes()));
      double minBytes = MIN_LOG_BYTES + 6 * blockBytes;
      world.setLogBytes(() -> (long) random.nextLogUniform(minBytes, 1.5 * minBytes));
    }
  }

  private static void runSchedule(Cluster cluster, RunSettings settings, SwapSchedule swaps) {
    cluster.print(Trace.SIMULATOR, settings);
    cluster.getTotals().add("profiles", settings.profile().name(), 1);
    World world = cluster.getWorld();
    if (settings.hasSmallLogs()) {
      world.setLogBytes(() -> SMALL_LOG_BYTES);
      for (SimulatedMember member : cluster.getMembers()) {
        world
            .findNode(member.getSelf().id())
            .ifPresent(it -> it.setLogCapacityBytes(SMALL_LOG_BYTES));
      }
    }
    NetworkConditions network = settings.network();
    world.setMaxTaskDelayNanos(settings.maxTaskDelayNanos());
    world.getNetwork().setConditions(network.withErrorRates(0, 0, 0));
    if (!network.equals(world.getNetwork().getConditions())) {
      cluster
          .getFaults()
          .degradeNetwork(
              network.lossRate(),
              network.duplicateRate(),
              network.reorderRate(),
              settings.duration());
    }
    if (settings.profile() == Profile.MILD) {
      cluster.forbidEvictions();
    } else {
      cluster.forbidUnexplainedEvictions();
    }
    long endNanos = world.getNanos() + settings.duration().toNanos();
    cluster.getWorkload().start(settings.workload());
    swaps.scheduleUntil(endNanos);
    new FaultSchedule(cluster, settings, endNanos).start();
    cluster.runFor(settings.duration());
    swaps.checkModuleHealth(settings.profile() == Profile.MILD);
  }
}
