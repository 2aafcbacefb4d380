package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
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
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

/** Reading the messages of a data directory that has several archives. */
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

  private static List<Long> readIndexes(Disk disk) {
    List<Long> indexes = new ArrayList<>();
    assertThatCode(
            () ->
                ArchivedMessages.open(disk, Optional.empty())
                    .read(1, Long.MAX_VALUE, it -> indexes.add(it.index())))
        .doesNotThrowAnyException();
    return indexes;
  }
}
