package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FIVE_ARCHIVES;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.awaitFullArchive;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.Scripts.awaitCondition;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.baton.api.Peer;
import org.baton.core.state.Lineage;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.ArchivedMessages;
import org.baton.core.storage.record.MemberRecord;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An abandoned directory of release 0.2.0 whose members no view record lists any more. */
final class ExpiredDepartureTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedDirectoryDoesNotJoinAfter256Departures(boolean upgradesFirst) {
    SimulatedDisk abandoned = createAbandonedDirectory();
    Outcome outcome =
        new Simulation(1, FIVE_ARCHIVES, null)
            .run(
                Scripts.addLoad(
                    cluster -> {
                      awaitFullArchive(cluster);
                      SimulatedMember absent =
                          ForeignHistoryTest.returnToBackup(cluster, abandoned);
                      if (upgradesFirst) {
                        upgradeRunningMembers(cluster);
                        fillDepartures(cluster);
                      } else {
                        fillDepartures(cluster);
                        upgradeRunningMembers(cluster);
                      }

                      SimulatedMember joiner = cluster.getFaults().restart(absent);
                      awaitCondition(cluster, () -> !joiner.isRunning(), TIMEOUT);
                    }));

    assertThat(outcome.violations())
        .singleElement()
        .asString()
        .contains("member_failed", "diverges");
  }

  /**
   * Either release admitted the directory. The files equal the group's own from before those
   * departures.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesOfUnknownMembersAreUnconfirmed(boolean hasUnverifiedFiles) throws IOException {
    ArchivedMessages messages =
        ArchivedMessages.open(
            createDirectoryWithUnrelatedRecord(hasUnverifiedFiles), Optional.of(2L));
    List<Long> confirmed = new ArrayList<>();
    List<Boolean> confirmations = new ArrayList<>();

    messages.read(messages.getFirstIndex(), Long.MAX_VALUE, it -> confirmed.add(it.index()));
    messages.readWithUnconfirmed(
        messages.getFirstIndex(),
        Long.MAX_VALUE,
        (_, isConfirmed) -> confirmations.add(isConfirmed));

    assertThat(confirmed).isEmpty();
    assertThat(confirmations).isNotEmpty().containsOnly(false);
  }

  /** The record has a full list of departures, and none of the archive's members. */
  private static SimulatedDisk createDirectoryWithUnrelatedRecord(boolean hasUnverifiedFiles)
      throws IOException {
    SimulatedDisk files = createAbandonedDirectory();
    MemberRecord record = MemberRecord.read(files).orElseThrow();
    List<Peer> departed =
        LongStream.rangeClosed(1, 256).mapToObj(id -> new Peer(id, "m", "host", "host:1")).toList();
    ViewRecord view =
        new ViewRecord(
            record.view().groupId(),
            new ViewRecord.Version(3, 1),
            1000,
            List.of(),
            departed,
            List.of(),
            Lineage.UNRECORDED,
            SoleVoters.NONE);
    LegacyDirectories.writeRecord(files, record, view, Optional.empty(), hasUnverifiedFiles);
    return files;
  }

  private static SimulatedDisk createAbandonedDirectory() {
    return LegacyDirectories.convertDirectory(ForeignHistoryTest.createAbandonedDirectory(1), true);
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
