package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.api.ArchiveMember;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.ZoneStatus;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.ProgressCheck;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks each row of docs/zones.md. */
final class ZoneTest {
  @ParameterizedTest
  @CsvSource({
    "2, 6, '[3, 3]', 'the loss of zone zone0, with 3 of the 6 members, stops the group'",
    "3, 3, '[1, 1, 1]', 'a restart from disk needs zone zone0, with 1 of the 3 members and 1 of'",
    "3, 4, '[1, 1, 1]', 'the loss of zone zone0, with 2 of the 4 members, stops the group'",
    "3, 6, '[2, 2, 2]', ",
    "3, 9, '[2, 2, 2]', ",
    "3, 30, '[2, 2, 2]', ",
    "4, 8, '[1, 2, 2, 2]', "
  })
  void rolesAreSpreadOverZones(int zoneCount, int hostCount, String archiveCounts, String warning) {
    runScript(
        createSettings(hostCount, zoneCount),
        cluster -> {
          ZoneStatus status = getZoneStatus(cluster);
          assertThat(countArchives(cluster)).hasToString(archiveCounts);
          assertThat(status.zones().stream().filter(it -> !it.coordinators().isEmpty()))
              .hasSize(Math.min(zoneCount, 3));
          if (warning == null) {
            assertThat(status.warnings()).isEmpty();
          } else {
            assertThat(status.warnings()).first().asString().startsWith(warning);
          }
        });
  }

  @Test
  void explicitArchiveSizeIsSpreadAndReported() {
    runScript(
        createSettings(9, 3).withArchive(new ClusterSettings.Archive(4, 1 << 20)),
        cluster -> {
          assertThat(countArchives(cluster)).containsExactly(1, 1, 2);
          assertThat(getZoneStatus(cluster).warnings())
              .singleElement()
              .asString()
              .contains("with 2 of the 4 archives, stalls the group");
        });
  }

  @Test
  void groupWithoutZonesHasNoWarning() {
    runScript(
        createSettings(3, 0),
        cluster -> assertThat(getZoneStatus(cluster)).isEqualTo(ZoneStatus.NONE));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void groupContinuesWithoutAZoneAndSpreadsAgain(int zoneIndex) {
    runScript(
        createSettings(9, 3),
        cluster -> {
          List<SimulatedMember> zone = listMembersOf(cluster, zoneIndex);
          List<SimulatedMember> others = listOthers(cluster, zone);
          cluster.getFaults().partition(zone, false, FOREVER);
          List<Long> sequences = others.stream().map(it -> it.send(new byte[8])).toList();
          // The zone is still in the view, and its archives are not replaced yet.
          cluster.runFor(Duration.ofMillis(900));
          for (int index = 0; index < others.size(); index++) {
            assertThat(others.get(index).getAcceptedSequence())
                .isGreaterThanOrEqualTo(sequences.get(index));
          }
          assertThat(others.getFirst().getStatus().view().members()).hasSize(9);

          cluster.runFor(Duration.ofSeconds(6));
          losePower(cluster, zone);
          cluster.getFaults().liftAll();
          zone.forEach(cluster.getDirectories()::emptyDirectory);
          restart(cluster, zone);
          awaitCondition(cluster, () -> countArchives(cluster).equals(List.of(2, 2, 2)), TIMEOUT);
        });
  }

  /** The detector suspects nobody here, and a node is silent only after 240 ms. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lostZoneIsDemotedBeforeItsNodesAreSilent(int zoneIndex) {
    ModuleSpec detector =
        ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "heartbeat")
            .withParameters(Map.of("timeout_ms", "30000"));
    runScript(
        createSettings(9, 3).withModules(List.of(detector)),
        cluster -> {
          List<SimulatedMember> zone = listMembersOf(cluster, zoneIndex);
          SimulatedMember observer = listOthers(cluster, zone).getFirst();
          List<Peer> zonePeers = zone.stream().map(SimulatedMember::getSelf).toList();
          cluster.getFaults().partition(zone, false, Duration.ofMillis(500));

          awaitCondition(
              cluster,
              () -> observer.getStatus().roles().demoted().containsAll(zonePeers),
              Duration.ofMillis(170));
          cluster.runFor(Duration.ofSeconds(1));
        });
  }

  @ParameterizedTest
  @CsvSource({"9, 0", "9, 1", "9, 2", "6, 0"})
  void twoZonesRestartWithoutForce(int hostCount, int lostZoneIndex) {
    runScript(
        createSettings(hostCount, 3),
        cluster -> {
          List<SimulatedMember> others = listOthers(cluster, listMembersOf(cluster, lostZoneIndex));
          losePower(cluster, cluster.listRunning());
          restart(cluster, others);
          awaitCondition(cluster, () -> cluster.listActive().size() == others.size(), TIMEOUT);
        });
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "9, 7"})
  void restartWaitsForTheZoneThatAWarningNames(int hostCount, int archiveSize) {
    runScript(
        createSettings(hostCount, 3).withArchive(new ClusterSettings.Archive(archiveSize, 1 << 20)),
        cluster -> {
          String warning = getZoneStatus(cluster).warnings().getFirst();
          int zoneIndex =
              Integer.parseInt(
                  warning.replaceFirst("a restart from disk needs zone zone(\\d).*", "$1"));
          List<SimulatedMember> zone = listMembersOf(cluster, zoneIndex);
          List<SimulatedMember> others = listOthers(cluster, zone);
          losePower(cluster, cluster.listRunning());
          RestartScripts.assertNoGroupForms(cluster, restart(cluster, others));
          restart(cluster, zone);
          awaitCondition(cluster, () -> cluster.listActive().size() == hostCount, TIMEOUT);
        });
  }

  private static ClusterSettings createSettings(int hostCount, int zoneCount) {
    return ClusterSettings.of(hostCount)
        .withZoneCount(zoneCount)
        .withArchive(new ClusterSettings.Archive(MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS, 1 << 20));
  }

  private static void runScript(ClusterSettings settings, Consumer<Cluster> script) {
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          cluster.runFor(Duration.ofSeconds(3));
          assertThat(cluster.listActive().getFirst().getStatus().archive().memberStates())
              .allMatch(it -> it.state() == ArchiveMember.State.SYNCED);
          script.accept(cluster);
          cluster.getWorkload().stop();
          new ProgressCheck(cluster).awaitConvergence();
        });
  }

  private static ZoneStatus getZoneStatus(Cluster cluster) {
    return cluster.listActive().getFirst().getZoneStatus();
  }

  private static List<Integer> countArchives(Cluster cluster) {
    return getZoneStatus(cluster).zones().stream()
        .map(it -> it.archiveMembers().size())
        .sorted()
        .toList();
  }

  private static List<SimulatedMember> listMembersOf(Cluster cluster, int zoneIndex) {
    return cluster.listActive().stream().filter(it -> it.getIndex() % 3 == zoneIndex).toList();
  }
}
