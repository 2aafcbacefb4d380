package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.api.Artifact;
import org.baton.api.Termination;
import org.baton.core.member.join.StartMode;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.spi.ModuleFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joining and founding while seeds and older members depart. */
final class JoinTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Joiners hold no slot from before their admission, so they cannot serve every voter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laggingVoterCatchesUpAfterAllOlderVotersHaveCrashed(boolean knowsJoiners) {
    Scripts.assertPasses(
        3,
        cluster -> {
          Scripts.disableRetransmission(cluster);
          List<SimulatedMember> older = cluster.listCoordinators();
          SimulatedMember lagging = older.getLast();
          List<SimulatedMember> joiners =
              List.of(cluster.getFaults().join(), cluster.getFaults().join());
          while (knowsJoiners && !joiners.stream().allMatch(JoinTest::isAdmitted)) {
            cluster.runFor(Duration.ofMillis(1));
          }
          cluster.getFaults().partition(List.of(lagging), false, Duration.ofSeconds(1));
          older.getFirst().send(new byte[100]);
          Scripts.awaitCondition(
              cluster, () -> joiners.stream().allMatch(SimulatedMember::isActive), TIMEOUT);
          older.subList(0, 2).forEach(member -> cluster.getFaults().crash(member, false));
        });
  }

  @Test
  void joinerSkipsSeedsThatRefuseConnections() {
    Scripts.assertPasses(
        7,
        cluster -> {
          List<SimulatedMember> seeds = Scripts.listOrdinary(cluster);
          seeds.subList(0, 3).forEach(cluster.getFaults()::leave);
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember joiner = cluster.getFaults().joinThrough(seeds);
          cluster.runFor(Duration.ofMillis(50));
          cluster.getFaults().crash(seeds.getLast(), false);
          Scripts.awaitCondition(cluster, joiner::isActive, TIMEOUT);
        });
  }

  @Test
  void joinerAsksOtherVotersAfterItsSeedAndTheLeaderHaveCrashed() {
    Scripts.assertPasses(
        5,
        cluster -> {
          SimulatedMember seed = Scripts.listOrdinary(cluster).getFirst();
          cluster.getFaults().crash(Scripts.getLeader(cluster), true);
          SimulatedMember joiner = cluster.getFaults().joinThrough(List.of(seed));
          cluster.runFor(Duration.ofMillis(10));
          cluster.getFaults().crash(seed, true);
          Scripts.awaitCondition(cluster, joiner::isActive, TIMEOUT);
        });
  }

  @Test
  void joinTimesOutIfNoSeedAnswers() {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster.getWorkload().stop();
          SimulatedMember seed = cluster.getMembers().getLast();
          cluster.getFaults().crash(seed, false);
          SimulatedMember joiner = cluster.getFaults().joinThrough(List.of(seed));
          cluster.runFor(Duration.ofSeconds(31));

          Termination termination = joiner.getApplication().getTermination();
          assertThat(termination.cause()).isEqualTo(Termination.Cause.JOIN_TIMED_OUT);
          assertThat(termination.detail()).contains(seed.getSelf().address());
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8000})
  void restartedFounderJoinsTheGroupOfItsSeeds(int isolationMillis) {
    Scripts.assertPasses(
        5,
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          members.subList(0, 2).forEach(member -> cluster.getFaults().crash(member, false));
          cluster.runFor(Duration.ofMillis(1));
          SimulatedMember founder =
              cluster.getFaults().restartAsFounder(members.getFirst(), members.subList(0, 3));
          cluster
              .getFaults()
              .breakLink(founder, members.get(2), false, Duration.ofMillis(isolationMillis));

          Scripts.awaitCondition(cluster, founder::isActive, TIMEOUT);
          assertThat(founder.getApplication().getView().members()).hasSize(4);
        });
  }

  @Test
  void founderWithAnEmptyDiskWaitsForTheRestartOfItsSeeds() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 1 << 20)),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          List<SimulatedMember> members = cluster.listActive();
          members.forEach(member -> cluster.getFaults().crash(member, false));
          cluster.runFor(Duration.ofMillis(1));
          cluster.findDisk(0).orElseThrow().replaceFiles(new SimulatedDisk());
          cluster.getFaults().restart(members.get(1));
          SimulatedMember founder =
              cluster.getFaults().restartAsFounder(members.getFirst(), members, StartMode.FOUND);
          cluster.runFor(Duration.ofSeconds(40));

          assertThat(founder.isActive()).isFalse();
          cluster.getFaults().restart(members.get(2));
          Scripts.awaitCondition(cluster, founder::isActive, TIMEOUT);
        });
  }

  @Test
  void concurrentFoundersFormOneGroup() {
    for (long seed = 1; seed <= 200; seed++) {
      Outcome outcome =
          new Simulation(seed, ClusterSettings.of(3), null)
              .run(Cluster::startAllAsFounders, _ -> {});
      assertThat(outcome.violations()).as("violations with seed %d", seed).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"7, false", "12, true"})
  void joinerThatIsCutOffFromAJarJoinsAgain(int partitionSeconds, boolean isEvictionExpected) {
    Scripts.assertPasses(
        3,
        cluster -> {
          ModuleFactory factory = ModuleCatalog.getBuiltInFactories().getFirst();
          Artifact jar = cluster.getCatalog().createJar(List.of(factory));
          Scripts.swap(
              cluster, jar.selectModule(factory.describe().kind(), factory.describe().name()), jar);
          SimulatedMember joiner = cluster.getFaults().join();
          while (!isAdmitted(joiner)) {
            cluster.runEvents(1, TIMEOUT);
          }
          cluster
              .getFaults()
              .partition(List.of(joiner), false, Duration.ofSeconds(partitionSeconds));
          cluster.runFor(Duration.ofSeconds(partitionSeconds));

          if (isEvictionExpected) {
            Scripts.awaitCondition(cluster, () -> !joiner.isRunning(), Duration.ofSeconds(5));
            assertThat(joiner.getApplication().getTermination().shouldRejoin()).isTrue();
          } else {
            Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(5));
          }
          Scripts.awaitCondition(cluster, () -> cluster.listActive().size() == 4, TIMEOUT);
        });
  }

  /** The simulation fails if a member keeps a spool file after its shutdown. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200, 400, 800})
  void joinerThatStopsRightAfterItsRestoreDeletesTheSnapshot(int delayMicros) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withSnapshotBytes(2 << 20),
        cluster -> {
          cluster.setObserver(
              (milestone, member) -> {
                if (milestone == Milestone.SNAPSHOT_RESTORED) {
                  cluster.schedule(
                      1000L * delayMicros, () -> cluster.getFaults().crash(member, false));
                }
              });
          SimulatedMember joiner = cluster.getFaults().join();
          Scripts.awaitCondition(cluster, () -> !joiner.isRunning(), TIMEOUT);
        });
  }

  private static boolean isAdmitted(SimulatedMember joiner) {
    return !joiner.getStatus().view().members().isEmpty();
  }
}
