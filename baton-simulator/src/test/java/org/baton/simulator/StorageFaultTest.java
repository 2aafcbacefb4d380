package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.getDisk;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;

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

  private static List<String> listFiles(SimulatedDisk disk, String suffix) {
    return disk.listFiles().stream().filter(it -> it.endsWith(suffix)).toList();
  }
}
