package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.simulator.RestartScripts.FIVE_ARCHIVES;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.assertNoGroupForms;
import static org.baton.simulator.RestartScripts.awaitFullArchive;
import static org.baton.simulator.RestartScripts.getPendingRestart;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.baton.core.storage.record.ArchivedMessages;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts from directories whose generations have no founder, as after an upgrade. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class LegacyHistoryTest {
  private final boolean namesViewGenerations;

  LegacyHistoryTest(boolean namesViewGenerations) {
    this.namesViewGenerations = namesViewGenerations;
  }

  @Test
  void restartWaitsUntilTheAbandonedHistoryIsRemoved() {
    SimulatedDisk abandoned = ForeignHistoryTest.createAbandonedDirectory(1);
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          SimulatedMember absent = ForeignHistoryTest.returnToBackup(cluster, abandoned);
          stopAndConvertDirectories(cluster);
          ForeignHistoryTest.assertRestartWaitsUntilEmptied(cluster, absent);
        });
  }

  /** Those releases admitted a member with an abandoned history, and replaced only its record. */
  @Test
  void abandonedArchiveBesideACurrentRecordIsNeitherPooledNorRead() {
    SimulatedDisk abandoned = ForeignHistoryTest.createAbandonedDirectory(1);
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          SimulatedMember joiner =
              cluster
                  .getFaults()
                  .restart(ForeignHistoryTest.returnToBackup(cluster, new SimulatedDisk()));
          awaitFullArchive(cluster);
          stopAndConvertDirectories(cluster);
          SimulatedDisk mixed = LegacyDirectories.convertDirectory(abandoned, namesViewGenerations);
          mixed.setContent("view", cluster.getDirectories().getFiles(joiner).getContent("view"));
          cluster.getDirectories().restoreDirectory(joiner, mixed);

          restartAll(cluster);

          assertThatThrownBy(() -> ArchivedMessages.open(mixed, Optional.empty()))
              .hasMessageContaining("no archive of its group's history");
        });
  }

  @Test
  void oldCopyIsNoAbandonedHistory() {
    runScript(
        3,
        cluster -> {
          SimulatedMember member = cluster.getMembers().getLast();
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(member);
          restartAll(cluster);
          restartAll(cluster);
          losePower(cluster, cluster.listRunning());
          cluster.getDirectories().restoreDirectory(member, backup);
          stopAndConvertDirectories(cluster);
          restartAll(cluster);
        });
  }

  @Test
  void restartDoesNotFallBackToTheSnapshotOfAnEarlierGeneration() {
    runScript(
        3,
        cluster -> {
          SimulatedMember first = cluster.getMembers().getFirst();
          SimulatedDisk stale =
              LegacyDirectories.convertDirectory(
                  cluster.getDirectories().getFiles(first), namesViewGenerations);
          restartAll(cluster);
          stopAndConvertDirectories(cluster);
          SimulatedDisk intact = cluster.getDirectories().copyDirectory(first);
          cluster.getMembers().forEach(it -> RestartScripts.deleteSnapshots(cluster, it));
          stale.setContent("view", intact.getContent("view"));
          cluster.getDirectories().restoreDirectory(first, stale);

          List<SimulatedMember> waiting = restart(cluster, List.copyOf(cluster.getMembers()));
          assertNoGroupForms(cluster, waiting);
          assertThat(getPendingRestart(waiting.getFirst()).unmetRequirement())
              .contains("no intact snapshot of generation 2");

          losePower(cluster, waiting);
          cluster.getDirectories().restoreDirectory(first, intact);
          restartAll(cluster);
        });
  }

  @Test
  void lastLeaverWaitsForASecondMember() {
    runScript(
        3,
        cluster -> {
          SimulatedMember last = SoleVoterTest.shrinkToOneMember(cluster);
          stopAndConvertDirectories(cluster);

          SimulatedMember waiting = cluster.getFaults().restartAsFounder(last, List.of());
          assertNoGroupForms(cluster, List.of(waiting));
          assertThat(getPendingRestart(waiting).unmetRequirement()).contains("no answer from");
          restartAll(cluster);
        });
  }

  @Test
  void founderWithOneArchiveRestartsAlone() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(1).withArchive(new ClusterSettings.Archive(1, 1 << 20)),
        cluster -> {
          for (int count = 0; count < 2; count++) {
            stopAndConvertDirectories(cluster);
            SimulatedMember founder = cluster.getFaults().restart(cluster.getMembers().getFirst());
            awaitCondition(cluster, () -> founder.getAcceptedSequence() > 0, TIMEOUT);
          }
        });
  }

  @Test
  void memberThatWasForcedToRunAloneNeedsAnotherForce() {
    runScript(
        3,
        cluster -> {
          SimulatedMember forced = forceLoneRestart(cluster);
          stopAndConvertDirectories(cluster);

          SimulatedMember waiting = cluster.getFaults().restartAsFounder(forced, List.of());
          assertNoGroupForms(cluster, List.of(waiting));
          cluster.await(waiting.forceRestart());
          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
        });
  }

  @Test
  void forcedMemberThatHadASecondMemberSinceWaitsForIt() {
    runScript(
        3,
        cluster -> {
          SimulatedMember forced = forceLoneRestart(cluster);
          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
          SoleVoterTest.shrinkToOneMember(cluster);
          stopAndConvertDirectories(cluster);

          assertNoGroupForms(
              cluster, List.of(cluster.getFaults().restartAsFounder(forced, List.of())));
          cluster.getFaults().restartAsFounder(cluster.getMembers().getLast(), List.of(forced));
          awaitCondition(cluster, () -> cluster.listActive().size() == 2, TIMEOUT);
        });
  }

  @Test
  void oldCopyOfAFounderWithoutSeedsWaitsBesideTheUpgradedGroup() {
    Scripts.assertPasses(
        1,
        RestartScripts.createSettings(1),
        cluster -> {
          SimulatedMember founder = SoleVoterTest.replaceAndRestoreFounder(cluster);
          List<SimulatedMember> others = cluster.listRunning();
          stopAndConvertDirectories(cluster);
          restart(cluster, others);
          awaitCondition(cluster, () -> cluster.listActive().size() == 2, TIMEOUT);

          SimulatedMember restored = cluster.getFaults().restartAsFounder(founder, List.of());

          assertNoGroupForms(cluster, List.of(restored));
          losePower(cluster, List.of(restored));
        });
  }

  private static SimulatedMember forceLoneRestart(Cluster cluster) {
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofSeconds(1));
    losePower(cluster, cluster.listRunning());
    SimulatedMember forced =
        RestartScripts.forceRestart(
            cluster, restart(cluster, List.of(cluster.getMembers().getFirst())));
    awaitCondition(cluster, forced::isActive, TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    return forced;
  }

  private void stopAndConvertDirectories(Cluster cluster) {
    LegacyDirectories.stopAndConvertDirectories(cluster, namesViewGenerations);
  }
}
