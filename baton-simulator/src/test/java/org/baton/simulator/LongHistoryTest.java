package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.getDisk;
import static org.baton.simulator.RestartScripts.listArchiving;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.HistoryFile;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.SimulatedSubscriber;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** Counts the names that a member lists and the files that it opens, beside an old history. */
final class LongHistoryTest {
  private static final int SHORT_FILE_COUNT = 100;
  private static final int LONG_FILE_COUNT = 5000;
  private static final int FILES_PER_ARCHIVE = 50;
  private static final Workload.Settings LOAD = new Workload.Settings(100, 1, 1, 20_000, 0, 0);

  @Test
  void archivingAndASubscribersCatchUpDoNotDependOnTheHistory() {
    assertLookupsAreBounded(
        1,
        (cluster, _) -> {
          cluster.getReaders().saveStates(1);
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getReaders().saveStates(0);
          cluster.runFor(Duration.ofSeconds(10));
          long index = Scripts.getLeader(cluster).getApplication().getLastIndex();
          SimulatedSubscriber subscriber = cluster.getReaders().startSubscriber();
          Scripts.awaitCondition(cluster, () -> subscriber.getLastIndex() > index, TIMEOUT);
        });
  }

  /** The member's disk hangs before the power loss, so its restart copies many segments. */
  @Test
  void restartReadsTheHistorysNamesAFixedNumberOfTimes() {
    assertLookupsAreBounded(
        3,
        (cluster, member) -> {
          // Without snapshots, no segment becomes history.
          RestartScripts.listOthers(cluster, List.of(member))
              .forEach(it -> cluster.getFaults().failSnapshots(it, TIMEOUT));
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().hangDisk(member, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(800));
          RestartScripts.losePower(cluster, cluster.getMembers());
          cluster.runFor(Duration.ofSeconds(1));
          RestartScripts.restartAll(cluster);

          // Each copy is an archive of its own.
          assertThat(
                  getDisk(cluster, member).getFiles().listFiles().stream()
                      .filter(name -> name.startsWith("g000000000001_"))
                      .map(name -> name.substring(0, name.indexOf('-')))
                      .distinct())
              .hasSizeGreaterThan(10);
        });
  }

  private static void assertLookupsAreBounded(
      int archiveCount, BiConsumer<Cluster, SimulatedMember> script) {
    long shortCount = countLookups(SHORT_FILE_COUNT, archiveCount, script);
    long longCount = countLookups(LONG_FILE_COUNT, archiveCount, script);

    // A start and a periodic listing each read all names.
    assertThat(longCount).isLessThan(shortCount * 6 / 5 + 16L * LONG_FILE_COUNT);
  }

  private static long countLookups(
      int fileCount, int archiveCount, BiConsumer<Cluster, SimulatedMember> script) {
    var lookupCount = new AtomicLong();
    RestartScripts.runScript(
        ClusterSettings.of(3)
            .withBuffers(8 << 20, 16 << 20)
            .withArchive(new ClusterSettings.Archive(archiveCount, 32 << 10)),
        cluster -> {
          SimulatedMember member = listArchiving(cluster).getLast();
          SimulatedDisk files = getDisk(cluster, member).getFiles();
          addOldHistory(files, fileCount);
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofSeconds(3));
          long startCount = files.getLookupCount();

          script.accept(cluster, member);

          lookupCount.set(files.getLookupCount() - startCount);
          assertThat(files.listFiles()).hasSizeGreaterThan(fileCount);
          // The final checks would read them.
          files.listFiles().stream()
              .filter(name -> name.startsWith("g000000000000_"))
              .forEach(files::removeFile);
        });
    return lookupCount.get();
  }

  private static void addOldHistory(SimulatedDisk files, int fileCount) {
    for (int index = 0; index < fileCount; index++) {
      String archiveName =
          String.format(Locale.ROOT, "g000000000000_%09d", index / FILES_PER_ARCHIVE);
      var file = new HistoryFile(archiveName, new ArchivePosition(index, index), 0);
      files.setContent(file.getName(), new byte[1]);
    }
  }
}
