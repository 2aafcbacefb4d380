package org.baton.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.baton.core.memory.InProcessSpoolStorage;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The applications of a host without an archive lag by several times its log and their memory. */
class SpoolTest {
  private static final int HOST_COUNT = 5;
  private static final int MESSAGES_PER_SECOND = 50;
  private static final int MESSAGE_BYTES = 40_000;
  private static final int SLOW_SECONDS = 12;
  private static final long STREAM_BYTES =
      (long) SLOW_SECONDS * MESSAGES_PER_SECOND * MESSAGE_BYTES;

  /** The members of the lagging host, and the bytes that it has received from other hosts. */
  private record Run(Cluster cluster, List<SimulatedMember> laggards, AtomicLong receivedBytes) {
    double computeBytesPerStreamByte() {
      return (double) receivedBytes.get() / STREAM_BYTES;
    }

    long sumCounter(String name) {
      return laggards.stream()
          .mapToLong(it -> it.getStatus().counters().getOrDefault(name, 0L))
          .sum();
    }

    long countSpooledBytes() {
      return cluster.getWorld().listSpools().stream()
          .mapToLong(InProcessSpoolStorage::countStoredBytes)
          .sum();
    }

    void runForSeconds(int secondCount) {
      cluster.runFor(Duration.ofSeconds(secondCount));
    }

    SimulatedMember findDelegate() {
      return laggards.stream().filter(cluster.listDelegates()::contains).findAny().orElseThrow();
    }

    void awaitCatchUp() {
      long lastIndex = (long) SLOW_SECONDS * MESSAGES_PER_SECOND;
      awaitCondition(
          cluster,
          "catch-up of the laggards",
          () ->
              laggards.stream()
                  .filter(SimulatedMember::isRunning)
                  .allMatch(it -> it.getApplication().getLastIndex() >= lastIndex),
          Duration.ofSeconds(SLOW_SECONDS + 10));
      runForSeconds(1);
      assertThat(cluster.sumCounter("history_messages_fetched")).isGreaterThan(lastIndex / 4);
    }
  }

  @ParameterizedTest(name = "{0} per host")
  @ValueSource(ints = {1, 3})
  void laggingHostReceivesEachByteOnce(int membersPerHost) {
    runScript(
        membersPerHost,
        run -> {
          run.awaitCatchUp();

          assertThat(run.computeBytesPerStreamByte()).isBetween(1.0, 1.1);
          assertThat(run.countSpooledBytes()).isZero();
          assertThat(run.cluster.sumCounter("spool_bytes_written"))
              .as("bytes that all hosts have spooled")
              .isEqualTo(run.sumCounter("spool_bytes_written"));
        });
  }

  @Test
  void hostOfAMemoryOnlyGroupReadsFromItsOwnDelegate() {
    ClusterSettings settings =
        ClusterSettings.of(3 * HOST_COUNT)
            .withHostCount(HOST_COUNT)
            .withBuffers(4 << 20, 256 << 20);
    runScript(
        settings,
        cluster -> {
          String host = cluster.getMembers().getLast().getSelf().host();
          return cluster.getMembers().stream()
              .filter(it -> it.getSelf().host().equals(host))
              .toList();
        },
        run -> {
          run.awaitCatchUp();

          assertThat(run.computeBytesPerStreamByte()).isBetween(1.0, 1.1);
          assertThat(run.cluster.sumCounter("spool_bytes_written")).isZero();
        });
  }

  @Test
  void fullSpoolSavesItsCapacity() {
    runScript(
        3,
        run -> {
          run.cluster.getWorld().setSpoolBytes(STREAM_BYTES / 3);
          run.runForSeconds(SLOW_SECONDS - 1);
          assertThat(run.countSpooledBytes()).isLessThan(STREAM_BYTES / 3 + (2 << 20));

          run.awaitCatchUp();

          assertThat(run.sumCounter("spool_slots_omitted")).isPositive();
          assertThat(run.computeBytesPerStreamByte()).isBetween(1.2, 1.7);
        });
  }

  @Test
  void spoolOutlastsPausesAndTheCrashOfItsWriter() {
    runScript(
        3,
        run -> {
          run.runForSeconds(4);
          run.cluster.getFaults().pause(run.findDelegate(), Duration.ofMillis(600));
          run.runForSeconds(4);
          run.cluster.getFaults().crash(run.findDelegate(), true);

          run.awaitCatchUp();

          assertThat(run.cluster.sumCounter("takeovers")).isPositive();
          assertThat(run.computeBytesPerStreamByte()).isLessThan(1.25);
        });
  }

