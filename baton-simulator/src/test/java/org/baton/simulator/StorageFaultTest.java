package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.getDisk;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;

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

  private static List<String> listFiles(SimulatedDisk disk, String suffix) {
    return disk.listFiles().stream().filter(it -> it.endsWith(suffix)).toList();
  }
}
