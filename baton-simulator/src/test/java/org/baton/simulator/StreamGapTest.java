package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.baton.api.ArchiveMember;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Members whose stream omits slots, because their node's log holds less than a tolerated pause. The
 * checker compares their messages, views, swaps and send results with those of the others.
 */
class StreamGapTest {
  /** 2 MB/s. */
  private static final Workload.Settings LOAD = new Workload.Settings(400, 1, 1, 10_000, 0, 0);

  private static final int HOST_COUNT = 4;
  private static final int LOG_BYTES = 1 << 20;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  @ParameterizedTest(name = "{0} archives")
  @ValueSource(ints = {0, 3})
  void repeatedGapsSpanViewsSwapsAndOwnSends(int archiveCount) {
    runScript(
        archiveCount,
        cluster -> {
          SimulatedMember laggard = listPlainFollowers(cluster).getLast();
          ModuleSpec module =
              laggard.getStatus().modules().stream()
                  .filter(it -> it.kind() == ModuleKind.TOTAL_ORDER)
                  .findAny()
                  .orElseThrow();
          for (int round = 0; round < 3; round++) {
            CompletableFuture<SwapRecord> swap =
                laggard.swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module)));
            cluster.runFor(Duration.ofMillis(20));
            long sequence = laggard.send(new byte[100]);
            cluster.runFor(Duration.ofMillis(1));
            cluster.getFaults().pause(laggard, PAUSE);
            cluster.getFaults().join();
            cluster.runFor(PAUSE.plusMillis(100));

            assertThat(cluster.await(swap).state()).isEqualTo(SwapRecord.State.COMPLETED);
            awaitCondition(cluster, () -> laggard.getAcceptedSequence() >= sequence, TIMEOUT);
          }
          awaitCatchUp(cluster, laggard);

