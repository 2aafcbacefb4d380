package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;

/** More readers than the only archive serves at once, each of which needs it for over 10 s. */
final class BusyArchiveTest {
  private static final Duration LOAD_DURATION = Duration.ofSeconds(16);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The small retention limits a batch to 128 KiB, so the round trip limits a reader's rate. */
  private static final ClusterSettings SETTINGS =
      ClusterSettings.of(3)
          .withBuffers(2 << 20, 4 << 20)
          .withArchive(new ClusterSettings.Archive(1, 1 << 30));

  @Test
  void everyJoinerReplaysItsCheckpoint() {
    RestartScripts.runScript(
        SETTINGS,
        cluster -> {
          offerCheckpoint(cluster);
          writeHistory(cluster);
          long snapshotCount = cluster.sumCounter("snapshots_taken");

          List<SimulatedMember> joiners = startDistantJoiners(cluster, 5);
          awaitCondition(
              cluster, () -> joiners.stream().allMatch(SimulatedMember::isActive), TIMEOUT);

          assertThat(cluster.sumCounter("snapshots_taken")).isEqualTo(snapshotCount);
        });
  }

  @Test
  void laggardIsNotEvictedWhileJoinersReplay() {
    RestartScripts.runScript(
        SETTINGS,
        cluster -> {
          cluster.forbidEvictions();
          offerCheckpoint(cluster);
          SimulatedMember laggard = listOthers(cluster, listArchiving(cluster)).getLast();
          cluster
              .getFaults()
              .slowConsumer(laggard, Duration.ofMillis(500), LOAD_DURATION.plusSeconds(2));
          writeHistory(cluster);

          List<SimulatedMember> joiners = startDistantJoiners(cluster, 3);
          awaitCondition(
              cluster, () -> joiners.stream().allMatch(SimulatedMember::isActive), TIMEOUT);

          assertThat(laggard.isActive()).isTrue();
          assertThat(laggard.getStatus().counters().get("history_messages_fetched")).isPositive();
        });
  }

  private static void offerCheckpoint(Cluster cluster) {
    cluster.getReaders().saveStates(1);
    cluster.getWorkload().start(Workload.Settings.steady(20));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getReaders().offerLastState();
    cluster.getReaders().saveStates(0);
  }

  private static void writeHistory(Cluster cluster) {
    cluster.getWorkload().start(new Workload.Settings(40, 1, 1, 100_000, 0, 0));
    cluster.runFor(LOAD_DURATION);
    cluster.getWorkload().stop();
  }

  private static List<SimulatedMember> startDistantJoiners(Cluster cluster, int joinerCount) {
    List<SimulatedMember> joiners =
        Stream.generate(cluster.getFaults()::join).limit(joinerCount).toList();
    joiners.forEach(
        it -> cluster.getFaults().delay(it, Duration.ofMillis(75), RestartScripts.FOREVER));
    return joiners;
  }
}
