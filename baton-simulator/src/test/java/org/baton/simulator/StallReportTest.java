package org.baton.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.baton.core.member.diagnostics.Stall;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;

class StallReportTest {
  @Test
  void everyMemberReportsHungArchivesButNotAnIdleGroup() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withArchive(new ClusterSettings.Archive(3, 1 << 20)),
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(listStallCauses(cluster)).isEmpty();

          cluster
              .listActive()
              .forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofSeconds(8)));
          cluster.listActive().getLast().send(new byte[8]);
          cluster.runFor(Duration.ofSeconds(4));
          assertThat(listStallCauses(cluster)).isEmpty();
          cluster.runFor(Duration.ofSeconds(2));
          assertThat(listStallCauses(cluster)).hasSize(5).containsOnly(Stall.Cause.DURABILITY);

          cluster.runFor(Duration.ofSeconds(5));
          assertThat(listStallCauses(cluster)).isEmpty();
        });
  }

  @Test
  void everyMemberReportsThatOneMembersSendIsNotOrdered() {
    Scripts.assertPasses(
        5,
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedNetwork network = cluster.getWorld().getNetwork();

          cluster
              .listActive()
              .forEach(it -> network.setBulkDelay(it.getIndex(), SECONDS.toNanos(8)));
          cluster.listActive().getLast().send(new byte[8]);
          cluster.runFor(Duration.ofSeconds(6));
          assertThat(listStallCauses(cluster)).hasSize(5).containsOnly(Stall.Cause.ORDER);

          cluster.listActive().forEach(it -> network.setBulkDelay(it.getIndex(), 0));
          cluster.runFor(Duration.ofSeconds(5));
          assertThat(listStallCauses(cluster)).isEmpty();
        });
  }

  @Test
  void joinerReportsTheStallThatKeepsItOutOfTheView() {
    RestartScripts.runScript(
        3,
        cluster -> {
          cluster
              .listActive()
              .forEach(it -> cluster.getFaults().hangDisk(it, RestartScripts.FOREVER));
          cluster.runFor(Duration.ofSeconds(6));
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(cluster.await(joiner.collectDiagnostics()).stall())
              .map(Stall::cause)
              .contains(Stall.Cause.DURABILITY);
        });
  }

  @Test
  void restartWithoutAFirstViewIsAStall() {
    RestartScripts.runScript(
        3,
        cluster -> {
          RestartScripts.losePower(cluster, cluster.listRunning());
          List<SimulatedMember> members =
              RestartScripts.restart(cluster, List.copyOf(cluster.getMembers()));
          Predicate<SimulatedMember> isAdmitted = it -> it.getStatus().hasMajority();
          awaitCondition(
              cluster, () -> members.stream().anyMatch(isAdmitted), RestartScripts.TIMEOUT);
          SimulatedMember founder = members.stream().filter(isAdmitted).findFirst().orElseThrow();
          cluster.getFaults().blockConsumer(founder, Duration.ofSeconds(2));
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(cluster.await(founder.collectDiagnostics()).stall())
              .map(Stall::formatDescription)
              .get()
              .asString()
              .contains("restart");
        });
  }

  /** The snapshot of a young group is that of its founding, which has no final state. */
  @Test
  void statusNamesTheRestartDuringTheRestoreOfTheFirstSnapshot() {
    RestartScripts.runScript(
        3,
        cluster -> {
          RestartScripts.losePower(cluster, cluster.listRunning());
          List<SimulatedMember> members =
              RestartScripts.restart(cluster, List.copyOf(cluster.getMembers()));
          members.forEach(it -> cluster.getFaults().blockConsumer(it, Duration.ofSeconds(4)));
          cluster.runFor(Duration.ofSeconds(3));

          assertThat(members)
              .extracting(it -> it.getStatus().archive())
              .allMatch(it -> it.generation() == 0)
              .filteredOn(it -> it.restart().isPresent())
              .hasSize(1);
        });
  }

  private static List<Stall.Cause> listStallCauses(Cluster cluster) {
    return cluster.listActive().stream()
        .flatMap(member -> cluster.await(member.collectDiagnostics()).stall().stream())
        .map(Stall::cause)
        .toList();
  }
}
