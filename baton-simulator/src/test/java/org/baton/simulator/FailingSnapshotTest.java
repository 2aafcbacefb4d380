package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Termination;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose snapshots fail delay a view only while it would lack a second snapshot. */
final class FailingSnapshotTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void leaveFindsTheOnlySuccessorWhoseSnapshotsWork(int healthyIndex) {
    runScript(
        createSettings(5, 2),
        cluster -> {
          List<SimulatedMember> archiving = RestartScripts.listArchiving(cluster);
          List<SimulatedMember> others = RestartScripts.listOthers(cluster, archiving);
          others.stream()
              .filter(it -> !it.equals(others.get(healthyIndex)))
              .forEach(it -> cluster.getFaults().failSnapshots(it, FOREVER));

          cluster.getFaults().leave(archiving.getFirst());

          assertLeaves(cluster, archiving.getFirst());
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void leaveRetriesASuccessorThatHasRecovered(int recoveringIndex) {
    runScript(
        createSettings(4, 2),
        cluster -> {
          List<SimulatedMember> archiving = RestartScripts.listArchiving(cluster);
          List<SimulatedMember> others = RestartScripts.listOthers(cluster, archiving);
          cluster.getFaults().failSnapshots(others.get(recoveringIndex), Duration.ofSeconds(2));
          cluster.getFaults().failSnapshots(others.get(1 - recoveringIndex), FOREVER);

          cluster.getFaults().leave(archiving.getFirst());

          assertLeaves(cluster, archiving.getFirst());
        });
  }

  @Test
  void leaveThatWouldKeepOneSnapshotWaitsForAJoiner() {
    runScript(
        createSettings(3, 2),
        cluster -> {
          List<SimulatedMember> archiving = RestartScripts.listArchiving(cluster);
          cluster
              .getFaults()
              .failSnapshots(RestartScripts.listOthers(cluster, archiving).getFirst(), FOREVER);
          cluster.getFaults().leave(archiving.getFirst());
          cluster.runFor(Duration.ofSeconds(5));
          assertThat(archiving.getFirst().isRunning()).isTrue();

          cluster.getFaults().join();

          assertLeaves(cluster, archiving.getFirst());
        });
  }

  @Test
  void twoSnapshotsSufficeBesideAMajorityOfFailingNominees() {
    Scripts.assertPasses(
        1,
        createSettings(1, 5),
        cluster -> {
          Stream.generate(cluster.getFaults()::join)
              .limit(3)
              .forEach(it -> cluster.getFaults().failSnapshots(it, FOREVER));
          cluster.runFor(Duration.ofSeconds(1));

          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);

          RestartScripts.restartWithoutFilesOf(cluster, cluster.getMembers().getFirst());
        });
  }

  /** The members that have snapshots crash one by one, so that every archive is rebuilding. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void allMembersLeaveAlthoughNoneHasASnapshot(int memberCount) {
    runScript(
        createSettings(memberCount, 2),
        cluster -> {
          List<SimulatedMember> archiving = RestartScripts.listArchiving(cluster);
          List<SimulatedMember> others = RestartScripts.listOthers(cluster, archiving);
          others.forEach(it -> cluster.getFaults().failSnapshots(it, FOREVER));
          for (SimulatedMember member : archiving) {
            cluster.getFaults().crash(member, false);
            cluster.runFor(Duration.ofSeconds(6));
          }

          others.forEach(cluster.getFaults()::leave);

          others.forEach(it -> assertLeaves(cluster, it));
          cluster.getFaults().liftAll();
          RestartScripts.restartAll(cluster);
        });
  }

  private static ClusterSettings createSettings(int memberCount, int archiveCount) {
    return ClusterSettings.of(memberCount)
        .withArchive(new ClusterSettings.Archive(archiveCount, 1 << 20));
  }

  private static void assertLeaves(Cluster cluster, SimulatedMember leaver) {
    awaitCondition(cluster, () -> !leaver.isRunning(), TIMEOUT);
    assertThat(leaver.getApplication().getTermination())
        .isEqualTo(new Termination(Termination.Cause.LEFT, "it left"));
  }
}
