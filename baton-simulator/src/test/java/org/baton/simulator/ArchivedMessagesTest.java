package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.baton.simulator.HistoryTest.readHashes;
import static org.baton.simulator.RestartScripts.FIVE_ARCHIVES;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.getDisk;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.core.platform.Disk;
import org.baton.core.storage.record.ArchivedMessages;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading the messages of a data directory. */
final class ArchivedMessagesTest {
  /** A lagging directory has copied the tail into such an archive when the replay starts. */
  @Test
  void readerContinuesInAnArchiveWithoutASnapshot() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          members
              .subList(0, 2)
              .forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(1005)));
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, members);
          List<Long> expected = readIndexes(getDisk(cluster, members.getLast()).getFiles());
          assertThat(readIndexes(getDisk(cluster, members.getFirst()).getFiles()))
              .hasSizeLessThan(expected.size());

          List<List<Long>> copies = new ArrayList<>();
          cluster.setObserver(
              (milestone, _) -> {
                if (milestone == Milestone.SNAPSHOT_RESTORED && copies.isEmpty()) {
                  members
                      .subList(0, 2)
                      .forEach(it -> copies.add(readIndexes(getDisk(cluster, it).getFiles())));
                }
              });
          awaitCondition(cluster, restart(cluster, members).getFirst()::isActive, TIMEOUT);
          assertThat(copies).contains(expected);
        });
  }

  @Test
  void directoryThatMissedARestartConfirmsOnlyDeliveredMessages() {
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          List<SimulatedMember> others = members.subList(1, 5);
          cluster.runFor(Duration.ofSeconds(1));
          List<Integer> earlier = readHashes(cluster, members.getFirst(), 1);
          others.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(505)));
          cluster.runFor(Duration.ofMillis(500));
          losePower(cluster, members);
          List<SimulatedMember> restarted = restart(cluster, others);
          awaitCondition(cluster, () -> cluster.listActive().equals(restarted), TIMEOUT);
          int recoveredCount =
              (int)
                  restarted
                      .getFirst()
                      .getStatus()
                      .archive()
                      .restart()
                      .orElseThrow()
                      .recoveredIndex();

          assertThat(readIndexes(getDisk(cluster, members.getFirst()).getFiles()))
              .hasSizeGreaterThan(recoveredCount);
          assertThat(readHashes(cluster, members.getFirst(), 1))
              .hasSizeBetween(earlier.size(), recoveredCount)
              .hasSizeGreaterThan(10);
        });
  }

  @Test
  void lastMessagesOfAnIdleGroupAreConfirmed() {
    runScript(
        3,
        cluster -> {
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));

          assertAllMessagesAreConfirmed(cluster, cluster.getMembers());
        });
  }

  /** No slot removes the only member, so it has a path of its own. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void lastMessagesOfALeaverAreConfirmed(int memberCount) {
    runScript(
        ClusterSettings.of(memberCount)
            .withArchive(new ClusterSettings.Archive(Math.min(memberCount, 3), 1 << 20)),
        cluster -> {
          SimulatedMember leaver = listArchiving(cluster).getLast();
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().slowDisk(leaver, Duration.ofMillis(300), Duration.ofSeconds(4));
          cluster.runFor(Duration.ofMillis(500));
          SoleVoterTest.leave(cluster, leaver);

          assertAllMessagesAreConfirmed(cluster, List.of(leaver));
          awaitCondition(cluster, cluster.getFaults().restart(leaver)::isActive, TIMEOUT);
        });
  }

  private static void assertAllMessagesAreConfirmed(
      Cluster cluster, List<SimulatedMember> members) {
    for (SimulatedMember member : members) {
      assertThat(readHashes(cluster, member, 1))
          .isNotEmpty()
          .hasSameSizeAs(readIndexes(getDisk(cluster, member).getFiles()));
    }
  }

  private static List<Long> readIndexes(Disk disk) {
    List<Long> indexes = new ArrayList<>();
    assertThatCode(
            () ->
                ArchivedMessages.open(disk, Optional.empty())
                    .readWithUnconfirmed(1, Long.MAX_VALUE, (it, _) -> indexes.add(it.index())))
        .doesNotThrowAnyException();
    return indexes;
  }
}
