package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.assertNoGroupForms;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.readRecord;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.MemberRecord;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.ProgressCheck;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A data directory counts for one member, whichever identities, name and address it has. */
final class DirectoryIdentityTest {
  @Test
  void twoClonesOfFiveMembersFormNoSecondGroup() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(5, 1 << 20)),
        cluster -> {
          List<SimulatedMember> clones =
              cluster.listRunning().subList(0, 2).stream()
                  .map(cluster.getDirectories()::joinWithClone)
                  .toList();
          RestartScripts.awaitFullArchive(cluster);
          losePower(cluster, clones);
          cluster.getFaults().partition(clones, false, FOREVER);
          assertNoGroupForms(cluster, restart(cluster, clones));
          cluster.getWorkload().stop();
          cluster.getFaults().liftAll();
          new ProgressCheck(cluster).awaitConvergence();
        });
  }

  @Test
  void cloneDropsTheIdentityOfItsRunningOriginal() {
    runScript(
        3,
        cluster -> {
          SimulatedMember clone =
              cluster.getDirectories().joinWithClone(cluster.getMembers().getFirst());
          awaitCondition(cluster, clone::isActive, TIMEOUT);
          SimulatedDisk files = cluster.getDirectories().getFiles(clone);
          assertThat(assertDoesNotThrow(() -> MemberRecord.read(files)).orElseThrow().memberIds())
              .containsExactly(clone.getSelf().id());
        });
  }

  @Test
  void cloneIsNotInOneViewWithAnOriginalThatDoesNotAnswer() {
    runScript(
        RestartScripts.createSettings(6).withHostCount(3),
        cluster -> {
          SimulatedMember follower =
              RestartScripts.listOthers(cluster, cluster.listDelegates()).getLast();
          cluster.getFaults().pause(follower, Duration.ofSeconds(10));

          SimulatedMember clone = cluster.getDirectories().joinWithClone(follower);

          awaitCondition(cluster, clone::isActive, TIMEOUT);
          assertThat(clone.getApplication().getView().members()).doesNotContain(follower.getSelf());
        });
  }

  @Test
  void oldCopyOfAnotherDirectoryAnswersForOneMember() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          restoreAfterPowerLoss(cluster, members.get(2), members.get(1), members.get(0));
          assertNoGroupForms(cluster, restart(cluster, members.subList(1, 3)));
          restart(cluster, members.subList(0, 1));
        });
  }

  @Test
  void directoryAtAReusedAddressAnswersForOneMember() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          restoreAfterPowerLoss(cluster, members.get(2), members.get(1), members.get(1));
          cluster.getDirectories().swapAddresses(members.get(0), members.get(2));
          assertNoGroupForms(cluster, restart(cluster, members.subList(0, 2)));
          restart(cluster, members.subList(2, 3));
        });
  }

  @Test
  void voterAtAReusedAddressDoesNotAnswerForAnArchive() {
    runScript(
        7,
        cluster -> {
          List<SimulatedMember> archives = RestartScripts.listArchiving(cluster);
          SimulatedMember voter = RestartScripts.listOthers(cluster, archives).getFirst();
          List<SimulatedMember> early = RestartScripts.listOthers(cluster, List.of(voter));
          restoreAfterPowerLoss(cluster, archives.get(2), archives.get(1), archives.get(1));
          cluster.getDirectories().swapAddresses(archives.get(0), voter);
          assertNoGroupForms(cluster, restart(cluster, early));
          restart(cluster, List.of(voter));
        });
  }

  /** H85. A view on one host restarts only with a directory for each of its voters. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 80, 90, 100, 110, 120, 160, 200})
  void firstViewListsTheDirectoryOfARejoinedFounderOnce(int crashDelayMillis) {
    runScript(
        RestartScripts.createSettings(5).withHostCount(1),
        cluster -> {
          losePower(cluster, cluster.listRunning());
          List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));
          Predicate<SimulatedMember> hasEntered = it -> it.getStatus().archive().generation() > 1;
          awaitCondition(cluster, () -> members.stream().anyMatch(hasEntered), TIMEOUT);
          SimulatedMember founder = members.stream().filter(hasEntered).findAny().orElseThrow();
          members.forEach(it -> cluster.getFaults().slowDisk(it, Duration.ofMillis(20), FOREVER));
          cluster.runFor(Duration.ofMillis(crashDelayMillis));

          losePower(cluster, List.of(founder));
          SimulatedMember successor = cluster.getFaults().restart(founder);
          Supplier<ViewRecord> readView = () -> readRecord(cluster, successor).view();
          awaitCondition(cluster, () -> readView.get().hasVoter(successor.getSelf().id()), TIMEOUT);

          assertThat(readView.get().views().getLast().voters()).doesNotContain(founder.getSelf());
          RestartScripts.restartAll(cluster);
        });
  }

  /** Neither {@code stale} nor {@code restored} has the last accepted messages afterwards. */
  private static void restoreAfterPowerLoss(
      Cluster cluster, SimulatedMember stale, SimulatedMember restored, SimulatedMember original) {
    SimulatedDisk backup = cluster.getDirectories().copyDirectory(original);
    losePower(cluster, List.of(stale));
    cluster.runFor(Duration.ofMillis(700));
    losePower(cluster, cluster.listRunning());
    cluster.getDirectories().restoreDirectory(restored, backup);
  }
}
