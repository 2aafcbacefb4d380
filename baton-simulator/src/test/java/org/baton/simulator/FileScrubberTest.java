package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.getDisk;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.readRecord;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import org.baton.api.ArchiveMember;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes that change in place, in files that nothing reads. */
final class FileScrubberTest {
  private static final ClusterSettings SMALL_SEGMENTS =
      ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 32 << 10));

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".snapshot"})
  void archiveWithACorruptFileIsRebuilt(String suffix) {
    runScript(
        3,
        cluster -> {
          SimulatedMember member = listArchiving(cluster).getLast();
          SimulatedDisk files = corruptFile(cluster, member, suffix);
          // Otherwise the new archive is complete before the next status.
          cluster.getFaults().failSnapshots(member, Duration.ofSeconds(12));

          awaitCondition(cluster, () -> !isSynced(cluster, member), TIMEOUT);
          awaitCondition(cluster, () -> isSynced(cluster, member), TIMEOUT);
          cluster.runFor(Duration.ofSeconds(3));

          assertThat(countCorruptFiles(member)).isOne();
          assertThat(assertDoesNotThrow(() -> new ArchiveCatalog(files).listArchives()))
              .singleElement()
              .satisfies(
                  it -> {
                    assertThat(it.inspect().damage()).isEmpty();
                    assertThat(it.inspect().snapshot()).isPresent();
                  });
          assertThat(HistoryTest.readHashes(cluster, member, 1))
              .isEqualTo(HistoryTest.readHashes(cluster, listArchiving(cluster).getFirst(), 1));
        });
  }

  @Test
  void corruptViewRecordIsWrittenAgain() {
    runScript(
        3,
        cluster -> {
          SimulatedMember member = cluster.getMembers().getLast();
          corruptFile(cluster, member, "view");
          cluster.runFor(TIMEOUT);

          assertThat(countCorruptFiles(member)).isOne();
          assertThat(readRecord(cluster, member).memberIds()).contains(member.getSelf().id());
        });
  }

  @Test
  void corruptHistoryIsReportedOnce() {
    runScript(
        SMALL_SEGMENTS,
        cluster -> {
          cluster.runFor(Duration.ofSeconds(10));
          SimulatedMember member = cluster.getMembers().getLast();
          corruptFile(cluster, member, ".history");
          cluster.runFor(Duration.ofSeconds(70));

          assertThat(cluster.getMembers())
              .map(FileScrubberTest::countCorruptFiles)
              .containsExactly(0L, 0L, 1L);
        });
  }

  private static SimulatedDisk corruptFile(Cluster cluster, SimulatedMember member, String suffix) {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedDisk files = getDisk(cluster, member).getFiles();
    String name =
        files.listFiles().stream().filter(it -> it.endsWith(suffix)).findFirst().orElseThrow();
    files.flipBit(name, files.getSize(name) / 2);
    return files;
  }

  private static boolean isSynced(Cluster cluster, SimulatedMember member) {
    return cluster.listActive().getFirst().getStatus().archive().memberStates().stream()
        .anyMatch(
            it -> it.member().equals(member.getSelf()) && it.state() == ArchiveMember.State.SYNCED);
  }

  private static long countCorruptFiles(SimulatedMember member) {
    return member.getStatus().counters().getOrDefault("archive_corrupt_files", 0L);
  }
}
