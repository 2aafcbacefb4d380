package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.baton.core.storage.segment.HistoryFile;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program fills the disks of archive members. */
final class FullDiskTest {
  private static final int LAST_MESSAGE_BYTES = 100_000;

  @Test
  void restartOnFullDisksDeletesHistory() {
    runScript(
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 64 << 10)),
        cluster -> {
          List<SimulatedDisk> disks =
              cluster.getMembers().stream().map(cluster.getDirectories()::getFiles).toList();
          awaitCondition(
              cluster,
              () -> disks.stream().allMatch(it -> countHistoryFiles(it) >= 4),
              Duration.ofMinutes(2));
          RestartScripts.losePower(cluster, cluster.listRunning());
          for (SimulatedDisk disk : disks) {
            disk.listFiles().stream().filter(it -> it.endsWith(".tmp")).forEach(disk::removeFile);
            disk.setCapacityBytes(disk.getUsedBytes());
          }

          RestartScripts.restartAll(cluster);
        });
  }

  @KnownIssue(
      value = "H120: a member that copies the last entries keeps those before the newest snapshot",
      failure = ".*the unmet requirement.*the restart is not yet stored by m[12].*")
  @Test
  void restartFreesEntriesBeforeTheSnapshotOfAnotherArchive() {
    restartWithOlderSnapshots(LAST_MESSAGE_BYTES / 2);
  }

  @Test
  void restartCopiesTheLastEntriesBesideAnOlderSnapshot() {
    restartWithOlderSnapshots(2 * LAST_MESSAGE_BYTES);
  }

  /**
   * The first archive has the newest snapshot and the last message. The two others have an older
   * snapshot, and {@code freeBytes} of space. All disks have the same capacity.
   */
  private static void restartWithOlderSnapshots(int freeBytes) {
    runScript(
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 256 << 10)),
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          List<SimulatedDisk> disks =
              members.stream().map(cluster.getDirectories()::getFiles).toList();
          List<SimulatedMember> shorter = members.subList(1, 3);
          cluster.getWorkload().stop();
          shorter.forEach(it -> cluster.getFaults().failSnapshots(it, FOREVER));
          SplittableRandom random = new SplittableRandom(1);
          byte[] payload = new byte[LAST_MESSAGE_BYTES];
          for (int count = 0; count < 10; count++) {
            random.nextBytes(payload);
            assertThat(members.getFirst().send(payload.clone())).isPositive();
            cluster.runFor(Duration.ofMillis(200));
          }
          // The shorter archives must end after the newest snapshot.
          assertThat(members.getFirst().send(new byte[16])).isPositive();
          cluster.runFor(Duration.ofMillis(200));
          shorter.forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          random.nextBytes(payload);
          assertThat(members.getFirst().send(payload)).isPositive();
          cluster.runFor(Duration.ofMillis(300));
          RestartScripts.losePower(cluster, members);
          cluster.getFaults().liftAll();
          for (SimulatedDisk disk : disks) {
            disk.listFiles().stream()
                .filter(it -> it.endsWith(".tmp") || it.endsWith(HistoryFile.SUFFIX))
                .forEach(disk::removeFile);
          }
          long capacityBytes =
              Math.max(disks.get(1).getUsedBytes(), disks.get(2).getUsedBytes()) + freeBytes;
          assertThat(disks.getFirst().getUsedBytes())
              .isLessThan(capacityBytes - 2 * payload.length);
          disks.forEach(it -> it.setCapacityBytes(capacityBytes));

          SimulatedMember first = RestartScripts.restart(cluster, members).getFirst();
          cluster.runUntil(first::isActive, TIMEOUT);
          assertThat(first.getStatus().archive().pendingRestart().map(it -> it.unmetRequirement()))
              .as("the unmet requirement")
              .isEmpty();
          assertThat(first.send(new byte[16])).isPositive();

          FaultyMemberRestartTest.awaitAcceptedSend(cluster, TIMEOUT);
        });
  }

  /** The only spare member shares a host with another archive, or a zone if there are zones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedMemberArchivesAgainOnlyOnceItsDiskHasSpace(boolean hasZones) {
    ClusterSettings settings =
        hasZones
            ? RestartScripts.createSettings(4).withZoneCount(3)
            : ClusterSettings.of(3)
                .withHostCount(2)
                .withArchive(new ClusterSettings.Archive(2, 1 << 20));
    runScript(
        settings.withSnapshotBytes(400_000),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(3));
          SimulatedMember full = cluster.getMembers().get(1);
          assertThat(listArchiving(cluster)).contains(full);
          cluster.getFaults().fillDisk(full, 100_000, FOREVER);
          awaitCondition(cluster, () -> !isArchiving(cluster, full), TIMEOUT);

          cluster.runUntil(() -> isArchiving(cluster, full), TIMEOUT);
          assertThat(isArchiving(cluster, full)).as("the full member archives").isFalse();

          cluster.getFaults().liftAll();
          awaitCondition(cluster, () -> isArchiving(cluster, full), Duration.ofSeconds(5));
        });
  }

  @KnownIssue(
      value = "H93: a member forgets its shortage of space after 10 minutes, or when it restarts",
      failure = ".*the member archives on its full disk.* to be false but was true")
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedMemberDoesNotArchiveWhileItsDiskStaysFull(boolean restarts) {
    runScript(
        ClusterSettings.of(3)
            .withHostCount(2)
            .withArchive(new ClusterSettings.Archive(2, 1 << 20))
            .withSnapshotBytes(400_000),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(3));
          SimulatedMember full = cluster.getMembers().get(1);
          assertThat(listArchiving(cluster)).contains(full);
          cluster.getFaults().fillDisk(full, 100_000, FOREVER);
          awaitCondition(cluster, () -> !isArchiving(cluster, full), TIMEOUT);
          cluster.getWorkload().stop();
          if (restarts) {
            cluster.getFaults().crash(full, false);
            cluster.runFor(Duration.ofSeconds(3));
          }
          SimulatedMember member = restarts ? cluster.getFaults().restart(full) : full;
          awaitCondition(cluster, member::isActive, TIMEOUT);

          cluster.runUntil(
              () -> isArchiving(cluster, member), restarts ? TIMEOUT : Duration.ofMinutes(11));

          assertThat(cluster.getDirectories().getFiles(member).getUsableBytes())
              .isLessThan(400_000);
          assertThat(isArchiving(cluster, member))
              .as("the member archives on its full disk")
              .isFalse();
          cluster.getFaults().liftAll();
        });
  }

  private static boolean isArchiving(Cluster cluster, SimulatedMember member) {
    return listArchiving(cluster).contains(member);
  }

  private static long countHistoryFiles(SimulatedDisk disk) {
    return disk.listFiles().stream().filter(it -> it.endsWith(HistoryFile.SUFFIX)).count();
  }
}
