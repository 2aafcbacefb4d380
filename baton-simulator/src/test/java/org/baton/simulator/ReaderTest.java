package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.awaitFullArchive;
import static org.baton.simulator.RestartScripts.forceRestart;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionException.Reason;
import org.baton.core.platform.Release;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.SimulatedSubscriber;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Subscribers and local checkpoints. Each run ends with the check that every reader has a range of
 * the members' callbacks, and that every subscriber without a failure has the last message.
 */
class ReaderTest {
  private static final Duration PERIOD = Duration.ofSeconds(3);
  private static final ClusterSettings WITH_HISTORY =
      ClusterSettings.of(6).withArchive(new ClusterSettings.Archive(3, 32 << 10));
  private static final ClusterSettings WITHOUT_HISTORY =
      ClusterSettings.of(4).withArchive(new ClusterSettings.Archive(3, 32 << 10, 0));

  @Test
  void subscribersContinueWhileEachArchiveCrashesAndTheGroupRestartsTwice() {
    runScript(
        WITH_HISTORY,
        cluster -> {
          SimulatedSubscriber live = cluster.getReaders().startSubscriber();
          SimulatedSubscriber stopped = cluster.getReaders().startSubscriber();
          stopped.stopFor(PERIOD.multipliedBy(8));
          for (SimulatedMember archive : listArchiving(cluster)) {
            cluster.getFaults().crash(archive, archive.getIndex() % 2 == 0);
            cluster.runFor(PERIOD.multipliedBy(2));
          }
          restartAll(cluster);
          restartAll(cluster);
          cluster.runFor(PERIOD.multipliedBy(8));

          assertThat(List.of(live, stopped))
              .allMatch(it -> it.getSubscription().getStatus().source().isPresent());
        });
  }

  /** That snapshot is at an empty slot, which no archive stores. */
  @Test
  void subscriberCrossesARestartFromASnapshotAfterTheLastEntry() {
    runScript(
        WITH_HISTORY,
        cluster -> {
          SimulatedSubscriber subscriber = cluster.getReaders().startSubscriber();
          cluster.runFor(PERIOD);
          cluster.getWorkload().stop();
          cluster.runFor(PERIOD);
          SimulatedMember archive = listArchiving(cluster).getLast();
          cluster.getDirectories().emptyDirectory(archive);
          cluster.runFor(PERIOD.multipliedBy(3));

          restartAll(cluster);
          cluster.runFor(Duration.ofSeconds(15));

          assertThat(subscriber.getSubscription().getStatus().source()).isPresent();
        });
  }

  @Test
  void subscriberBehindTheHistoryFailsWithTheNextRetainedIndex() {
    runScript(
        WITHOUT_HISTORY,
        cluster -> {
          SimulatedSubscriber stopped = cluster.getReaders().startSubscriber();
          cluster.runFor(PERIOD);
          stopped.stopFor(Duration.ofSeconds(30));

          SubscriptionException failure = awaitFailure(cluster, stopped);

          assertThat(failure.getReason()).isEqualTo(Reason.HISTORY_TRIMMED);
          assertThat(failure.getIndex()).isGreaterThan(stopped.getLastIndex() + 1);
        });
  }

