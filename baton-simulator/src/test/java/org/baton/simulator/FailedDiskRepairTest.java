package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartWithoutFilesOf;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Joiners repair a running group whose voters have too few working disks. */
final class FailedDiskRepairTest {
  @ParameterizedTest
  @CsvSource({"false, 3", "true, 3", "false, 1"})
  void restartedMemberResumesAGroupOfThreeWithAFailedDisk(boolean hangs, int hostCount) {
    runScript(
        RestartScripts.createSettings(3).withHostCount(hostCount),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          if (hangs) {
            cluster.getFaults().hangDisk(members.getLast(), FOREVER);
          } else {
            cluster.getFaults().fillDisk(members.getLast(), 0, FOREVER);
          }
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().crash(members.get(1), false);
          // The slots before the admission need several pages.
          for (int count = 0; count < 6; count++) {
            members.getFirst().send(cluster.getWorld().splitRandom().nextBytes(1 << 20));
          }
          cluster.runFor(Duration.ofSeconds(1));

          awaitCondition(cluster, cluster.getFaults().restart(members.get(1))::isActive, TIMEOUT);
          assertThat(cluster.listActive()).hasSize(3);
          restartWithoutFilesOf(cluster, members.getFirst());
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 2", "2, 1, 1", "3, 2, 1", "3, 3, 2"})
  void newMembersReplaceFullDisks(int memberCount, int fullCount, int joinerCount) {
    Scripts.assertPasses(
        1,
        RestartScripts.createSettings(memberCount),
        cluster -> {
          List<SimulatedMember> joiners = replaceFullDisks(cluster, fullCount, joinerCount);
          assertThat(cluster.listActive()).hasSize(memberCount + joinerCount);
          restartWithoutFilesOf(cluster, joiners.getFirst());
        });
  }

  /** Without the marker, the two directories would look like those of a group that had stopped. */
  @Test
  void fullDiskAndAnOldCopyDoNotRestartWithoutTheNewMembers() {
    Scripts.assertPasses(
        1,
        RestartScripts.createSettings(2),
        cluster -> {
          List<SimulatedMember> founders = cluster.listActive();
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(founders.getFirst());
          List<SimulatedMember> joiners = replaceFullDisks(cluster, 1, 2);
          losePower(cluster, cluster.listRunning());
          cluster.getFaults().liftAll();
          cluster.getDirectories().restoreDirectory(founders.getFirst(), backup);

          RestartScripts.assertNoGroupForms(
              cluster,
              founders.stream()
                  .map(it -> cluster.getFaults().restartAsFounder(it, founders))
                  .toList());
          restart(cluster, joiners);
        });
  }

  @Test
  @ExpectedToFail(
      value = "H35: a directory counts for its former identity only at its former address",
      withExceptions = AssertionError.class)
  void movedMemberResumesAGroupOfThreeWithAHungDisk() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          cluster.getFaults().hangDisk(members.getLast(), FOREVER);
          cluster.getFaults().crash(members.get(1), false);
          cluster.runFor(Duration.ofSeconds(1));
          cluster
              .findDisk(members.size())
              .orElseThrow()
              .getFiles()
              .restore(cluster.getDirectories().copyDirectory(members.get(1)));

          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
        });
  }

  private static List<SimulatedMember> replaceFullDisks(
      Cluster cluster, int fullCount, int joinerCount) {
    cluster
        .listActive()
        .reversed()
        .subList(0, fullCount)
        .forEach(it -> cluster.getFaults().fillDisk(it, 0, FOREVER));
    cluster.runFor(Duration.ofSeconds(2));
    List<SimulatedMember> joiners =
        Stream.generate(cluster.getFaults()::join).limit(joinerCount).toList();
    awaitCondition(cluster, () -> joiners.stream().allMatch(SimulatedMember::isActive), TIMEOUT);
    return joiners;
  }
}