          SimulatedMember other = Scripts.getLeader(cluster);
          assertThat(countGaps(laggard)).isGreaterThanOrEqualTo(3);
          assertThat(laggard.getApplication().getSwaps())
              .isEqualTo(other.getApplication().getSwaps());
          assertThat(laggard.getStatus().swaps()).isEqualTo(other.getStatus().swaps());
          assertThat(laggard.getStatus().view()).isEqualTo(other.getStatus().view());
        });
  }

  @ParameterizedTest(name = "{0} archives")
  @ValueSource(ints = {0, 3})
  void leaverWhoseRemovalIsInAGapReceivesEverythingUpToIt(int archiveCount) {
    runScript(
        archiveCount,
        cluster -> {
          SimulatedMember leaver = leaveAndPause(cluster, PAUSE.multipliedBy(2));
          long viewIndex = Scripts.getLeader(cluster).getApplication().getView().index();

          assertThat(awaitTermination(cluster, leaver).cause()).isEqualTo(Termination.Cause.LEFT);
          assertThat(leaver.getApplication().getLastIndex()).isEqualTo(viewIndex);
          assertThat(countGaps(leaver)).isOne();
        });
  }

  @Test
  void leaverWhoseGapIsNotRetainedFails() {
    runScript(
        0,
        cluster -> {
          SimulatedMember leaver = leaveAndPause(cluster, Duration.ofSeconds(14));
          cluster.runFor(Duration.ofSeconds(14));

          Termination termination = awaitTermination(cluster, leaver);
          assertThat(termination.cause()).isEqualTo(Termination.Cause.EVICTED);
          assertThat(termination.detail()).endsWith("the history no longer retains them");
        });
  }

  /** The restart needs the messages of the gap, which only the laggard's peers had synced. */
  @Test
  void archiveMemberStartsANewArchiveAfterAGap() {
    runScript(
        3,
        cluster -> {
          SimulatedMember laggard =
              listArchiving(cluster).stream()
                  .filter(cluster.listDelegates()::contains)
                  .filter(it -> it != Scripts.getLeader(cluster))
                  .findAny()
                  .orElseThrow();
          long snapshotCount = laggard.getStatus().counters().get("archive_snapshots");
          cluster.getFaults().pause(laggard, Duration.ofMillis(1500));
          awaitCondition(cluster, "a gap", () -> countGaps(laggard) == 1, TIMEOUT);
          awaitCatchUp(cluster, laggard);
          awaitCondition(
              cluster,
              () ->
                  laggard.getStatus().counters().get("archive_snapshots") > snapshotCount
                      && laggard.getStatus().archive().memberStates().stream()
                          .allMatch(it -> it.state() == ArchiveMember.State.SYNCED),
              TIMEOUT);
          assertThat(laggard.isArchiveMember()).isTrue();

          RestartScripts.restartWithoutFilesOf(
              cluster,
              listArchiving(cluster).stream().filter(it -> it != laggard).findAny().orElseThrow());
        });
  }

  @Test
  void pauseOfTheLongKeepersEvictsNobodyWhileOneOfThemCrashes() {
    runScript(
        0,
        cluster -> {
          List<SimulatedMember> keepers = listFollowerKeepers(cluster);
          cluster.runFor(Duration.ofSeconds(3));
          assertThat(keepers)
              .allMatch(it -> it.getStatus().counters().get("history_memory_bytes") < LOG_BYTES);
          cluster.getFaults().crash(keepers.getFirst(), true);
          List<SimulatedMember> paused = keepers.subList(1, keepers.size());
          assertThat(paused).hasSizeGreaterThan(1);
          paused.forEach(it -> cluster.getFaults().pause(it, PAUSE));
          cluster.runFor(PAUSE);

          paused.forEach(keeper -> awaitCatchUp(cluster, keeper));
          assertThat(paused).filteredOn(it -> countGaps(it) == 1).hasSizeGreaterThan(1);
        });
  }

  /** Returns the leaver once the others have removed it. It is still paused. */
  private static SimulatedMember leaveAndPause(Cluster cluster, Duration duration) {
    SimulatedMember leaver = listPlainFollowers(cluster).getLast();
    cluster.getWorkload().stop();
    cluster.runFor(PAUSE);
    cluster.getFaults().leave(leaver);
    cluster.runFor(Duration.ofMillis(1));
    cluster.getFaults().pause(leaver, duration);

    cluster.getWorkload().start(LOAD);
    awaitCondition(cluster, () -> Scripts.isRemoved(cluster, leaver), PAUSE);
    return leaver;
  }

  /** Returns the long keepers and the standbys. Only the delegates keep history besides them. */
  private static List<SimulatedMember> listFollowerKeepers(Cluster cluster) {
    cluster.getFaults().blockConsumer(Scripts.getLeader(cluster), PAUSE);
    cluster.runFor(PAUSE);
    List<SimulatedMember> delegates = cluster.listDelegates();
    return listOthers(cluster, delegates).stream()
        .filter(it -> it.getStatus().counters().get("history_memory_bytes") > 0)
        .toList();
  }

  private static List<SimulatedMember> listPlainFollowers(Cluster cluster) {
    return listOthers(cluster, cluster.listDelegates()).stream()
        .filter(it -> !it.isArchiveMember())
        .toList();
  }

  private static long countGaps(SimulatedMember member) {
    return member.getStatus().counters().get("stream_gaps");
  }

  private static void awaitCatchUp(Cluster cluster, SimulatedMember member) {
    long index = Scripts.getLeader(cluster).getApplication().getLastIndex();
    awaitCondition(cluster, () -> member.getApplication().getLastIndex() > index, TIMEOUT);
  }

  private static Termination awaitTermination(Cluster cluster, SimulatedMember member) {
    awaitCondition(cluster, () -> member.getApplication().getTermination() != null, TIMEOUT);
    return member.getApplication().getTermination();
  }

  private static void runScript(int archiveCount, Consumer<Cluster> script) {
    ClusterSettings settings =
        ClusterSettings.of(3 * HOST_COUNT).withHostCount(HOST_COUNT).withBuffers(2 << 20, 12 << 20);
    Scripts.assertPasses(
        1,
        archiveCount == 0
            ? settings
            : settings.withArchive(new ClusterSettings.Archive(archiveCount, 64 << 20)),
        cluster -> {
          if (archiveCount > 0) {
            RestartScripts.awaitFullArchive(cluster);
          }
          for (SimulatedMember member : cluster.getMembers()) {
            cluster
                .getWorld()
                .findNode(member.getSelf().id())
                .ifPresent(it -> it.setLogCapacityBytes(LOG_BYTES));
          }
          cluster.runFor(Duration.ofMillis(300));
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofMillis(500));
          script.accept(cluster);
        });
  }
}