  @Test
  void forcedRestartAbandonsASubscriberAndACheckpointBeyondItsIndex() {
    Outcome outcome =
        runScript(
            ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 1 << 20)),
            cluster -> {
              SimulatedSubscriber behind = cluster.getReaders().startSubscriber();
              SimulatedSubscriber ahead = cluster.getReaders().startSubscriber();
              behind.stopFor(PERIOD.multipliedBy(5));
              cluster.runFor(PERIOD);
              SimulatedMember survivor = cluster.getMembers().getLast();
              SimulatedDisk backup = cluster.getDirectories().copyDirectory(survivor);
              cluster.runFor(PERIOD);
              cluster.getReaders().offerLastState();
              List<SimulatedMember> lost = listOthers(cluster, List.of(survivor));
              losePower(cluster, cluster.listRunning());
              cluster.getDirectories().restoreDirectory(survivor, backup);
              lost.forEach(cluster.getDirectories()::emptyDirectory);

              SimulatedMember founder = forceRestart(cluster, restart(cluster, List.of(survivor)));
              awaitCondition(cluster, founder::isActive, TIMEOUT);
              restart(cluster, lost);
              awaitFullArchive(cluster);

              SubscriptionException failure = awaitFailure(cluster, ahead);
              assertThat(failure.getReason()).isEqualTo(Reason.HISTORY_ABANDONED);
              assertThat(failure.getIndex())
                  .isEqualTo(
                      founder.getStatus().archive().restart().orElseThrow().recoveredIndex());
              cluster.runFor(PERIOD.multipliedBy(5));
              assertThat(behind.getLastIndex()).isGreaterThan(ahead.getLastIndex());
            });

    assertThat(outcome.totals().get("readers", "checkpoints_loaded")).isZero();
  }

  @Test
  void liveSubscriberOfACutOffArchiveStartsAfterEveryDeliveredMessage() {
    runScript(
        WITH_HISTORY,
        cluster -> {
          List<SimulatedMember> archives = listArchiving(cluster);
          SimulatedMember archive =
              listOthers(cluster, List.of(Scripts.getLeader(cluster))).stream()
                  .filter(archives::contains)
                  .findFirst()
                  .orElseThrow();
          cluster.getFaults().partition(List.of(archive), false, Duration.ofMillis(900));
          cluster.runFor(Duration.ofMillis(600));
          assertThat(archive.getApplication().getLastIndex())
              .isLessThan(Scripts.getLeader(cluster).getApplication().getLastIndex());

          cluster.await(cluster.getReaders().checkLiveStart(List.of(archive), TIMEOUT));
        });
  }

  @Test
  void liveSubscriberStartsAtAnArchiveWhoseCallbackBlocks() {
    runScript(
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(1, 1 << 20)),
        cluster -> {
          List<SimulatedMember> archives = listArchiving(cluster);
          cluster.getFaults().blockConsumer(archives.getFirst(), PERIOD);
          cluster.runFor(Duration.ofMillis(500));

          cluster.await(cluster.getReaders().checkLiveStart(archives, Duration.ofSeconds(1)));
        });
  }

  @Test
  void liveSubscriberStartsWhileEachSyncTakesOver1Second() {
    runScript(
        RestartScripts.createSettings(3),
        cluster -> {
          for (SimulatedMember member : cluster.listActive()) {
            cluster.getFaults().slowDisk(member, Duration.ofMillis(1400), RestartScripts.FOREVER);
          }
          cluster.runFor(PERIOD);

          cluster.await(cluster.getReaders().checkLiveStart(cluster.listActive(), TIMEOUT));
        });
  }

  @Test
  void groupAtLevel1RefusesSubscribers() {
    runScript(
        WITH_HISTORY.withRelease(new Release("old", 1, 1)),
        cluster -> {
          SubscriptionException failure =
              awaitFailure(cluster, cluster.getReaders().startSubscriber());

          assertThat(failure.getReason()).isEqualTo(Reason.UNSUPPORTED);
          assertThat(failure).hasMessageContaining("baton upgrade finalize");
        });
  }

  @Test
  void joinersResumeFromACheckpointWithoutASnapshotAlsoDuringAndAfterARestart() {
    runScript(
        WITH_HISTORY,
        cluster -> {
          cluster.getReaders().offerLastState();
          long snapshotCount = cluster.sumCounter("snapshots_taken");
          cluster.runFor(PERIOD);

          rejoinLastMember(cluster);
          restartAll(cluster);
          cluster.runFor(PERIOD);
          rejoinLastMember(cluster);

          assertThat(cluster.sumCounter("snapshots_taken")).isEqualTo(snapshotCount);
          // The member that restarts the group restores its archive.
          assertThat(cluster.getTotals().get("readers", "checkpoints_resumed")).isEqualTo(7);
        });
  }

  @Test
  void checkpointBehindTheHistoryIsNotLoaded() {
    runScript(
        WITHOUT_HISTORY,
        cluster -> {
          cluster.getReaders().offerLastState();
          cluster.runFor(Duration.ofSeconds(20));

          rejoinLastMember(cluster);

          assertThat(cluster.getTotals().get("readers", "checkpoints_loaded")).isZero();
        });
  }

  @Test
  void snapshotFollowsAReplayThatReachesAGap() {
    runScript(
        WITH_HISTORY,
        cluster -> {
          cluster.getReaders().offerLastState();
          cluster.runFor(Duration.ofSeconds(30));
          for (SimulatedMember archive : listArchiving(cluster)) {
            SimulatedDisk files = cluster.getDirectories().getFiles(archive);
            files.listFiles().stream()
                .filter(it -> it.endsWith(".history"))
                .sorted()
                .skip(4)
                .forEach(files::removeFile);
          }

          rejoinLastMember(cluster);

          assertThat(cluster.getTotals().get("readers", "checkpoints_loaded")).isEqualTo(1);
          assertThat(cluster.getTotals().get("readers", "checkpoints_resumed")).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void randomRunKeepsBothPromises(long seed) {
    Outcome outcome =
        RandomRun.runWithReaders(seed, RunSettings.draw(seed, 4).withArchive(seed), null);

    assertThat(outcome.violations()).isEmpty();
    assertThat(outcome.totals().get("readers", "messages")).isPositive();
  }

  private static Outcome runScript(ClusterSettings settings, Consumer<Cluster> script) {
    return RestartScripts.runScript(
        settings,
        cluster -> {
          cluster.getReaders().saveStates(0.1);
          cluster.runFor(Duration.ofSeconds(1));
          script.accept(cluster);
        });
  }

  private static void rejoinLastMember(Cluster cluster) {
    SimulatedMember member = listOthers(cluster, listArchiving(cluster)).getLast();
    cluster.getFaults().crash(member, false);
    cluster.runFor(Duration.ofSeconds(1));
    awaitCondition(cluster, cluster.getFaults().restart(member)::isActive, TIMEOUT);
  }

  private static SubscriptionException awaitFailure(
      Cluster cluster, SimulatedSubscriber subscriber) {
    awaitCondition(cluster, () -> subscriber.findFailure().isPresent(), Duration.ofMinutes(2));
    return subscriber.findFailure().orElseThrow();
  }
}
