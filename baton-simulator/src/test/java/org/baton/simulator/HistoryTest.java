package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.getDisk;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.core.storage.record.ArchivedMessages;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** The messages that archives keep although no restart needs them. The load is 20 kB/s. */
class HistoryTest {
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final ClusterSettings.Archive ARCHIVE = new ClusterSettings.Archive(3, 32 << 10);
  private static final ClusterSettings THREE_MEMBERS = ClusterSettings.of(3).withArchive(ARCHIVE);

  @Test
  void historyOutlivesAllOfItsFirstArchiveMembers() {
    runScript(
        ClusterSettings.of(6).withArchive(ARCHIVE),
        cluster -> {
          cluster.runFor(PERIOD);
          List<SimulatedMember> first = listArchiving(cluster);
          List<Integer> expected = readHashes(cluster, first.getFirst(), 1);
          for (SimulatedMember member : first) {
            cluster.getFaults().crash(member, false);
            cluster.runFor(PERIOD.multipliedBy(2));
          }

          assertThat(listArchiving(cluster))
              .hasSize(3)
              .allSatisfy(it -> assertStartsWith(readHashes(cluster, it, 1), expected));
        });
  }

  @Test
  void memberThatArchivesAgainKeepsItsFilesAndFillsTheGap() {
    runScript(
        THREE_MEMBERS,
        cluster -> {
          cluster.runFor(PERIOD);
          SimulatedMember member = listArchiving(cluster).getLast();
          List<String> earlierFiles = listHistoryFiles(cluster, member);
          cluster.getFaults().crash(member, false);
          cluster.runFor(PERIOD);
          List<Integer> expected = readHashes(cluster, listArchiving(cluster).getFirst(), 1);

          cluster.getFaults().restart(member);
          cluster.runFor(PERIOD);

          assertThat(listHistoryFiles(cluster, member)).containsAll(earlierFiles);
          assertStartsWith(readHashes(cluster, member, 1), expected);
        });
  }

  @Test
  void historyIsCopiedAgainAfterAllFilesWereDeleted() {
    runScript(
        THREE_MEMBERS,
        cluster -> {
          cluster.runFor(PERIOD);
          cluster.getWorkload().stop();
          cluster.runFor(PERIOD);
          SimulatedMember member = listArchiving(cluster).getLast();
          List<Integer> expected = readHashes(cluster, member, 1);

          cluster.getDirectories().emptyDirectory(member);
          cluster.runFor(PERIOD);

          assertStartsWith(readHashes(cluster, member, 1), expected);
        });
  }

  @Test
  void restartKeepsTheHistoryWithoutReadingIt() {
    runScript(
        THREE_MEMBERS,
        cluster -> {
          cluster.runFor(PERIOD.multipliedBy(6));
          SimulatedMember member = cluster.getMembers().getFirst();
          SimulatedDisk disk = getDisk(cluster, member).getFiles();
          List<Integer> expected = readHashes(cluster, member, 1);
          long earlierBytes = disk.getReadBytes();

          restartAll(cluster);
          cluster.runFor(PERIOD);

          assertThat(disk.getReadBytes() - earlierBytes).isLessThan(disk.getUsedBytes() / 3);
          assertStartsWith(readHashes(cluster, member, 1), expected);
        });
  }

  @Test
  void historyYieldsToNewMessagesWhenAnotherProgramFillsTheDisks() {
    runScript(
        THREE_MEMBERS,
        cluster -> {
          cluster.runFor(PERIOD.multipliedBy(6));
          List<SimulatedMember> members = listArchiving(cluster);
          members.forEach(it -> it.getApplication().takeMaxLatencyNanos());

          members.forEach(it -> cluster.getFaults().fillDisk(it, 20_000, PERIOD));
          cluster.runFor(PERIOD);

          for (SimulatedMember member : members) {
            assertThat(Duration.ofNanos(member.getApplication().takeMaxLatencyNanos()))
                .isLessThan(Duration.ofMillis(500));
            assertThat(listHistoryFiles(cluster, member)).hasSizeGreaterThan(5);
          }
        });
  }

  @Test
  void viewsAloneTriggerSnapshots() {
    runScript(
        ClusterSettings.of(4).withArchive(new ClusterSettings.Archive(3, 8 << 10, 0)),
        cluster -> {
          cluster.getWorkload().stop();
          SimulatedMember member = cluster.getFaults().join();
          for (int count = 0; count < 60; count++) {
            awaitCondition(cluster, member::isActive, TIMEOUT);
            cluster.getFaults().crash(member, false);
            cluster.runFor(Duration.ofMillis(300));
            member = cluster.getFaults().restart(member);
          }

          assertThat(listArchiving(cluster))
              .map(it -> getDisk(cluster, it).getFiles().getUsedBytes())
              .allMatch(byteCount -> byteCount < 100_000);
        });
  }

  private static void assertStartsWith(List<Integer> actual, List<Integer> expected) {
    assertThat(expected).hasSizeGreaterThan(400);
    assertThat(actual).startsWith(expected.toArray(Integer[]::new));
  }

  private static List<String> listHistoryFiles(Cluster cluster, SimulatedMember member) {
    return getDisk(cluster, member).getFiles().listFiles().stream()
        .filter(it -> it.endsWith(".history"))
        .toList();
  }

  /** Returns a hash of each payload from index 1 on. */
  static List<Integer> readHashes(Cluster cluster, SimulatedMember member, long generation) {
    List<Integer> hashes = new ArrayList<>();
    assertThatCode(
            () ->
                ArchivedMessages.open(getDisk(cluster, member).getFiles(), Optional.of(generation))
                    .read(1, Long.MAX_VALUE, it -> hashes.add(it.payload().hashCode())))
        .doesNotThrowAnyException();
    return hashes;
  }
}
