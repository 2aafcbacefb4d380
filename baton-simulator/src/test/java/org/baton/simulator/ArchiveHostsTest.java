package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.createSettings;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.baton.api.MemberConfig;
import org.baton.core.state.Setting;
import org.baton.simulator.cluster.ArchiveHostCheck;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SeededRandom;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No single host holds a majority of the archives while another host can hold an archive. */
final class ArchiveHostsTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  @Test
  void drainThatWouldLeaveTwoHostsIsRefused() {
    runScript(
        createSettings(6).withHostCount(3),
        cluster ->
            assertThat(requestSetting(cluster, new Setting.HostDrain("host2", true)))
                .contains(
                    "one of the other undrained hosts would have a majority of the 3 archives"));
  }

  @Test
  void drainedHostTakesAnArchiveWhenOnlyTwoOthersAreLeft() {
    runScript(
        createSettings(8).withHostCount(4),
        cluster -> {
          assertThat(requestSetting(cluster, new Setting.HostDrain("host3", true))).isEmpty();
          awaitArchiveHosts(cluster, "host0", "host1", "host2");

          listOnHost(cluster, "host2").forEach(it -> cluster.getFaults().crash(it, false));

          awaitArchiveHosts(cluster, "host0", "host1", "host3");
        });
  }

  @Test
  void failedHostKeepsItsArchiveWhileTheOthersAreAWorkingMajority() {
    runScript(
        createSettings(6).withHostCount(3),
        cluster -> {
          awaitArchiveHosts(cluster, "host0", "host1", "host2");
          listOnHost(cluster, "host2").forEach(it -> cluster.getFaults().failSyncs(it, FOREVER));
          cluster.runFor(SETTLING_TIME);
          assertThat(listArchiveHosts(cluster)).containsExactly("host0", "host1", "host2");

          listOnHost(cluster, "host1").forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          cluster.runFor(SETTLING_TIME);
          cluster.getFaults().liftAll();

          awaitArchiveHosts(cluster, "host0", "host1", "host2");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastWorkingHostTakesTheMajorityThatDeliveryNeeds(boolean isHung) {
    runScript(
        createSettings(9).withHostCount(3),
        cluster -> {
          // A view needs the disks of a majority, so the working host has most of the members.
          for (int count = 0; count < 10; count++) {
            SimulatedMember joiner = cluster.getFaults().join();
            awaitCondition(cluster, joiner::isActive, TIMEOUT);
            if (!joiner.getSelf().host().equals("host0")) {
              cluster.getFaults().leave(joiner);
              awaitCondition(cluster, () -> !joiner.isRunning(), TIMEOUT);
            }
          }
          listOnHost(cluster, "host2").forEach(it -> cluster.getFaults().failSyncs(it, FOREVER));
          cluster.runFor(SETTLING_TIME);
          for (SimulatedMember member : listOnHost(cluster, "host1")) {
            if (isHung) {
              cluster.getFaults().hangDisk(member, FOREVER);
            } else {
              cluster.getFaults().failSyncs(member, FOREVER);
            }
          }

          SimulatedMember sender = listOnHost(cluster, "host0").getFirst();
          long sequence = sender.send(new byte[16]);

          assertThat(sequence).isPositive();
          awaitCondition(
              cluster, () -> sender.getAcceptedSequence() >= sequence, Duration.ofSeconds(3));
        });
  }

  @Test
  void furtherArchivesAvoidTheLargestHost() {
    runScript(
        createSettings(6).withHostCount(3),
        cluster -> {
          for (int count = 0; count < 4; count++) {
            awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
          }
          // The preferred candidates, which are the last ones, are then both on host0.
          cluster.getMembers().subList(6, 10).stream()
              .filter(it -> !it.getSelf().host().equals("host0"))
              .forEach(cluster.getFaults()::leave);
          awaitCondition(cluster, () -> cluster.listRunning().size() == 8, TIMEOUT);

          assertThat(requestSetting(cluster, new Setting.ArchiveSize(5))).isEmpty();

          awaitCondition(cluster, () -> listArchiving(cluster).size() == 5, TIMEOUT);
          ArchiveHostCheck.demandSpread(cluster);
        });
  }

  @Test
  void twoHostsHaveTwoDefaultArchivesEach() {
    var archive = new ClusterSettings.Archive(MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS, 1 << 20);
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(3).withArchive(archive),
        cluster -> {
          awaitArchiveHosts(cluster, "host0", "host1", "host2");

          listOnHost(cluster, "host2").forEach(cluster.getFaults()::leave);

          awaitArchiveHosts(cluster, "host0", "host0", "host1", "host1");
        });
  }

  /** {@code lostHost} loses its directories before the new archives have snapshots. */
  @ParameterizedTest
  @ValueSource(strings = {"", "host0", "host1"})
  void leaveOfTheThirdHostWaitsForNoSnapshot(String lostHost) {
    var archive = new ClusterSettings.Archive(MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS, 1 << 20);
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(3).withArchive(archive),
        cluster -> {
          awaitArchiveHosts(cluster, "host0", "host1", "host2");
          cluster.runFor(SETTLING_TIME);
          List<SimulatedMember> leavers = listOnHost(cluster, "host2");
          List<SimulatedMember> formerArchives = listArchiving(cluster);
          RestartScripts.listOthers(cluster, formerArchives).stream()
              .filter(it -> !leavers.contains(it))
              .forEach(it -> cluster.getFaults().blockConsumer(it, TIMEOUT));

          leavers.forEach(cluster.getFaults()::leave);

          awaitCondition(
              cluster, () -> leavers.stream().noneMatch(SimulatedMember::isRunning), SETTLING_TIME);
          awaitArchiveHosts(cluster, "host0", "host0", "host1", "host1");
          SimulatedMember sender =
              formerArchives.stream().filter(SimulatedMember::isRunning).findFirst().orElseThrow();
          long sequence = sender.send(new byte[16]);
          assertThat(sequence).isPositive();
          awaitCondition(cluster, () -> sender.getAcceptedSequence() >= sequence, SETTLING_TIME);
          if (!lostHost.isEmpty()) {
            List<SimulatedMember> emptied = listOnHost(cluster, lostHost);
            List<SimulatedMember> members = cluster.listActive();
            RestartScripts.losePower(cluster, members);
            emptied.forEach(cluster.getDirectories()::emptyDirectory);
            List<SimulatedMember> restarted = RestartScripts.restart(cluster, members);
            awaitCondition(cluster, () -> cluster.listActive().containsAll(restarted), TIMEOUT);
          }
        });
  }

  @Test
  @KnownIssue(
      value = "O60: the second leaver of a host has replaced the first, and takes a snapshot",
      failure = "timeout of PT5S for: leave of the second member")
  void secondLeaverOfAHostWaitsForNoSnapshot() {
    runScript(
        createSettings(6).withHostCount(3),
        cluster -> {
          awaitArchiveHosts(cluster, "host0", "host1", "host2");
          cluster.runFor(SETTLING_TIME);
          List<SimulatedMember> leavers = listOnHost(cluster, "host2");
          SimulatedMember first =
              listArchiving(cluster).stream().filter(leavers::contains).findAny().orElseThrow();
          SimulatedMember second = leavers.get(1 - leavers.indexOf(first));
          cluster.addObserver(
              (milestone, member) -> {
                if (milestone == Milestone.SNAPSHOT_TAKEN && member == second) {
                  member.getProcess().getDeliveryExecutor().consumeTime(TIMEOUT.toNanos());
                }
              });

          cluster.getFaults().leave(first);
          awaitCondition(cluster, () -> !first.isRunning(), SETTLING_TIME);
          cluster.getFaults().leave(second);

          awaitCondition(
              cluster, "leave of the second member", () -> !second.isRunning(), SETTLING_TIME);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4})
  void randomSettingsAndDeparturesKeepTheArchivesSpread(long seed) {
    int hostCount = 3 + (int) (seed % 2);
    Scripts.assertPasses(
        seed,
        createSettings(10).withHostCount(hostCount).withZoneCount((int) (seed % 3)),
        cluster -> {
          SeededRandom random = cluster.getWorld().splitRandom();
          for (int step = 0; step < 6; step++) {
            List<SimulatedMember> members = cluster.listActive();
            SimulatedMember member = members.get(random.getGenerator().nextInt(members.size()));
            int choice = random.getGenerator().nextInt(4);
            switch (step % 3) {
              case 0 ->
                  requestSetting(
                      cluster, new Setting.HostDrain(member.getSelf().host(), choice > 0));
              case 1 -> requestSetting(cluster, new Setting.ArchiveSize(2 + choice));
              default -> cluster.getFaults().leave(member);
            }
            cluster.runFor(Duration.ofSeconds(1));
            ArchiveHostCheck.demandSpread(cluster);
          }
        });
  }

  private static Optional<String> requestSetting(Cluster cluster, Setting setting) {
    return SettingScripts.requestSetting(cluster, cluster.listActive().getFirst(), setting);
  }

  private static void awaitArchiveHosts(Cluster cluster, String... expectedHosts) {
    cluster.runUntil(() -> listArchiveHosts(cluster).equals(List.of(expectedHosts)), TIMEOUT);
    assertThat(listArchiveHosts(cluster)).containsExactly(expectedHosts);
  }

  private static List<String> listArchiveHosts(Cluster cluster) {
    return listArchiving(cluster).stream().map(it -> it.getSelf().host()).sorted().toList();
  }

  private static List<SimulatedMember> listOnHost(Cluster cluster, String host) {
    return cluster.listActive().stream().filter(it -> it.getSelf().host().equals(host)).toList();
  }
}
