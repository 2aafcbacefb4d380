package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.createSettings;
import static org.baton.simulator.RestartScripts.getDisk;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedApplication;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disk faults of running archive members, under traffic. */
final class StorageFaultTest {
  @Test
  void segmentsThatAreTruncatedUnderTrafficAreRebuilt() {
    runScript(
        3,
        cluster -> {
          for (SimulatedMember member : listArchiving(cluster)) {
            SimulatedDisk disk = getDisk(cluster, member).getFiles();
            String segment = listFiles(disk, ".segment").getLast();
            disk.truncateFile(segment, disk.getSize(segment) / 2);
            cluster.runFor(Duration.ofSeconds(6));
            assertThat(listFiles(disk, ".segment")).isNotEmpty().doesNotContain(segment);
          }
          restartAll(cluster);
        });
  }

  @Test
  void entryOfAFailedSyncSurvivesAPowerLossOnceItWasReplayed() {
    runScript(
        3,
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          List<SimulatedMember> members = listArchiving(cluster);
          long failedIndex = members.getFirst().getApplication().getLastIndex() + 1;
          members.forEach(it -> cluster.getFaults().failSyncs(it, Duration.ofMillis(500)));
          members.getFirst().send(new byte[100]);
          cluster.runFor(Duration.ofMillis(400));
          members.forEach(it -> cluster.getFaults().crash(it, false));
          cluster.runFor(Duration.ofSeconds(1));

          List<SimulatedMember> successors = restart(cluster, members);
          successors.forEach(
              it -> cluster.getFaults().slowDisk(it, Duration.ofMillis(100), TIMEOUT));
          awaitCondition(
              cluster,
              () ->
                  successors.stream()
                      .anyMatch(it -> it.getApplication().getLastIndex() == failedIndex),
              TIMEOUT);
          restartAll(cluster);

          assertThat(cluster.listActive().getFirst().getApplication().getLastIndex())
              .isEqualTo(failedIndex);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void writesThatExceedTheirTimeoutOnlyDelayDelivery(int memberCount) {
    runScript(
        memberCount,
        cluster -> {
          SimulatedApplication application = cluster.getMembers().getFirst().getApplication();
          cluster
              .listRunning()
              .forEach(it -> cluster.getFaults().slowDisk(it, Duration.ofSeconds(6), FOREVER));
          cluster.runFor(Duration.ofSeconds(20));
          cluster.getWorkload().stop();
          long orderedIndex = cluster.getMembers().getFirst().getStatus().orderedIndex();

          awaitCondition(
              cluster, () -> application.getLastIndex() >= orderedIndex, Duration.ofSeconds(60));
        });
  }

  @Test
  void fullArchiveIsCountedAsFailedAndReplaced() {
    runScript(
        createSettings(4).withSnapshotBytes(100_000),
        cluster -> {
          SimulatedMember full = listArchiving(cluster).getLast();

          cluster.getFaults().fillDisk(full, 50_000, FOREVER);

          awaitCondition(cluster, () -> !listArchiving(cluster).contains(full), TIMEOUT);
          assertThat(cluster.sumCounter("archive_failures")).isPositive();
        });
  }

  @Test
  void interruptedRestartsLeaveABoundedNumberOfSnapshots() {
    runScript(
        3,
        cluster -> {
          List<SimulatedDisk> disks =
              cluster.getMembers().stream().map(it -> getDisk(cluster, it).getFiles()).toList();
          for (int count = 0; count < 15; count++) {
            losePower(cluster, cluster.listRunning());
            List<String> earlier = listSnapshots(disks);
            restart(cluster, List.copyOf(cluster.getMembers()));
            awaitCondition(cluster, () -> !earlier.containsAll(listSnapshots(disks)), TIMEOUT);
          }

          assertThat(disks)
              .allSatisfy(it -> assertThat(listFiles(it, ".snapshot")).hasSizeBetween(1, 3));
          restartAll(cluster);
        });
  }

  @Test
  void restartCompletesWithASnapshotThatExceedsItsTimeout() {
    runScript(
        3,
        cluster -> {
          losePower(cluster, cluster.listRunning());
          List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));
          // Only the tasks that start with a snapshot are slow.
          cluster.setObserver(
              (milestone, member) -> {
                if (milestone == Milestone.SNAPSHOT_TAKEN) {
                  cluster
                      .getFaults()
                      .slowDisk(member, Duration.ofSeconds(33), Duration.ofMillis(50));
                }
              });

          awaitCondition(
              cluster, () -> cluster.listActive().equals(members), Duration.ofMinutes(3));
          cluster.setObserver((_, _) -> {});
        });
  }

  @Test
  void restartFreesTheSpaceOfAnInterruptedSnapshot() {
    runScript(
        3,
        cluster -> {
          losePower(cluster, cluster.listRunning());
          for (SimulatedMember member : cluster.getMembers()) {
            SimulatedDisk disk = getDisk(cluster, member).getFiles();
            disk.setContent(listFiles(disk, ".snapshot").getLast() + ".tmp", new byte[4 << 20]);
            disk.setCapacityBytes(disk.getUsedBytes());
          }

          restartAll(cluster);
        });
  }

  @Test
  void formerArchiveBecomesHistoryOnceItsSuccessorHasASnapshot() {
    runScript(
        ClusterSettings.of(4).withArchive(new ClusterSettings.Archive(3, 1 << 20, 0)),
        cluster -> {
          SimulatedMember former = listArchiving(cluster).getLast();
          SimulatedDisk disk = getDisk(cluster, former).getFiles();
          cluster
              .getFaults()
              .failSnapshots(listOthers(cluster, listArchiving(cluster)).getFirst(), TIMEOUT);
          cluster.getFaults().crash(former, false);
          cluster.runFor(Duration.ofSeconds(2));
          cluster.getFaults().restart(former);

          cluster.runFor(Duration.ofSeconds(15));
          assertThat(listFiles(disk, ".snapshot")).isNotEmpty();

          cluster.runFor(Duration.ofSeconds(30));
          assertThat(disk.listFiles())
              .map(name -> name.replaceFirst("^trimmed-.*", "trimmed"))
              .containsExactly("marker.spare", "trimmed", "view");
        });
  }

  private static List<String> listSnapshots(List<SimulatedDisk> disks) {
    return disks.stream().flatMap(it -> listFiles(it, ".snapshot").stream()).toList();
  }

  private static List<String> listFiles(SimulatedDisk disk, String suffix) {
    return disk.listFiles().stream().filter(it -> it.endsWith(suffix)).toList();
  }
}
