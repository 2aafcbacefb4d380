package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.simulator.RestartScripts.FIVE_ARCHIVES;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.awaitFullArchive;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.baton.core.archive.ArchivedMessages;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** An abandoned directory of release 0.2.0 whose members no view record lists any more. */
final class ExpiredDepartureTest {
  @Test
  void abandonedDirectoryDoesNotJoinAfter256DeparturesSinceTheUpgrade() {
    SimulatedDisk abandoned = createAbandonedDirectory();
    Outcome outcome =
        new Simulation(1, FIVE_ARCHIVES, null)
            .run(
                Scripts.addLoad(
                    cluster -> {
                      awaitFullArchive(cluster);
                      SimulatedMember absent =
                          ForeignHistoryTest.returnToBackup(cluster, abandoned);
                      upgradeRunningMembers(cluster);
                      fillDepartures(cluster);

                      SimulatedMember joiner = cluster.getFaults().restart(absent);
                      awaitCondition(cluster, () -> !joiner.isRunning(), TIMEOUT);
                    }));

    assertThat(outcome.violations())
        .singleElement()
        .asString()
        .contains("member_failed", "diverges");
  }

  /** The directory equals an old copy, so it joins. */
  @Test
  void abandonedDirectoryIsNotReadAfter256DeparturesBeforeTheUpgrade() {
    SimulatedDisk abandoned = createAbandonedDirectory();
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          SimulatedMember absent = ForeignHistoryTest.returnToBackup(cluster, abandoned);
          fillDepartures(cluster);
          upgradeRunningMembers(cluster);

          SimulatedMember joiner = cluster.getFaults().restart(absent);
          awaitFullArchive(cluster);
          restartAll(cluster);

          assertThatThrownBy(() -> openSecondGeneration(cluster, joiner))
              .hasMessageContaining("not 2");
          assertThatNoException()
              .isThrownBy(() -> openSecondGeneration(cluster, cluster.getMembers().getFirst()));
        });
  }

  private static SimulatedDisk createAbandonedDirectory() {
    return LegacyDirectories.convertDirectory(ForeignHistoryTest.createAbandonedDirectory(1), true);
  }

  private static ArchivedMessages openSecondGeneration(Cluster cluster, SimulatedMember member)
      throws IOException {
    return ArchivedMessages.open(cluster.getDirectories().getFiles(member), Optional.of(2L));
  }

  /** Replaces one member until its view record no longer lists the first departure. */
  private static void fillDepartures(Cluster cluster) {
    cluster.getWorkload().stop();
    for (int count = 0; count < 256; count++) {
      SimulatedMember leaver = cluster.listRunning().getLast();
      SoleVoterTest.leave(cluster, leaver);
      awaitCondition(cluster, cluster.getFaults().restart(leaver)::isActive, TIMEOUT);
    }
  }

  private static void upgradeRunningMembers(Cluster cluster) {
    List<SimulatedMember> members = cluster.listRunning();
    LegacyDirectories.stopAndConvertDirectories(cluster, true);
    List<SimulatedMember> successors = restart(cluster, members);
    awaitCondition(cluster, () -> cluster.listActive().equals(successors), TIMEOUT);
  }
}
