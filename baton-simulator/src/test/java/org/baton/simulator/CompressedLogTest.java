package org.baton.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.baton.api.Termination;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.api.Test;

/**
 * One host becomes so slow that its delegate would need 1.5 s to decompress a second of the stream
 * into the node's log.
 */
class CompressedLogTest {
  private static final int HOST_COUNT = 5;
  private static final int MESSAGES_PER_SECOND = 100;
  private static final int MESSAGE_BYTES = 40_000;
  private static final int LOAD_SECONDS = 16;
  private static final double CPU_FRACTION = 0.1;
  private static final CostModel COSTS =
      new CostModel(2_000, 2_000, 1, 300_000, 200, new CostModel.Memory(30, 0, Long.MAX_VALUE, 0));

  private record Run(Cluster cluster, List<SimulatedMember> laggards) {
    long sumCounter(String name) {
      return laggards.stream()
          .mapToLong(it -> it.getStatus().counters().getOrDefault(name, 0L))
          .sum();
    }

    SimulatedMember findDelegate() {
      return laggards.stream().filter(cluster.listDelegates()::contains).findAny().orElseThrow();
    }

    void awaitCompressedBlocks(long blockCount) {
      awaitCondition(
          cluster,
          "compressed blocks in the log",
          () -> sumCounter("node_log_compressed_blocks") >= blockCount,
          Duration.ofSeconds(LOAD_SECONDS));
    }
  }

  @Test
  void starvedNodeKeepsTheBlocksThatItHasReceived() {
    runScript(
        run -> {
          long transferredBytes = run.cluster.sumCounter("transfer_bytes_sent");

          run.cluster.runFor(Duration.ofSeconds(LOAD_SECONDS));

          assertThat(run.sumCounter("node_skips")).isZero();
          assertThat(run.cluster.sumCounter("transfer_bytes_sent") - transferredBytes)
              .isLessThan(MESSAGES_PER_SECOND * MESSAGE_BYTES / 4);
          assertThat(run.sumCounter("spool_bytes_read")).isPositive();
          assertThat(run.cluster.sumCounter("node_log_compressed_blocks"))
              .isPositive()
              .isEqualTo(run.sumCounter("node_log_compressed_blocks"));
        });
  }

  @Test
  void laggingNodeKeepsAPausedDelegateAndReplacesACrashedOne() {
    runScript(
        run -> {
          run.awaitCompressedBlocks(1);
          run.cluster.getFaults().pause(run.findDelegate(), Duration.ofMillis(700));
          run.cluster.runFor(Duration.ofMillis(900));
          assertThat(run.sumCounter("takeovers")).isZero();

          run.cluster.getFaults().crash(run.findDelegate(), true);
          run.cluster.runFor(Duration.ofSeconds(LOAD_SECONDS));

          assertThat(run.sumCounter("takeovers")).isPositive();
        });
  }

  /** Its blocks are late by less than a second, so it decompresses them. */
  @Test
  void demotedNodeThatHasLaggedKeepsAPausedDelegate() {
    runScript(
        run -> {
          run.cluster.runFor(Duration.ofMillis(1500));
          assertThat(run.sumCounter("node_log_compressed_blocks")).isZero();

          run.cluster.getFaults().pause(run.findDelegate(), Duration.ofMillis(700));
          run.cluster.runFor(Duration.ofMillis(900));

          assertThat(run.sumCounter("takeovers")).isZero();
        });
  }

  /** No member serves the history after a shutdown. */
  @Test
  void membersDecompressTheirLastSlotsThemselvesInAShutdown() {
    runScript(
        run -> {
          run.awaitCompressedBlocks(1);
          for (SimulatedMember laggard : run.laggards) {
            run.cluster.getFaults().blockConsumer(laggard, Duration.ofSeconds(5));
          }

          long lastIndex = run.cluster.await(Scripts.getLeader(run.cluster).shutDownGroup());

          awaitCondition(
              run.cluster,
              "termination of the laggards",
              () -> run.laggards.stream().noneMatch(SimulatedMember::isRunning),
              Duration.ofSeconds(30));
          for (SimulatedMember laggard : run.laggards) {
            assertThat(laggard.getApplication().getLastIndex()).isEqualTo(lastIndex);
            assertThat(laggard.getApplication().getTermination())
                .extracting(Termination::cause)
                .isEqualTo(Termination.Cause.SHUT_DOWN);
          }
          RestartScripts.restartAll(run.cluster);
        });
  }

  private static void runScript(Consumer<Run> script) {
    ClusterSettings settings =
        ClusterSettings.of(3 * HOST_COUNT)
            .withHostCount(HOST_COUNT)
            .withArchive(new ClusterSettings.Archive(3, 64 << 20));
    var hardware = new AtomicReference<Hardware>();
    var capacity = new Host.Capacity(8, 1, 1e9, 300e6);
    Outcome outcome =
        new Simulation(1, settings, null)
            .run(
                cluster -> {
                  hardware.set(
                      new Hardware(
                          cluster.getWorld(), COSTS, Collections.nCopies(HOST_COUNT, capacity)));
                  cluster.getWorld().setSpoolBytes(64 << 20);
                  cluster.getWorld().setMaxRepairTailBytes(2 << 20);
                  cluster.getWorld().setLogBytes(() -> 16 << 20);
                  cluster.startInitialMembers();
                },
                cluster -> {
                  RestartScripts.awaitFullArchive(cluster);
                  cluster.forbidEvictions();
                  List<SimulatedMember> laggards = RestartScripts.listOnNonArchiveHost(cluster);
                  Host host = hardware.get().getHost(laggards.getFirst().getIndex());
                  host.setCpuFraction(CPU_FRACTION, Duration.ofMillis(10));
                  scheduleMessages(cluster, RestartScripts.listOthers(cluster, laggards));
                  script.accept(new Run(cluster, laggards));
                  host.setCpuFraction(1, Duration.ofMillis(10));
                });

    assertThat(outcome.violations()).isEmpty();
  }

  /** The payloads compress to a quarter. */
  private static void scheduleMessages(Cluster cluster, List<SimulatedMember> senders) {
    SeededRandom random = cluster.getWorld().splitRandom();
    for (int index = 0; index < LOAD_SECONDS * MESSAGES_PER_SECOND; index++) {
      SimulatedMember sender = senders.get(index % senders.size());
      cluster.schedule(
          SECONDS.toNanos(index) / MESSAGES_PER_SECOND,
          () -> {
            if (sender.canCall()) {
              sender.send(Arrays.copyOf(random.nextBytes(MESSAGE_BYTES / 4), MESSAGE_BYTES));
            }
          });
    }
  }
}
