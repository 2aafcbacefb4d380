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
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullDiskAndAnOldCopyDoNotRestartWithoutTheNewMembers(boolean lacksInodes) {
    Scripts.assertPasses(
        1,
        RestartScripts.createSettings(2),
        cluster -> {
          List<SimulatedMember> founders = cluster.listActive();
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(founders.getFirst());
          if (lacksInodes) {
            cluster.getFaults().exhaustInodes(founders.getLast(), 0, FOREVER);
          }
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
  void movedMemberResumesAGroupOfThreeWithAHungDisk() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = crashSecondMemberBesideHungDisk(cluster);

          SimulatedMember moved = cluster.getDirectories().moveMember(members.get(1));

          awaitCondition(cluster, moved::isActive, TIMEOUT);
        });
  }

  /** Otherwise, the three original directories would restart without the later messages. */
  @Test
  void cloneWithAnotherNameDoesNotCountForItsOriginal() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = crashSecondMemberBesideHungDisk(cluster);
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(members.getFirst());
          cluster.getDirectories().joinWithClone(members.get(1));
          cluster.runFor(TIMEOUT);
          losePower(cluster, cluster.listRunning());
          cluster.getFaults().liftAll();
          cluster.getDirectories().restoreDirectory(members.getFirst(), backup);

          awaitCondition(cluster, restart(cluster, members).getFirst()::isActive, TIMEOUT);
        });
  }

  @ParameterizedTest
  @CsvSource({"2, 1, false", "3, 2, false", "3, 1, true"})
  void newMemberReplacesDisksWithoutInodes(
      int memberCount, int faultyCount, boolean crashesMember) {
    Scripts.assertPasses(
        1,
        RestartScripts.createSettings(memberCount),
        cluster -> {
          for (SimulatedMember member : cluster.listActive().reversed().subList(0, faultyCount)) {
            cluster.getFaults().exhaustInodes(member, 0, FOREVER);
          }
          if (crashesMember) {
            cluster.getFaults().crash(cluster.listActive().get(1), false);
          }
          cluster.runFor(Duration.ofSeconds(2));

          SimulatedMember joiner = cluster.getFaults().join();

          awaitCondition(cluster, joiner::isActive, TIMEOUT);
          restartWithoutFilesOf(cluster, joiner);
        });
  }

  @Test
  @KnownIssue(
      value = "H3: hung disks cannot record that the group has continued without them",
      failure = "timeout of .* for: entry of the joiner")
  void newMembersReplaceAMajorityOfHungDisks() {
    runScript(
        3,
        cluster -> {
          cluster.listActive().stream()
              .skip(1)
              .forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          cluster.getFaults().join();

          awaitCondition(
              cluster, "entry of the joiner", cluster.getFaults().join()::isActive, TIMEOUT);
        });
  }

  @Test
  @KnownIssue(
      value = "O1: the removal waits until the hung disk of the next archive member is detected",
      failure = "timeout of PT5S for: removal of the crashed member")
  void removesOneOfTwoArchivesWithin5SecondsAlthoughItsSuccessorsDiskHangs() {
    crashOneOfTwoArchives(true);
  }

  @Test
  void removesOneOfTwoArchivesWithin5Seconds() {
    crashOneOfTwoArchives(false);
  }

  private static void crashOneOfTwoArchives(boolean hangsSuccessors) {
    runScript(
        ClusterSettings.of(9).withArchive(new ClusterSettings.Archive(2, 1 << 20)),
        cluster -> {
          List<SimulatedMember> archives = RestartScripts.listArchiving(cluster);
          if (hangsSuccessors) {
            RestartScripts.listOthers(cluster, archives)
                .reversed()
                .subList(0, 3)
                .forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          }
          cluster.getFaults().crash(archives.getLast(), true);

          awaitCondition(
              cluster,
              "removal of the crashed member",
              () -> Scripts.isRemoved(cluster, archives.getLast()),
              Duration.ofSeconds(5));
        });
  }

  private static List<SimulatedMember> crashSecondMemberBesideHungDisk(Cluster cluster) {
    List<SimulatedMember> members = cluster.listActive();
    cluster.getFaults().hangDisk(members.getLast(), FOREVER);
    cluster.getFaults().crash(members.get(1), false);
    cluster.runFor(Duration.ofSeconds(1));
    return members;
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