  @ParameterizedTest(name = "deleted {0}")
  @ValueSource(booleans = {false, true})
  void archivesReplaceDamagedFiles(boolean isDeleted) {
    runScript(
        3,
        run -> {
          run.runForSeconds(8);
          run.cluster
              .getWorld()
              .listSpools()
              .forEach(
                  isDeleted ? InProcessSpoolStorage::close : InProcessSpoolStorage::corruptFiles);

          run.awaitCatchUp();

          assertThat(run.computeBytesPerStreamByte()).isGreaterThan(1.1);
        });
  }

  /** The host's blocks are lost for two seconds, twice. */
  @Test
  void hostFetchesOnlyWhatItsNodeHasSkipped() {
    runScript(
        3,
        run -> {
          run.cluster.getWorld().setMaxRepairTailBytes(128 << 10);
          long transferredBytes = run.cluster.sumCounter("transfer_bytes_sent");
          for (int index = 0; index < 2; index++) {
            run.runForSeconds(3);
            observeFrames(run, true);
            run.runForSeconds(2);
            observeFrames(run, false);
          }

          run.awaitCatchUp();

          assertThat(run.sumCounter("node_skips")).isGreaterThanOrEqualTo(2);
          // Each loss ends with a skip that passes up to half a second of blocks that arrived.
          assertThat(run.cluster.sumCounter("transfer_bytes_sent") - transferredBytes)
              .isBetween(4L * STREAM_BYTES / SLOW_SECONDS, 5L * STREAM_BYTES / SLOW_SECONDS);
          assertThat(run.computeBytesPerStreamByte()).isLessThan(1.25);
        });
  }

  private static void runScript(int membersPerHost, Consumer<Run> script) {
    ClusterSettings settings =
        ClusterSettings.of(membersPerHost * HOST_COUNT)
            .withHostCount(HOST_COUNT)
            .withBuffers(4 << 20, 16 << 20)
            .withArchive(new ClusterSettings.Archive(3, 64 << 20));
    runScript(
        settings,
        cluster -> {
          RestartScripts.awaitFullArchive(cluster);
          return RestartScripts.listOnNonArchiveHost(cluster);
        },
        script);
  }

  private static void runScript(
      ClusterSettings settings,
      Function<Cluster, List<SimulatedMember>> laggardSelector,
      Consumer<Run> script) {
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          List<SimulatedMember> laggards = laggardSelector.apply(cluster);
          cluster.forbidEvictions();
          cluster.getWorld().setSpoolBytes(2 * STREAM_BYTES);
          var run = new Run(cluster, laggards, new AtomicLong());
          observeFrames(run, false);
          scheduleMessages(cluster, RestartScripts.listOthers(cluster, laggards));
          for (SimulatedMember laggard : laggards) {
            if (laggards.size() > 1) {
              Scripts.setLogBytes(cluster, laggard, 6 << 20);
            }
            cluster
                .getFaults()
                .slowConsumer(laggard, Duration.ofMillis(200), Duration.ofSeconds(SLOW_SECONDS));
          }
          script.accept(run);
        });
  }

  private static void observeFrames(Run run, boolean dropsBulkFrames) {
    String host = run.laggards.getFirst().getSelf().host();
    run.cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(
            frame -> {
              if (!frame.destination().host().equals(host)
                  || frame.source().getSelf().host().equals(host)) {
                return frame;
              }
              if (dropsBulkFrames && frame.priority() == Network.Priority.BULK) {
                return Scripts.dropFrame(frame);
              }
              run.receivedBytes.addAndGet(frame.getByteCount());
              return frame;
            });
  }

  /** The payloads are incompressible, so a live and a fetched copy have the same size. */
  private static void scheduleMessages(Cluster cluster, List<SimulatedMember> senders) {
    SeededRandom random = cluster.getWorld().splitRandom();
    for (int index = 0; index < SLOW_SECONDS * MESSAGES_PER_SECOND; index++) {
      SimulatedMember sender = senders.get(index % senders.size());
      cluster.schedule(
          SECONDS.toNanos(index) / MESSAGES_PER_SECOND,
          () -> sender.send(random.nextBytes(MESSAGE_BYTES)));
    }
  }
}
