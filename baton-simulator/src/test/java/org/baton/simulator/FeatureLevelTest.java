package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.readRecord;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.Scripts.awaitCondition;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.baton.core.platform.Release;
import org.baton.core.state.Features;
import org.baton.core.storage.record.MemberRecord;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolling upgrades from this release's lowest level to its highest, under load. */
final class FeatureLevelTest {
  private static final Release NEW = Release.CURRENT;
  private static final int NEXT_LEVEL = NEW.maxLevel();
  private static final Release OLD = new Release("previous", NEW.minLevel(), NEW.minLevel());
  private static final ClusterSettings OLD_GROUP = ClusterSettings.of(3).withRelease(OLD);
  private static final String REFUSAL = OLD.findConflict(NEXT_LEVEL).orElseThrow();

  @ParameterizedTest
  @CsvSource({"5, 5", "6, 3"})
  void groupIsUpgradedMemberByMember(int memberCount, int hostCount) {
    runScript(
        RestartScripts.createSettings(memberCount).withHostCount(hostCount),
        cluster -> {
          cluster.forbidEvictions();
          replaceMember(cluster, 1, NEW);
          replaceMember(cluster, 1, OLD);
          for (int index = 1; index < memberCount; index++) {
            replaceMember(cluster, index, NEW);
          }
          String oldName = cluster.getMembers().getFirst().getSelf().name();
          assertThat(cluster.await(cluster.getMembers().getLast().requestLevel(NEXT_LEVEL)))
              .contains(
                  "level %d is not supported by %s on %s".formatted(NEXT_LEVEL, OLD, oldName));
          replaceMember(cluster, 0, NEW);
          assertThat(listLevels(cluster)).containsOnly(OLD.maxLevel());
          long viewId = cluster.getMembers().getFirst().getApplication().getView().id();

          raiseLevel(cluster);

          assertThat(cluster.listActive())
              .hasSize(memberCount)
              .allMatch(it -> it.getApplication().getView().id() == viewId)
              .allMatch(it -> readRecord(cluster, it).level() == NEXT_LEVEL);
          assertThat(
                  cluster.listActive().stream()
                      .map(it -> it.getUpgradeStatus().changes())
                      .distinct())
              .singleElement()
              .matches(changes -> changes.size() == 1 && changes.getFirst().index() > 0);
        });
  }

  @Test
  void groupIsFoundedAtTheFoundersHighestLevel() {
    Outcome outcome =
        new Simulation(1, OLD_GROUP, null)
            .run(
                cluster -> {
                  IntStream.range(0, 3).forEach(index -> cluster.installRelease(index, NEW));
                  cluster.startInitialMembers();
                },
                cluster -> {
                  assertThat(listLevels(cluster)).containsOnly(NEXT_LEVEL);
                  cluster.expectFailures(REFUSAL);
                  assertRefused(cluster, cluster.getFaults().join(), "refused by ");
                });
    assertThat(outcome.violations()).isEmpty();
  }

  @Test
  void releaseThatSkipsALevelIsRefused() {
    Scripts.assertPasses(
        1,
        OLD_GROUP,
        cluster -> {
          cluster.installRelease(3, new Release("later", NEXT_LEVEL, NEXT_LEVEL + 1));
          cluster.expectFailures("first upgrade the group to an earlier release");
          SimulatedMember joiner = cluster.getFaults().join();
          awaitCondition(cluster, () -> !joiner.isRunning(), TIMEOUT);
          assertThat(joiner.getApplication().hasJoined()).isFalse();
        });
  }

  /** The joiner's admission and the new level race for one epoch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 195, 200, 202, 204, 206, 210, 220, 240, 300})
  void oldJoinerIsEitherRefusedOrPreventsTheLevel(int delayMillis) {
    Scripts.assertPasses(
        1,
        OLD_GROUP,
        cluster -> {
          replaceAllMembers(cluster);
          cluster.expectFailures(REFUSAL);
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.runFor(Duration.ofMillis(delayMillis));
          cluster.await(cluster.getMembers().getFirst().requestLevel(NEXT_LEVEL));
          awaitCondition(cluster, () -> joiner.isActive() || !joiner.isRunning(), TIMEOUT);
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(listLevels(cluster))
              .containsOnly(joiner.isActive() ? OLD.maxLevel() : NEXT_LEVEL);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5})
  void mixedGroupRestartsOnAnotherMix(int newCount) {
    runScript(
        5,
        cluster -> {
          replaceMember(cluster, 3, NEW);
          replaceMember(cluster, 4, NEW);
          for (int index = 0; index < 5; index++) {
            cluster.installRelease(index, index < newCount ? NEW : OLD);
          }
          restartAll(cluster);
          assertThat(listLevels(cluster)).containsOnly(OLD.maxLevel());
          assertThat(
                  cluster.await(cluster.getMembers().getFirst().requestLevel(NEXT_LEVEL)).isEmpty())
              .isEqualTo(newCount == 5);
        });
  }

  @Test
  void restartKeepsTheLevelAndRefusesTheOldRelease() {
    runScript(
        5,
        cluster -> {
          replaceAllMembers(cluster);
          // This directory misses the new level.
          SimulatedMember absent = listOthers(cluster, listArchiving(cluster)).getLast();
          leaveGroup(cluster, absent);
          raiseLevel(cluster);
          List<Features.LevelChange> changes =
              cluster.listActive().getFirst().getUpgradeStatus().changes();
          List<SimulatedMember> members = cluster.listActive();
          losePower(cluster, members);
          cluster.expectFailures(REFUSAL);

          cluster.installRelease(members.getFirst().getIndex(), OLD);
          assertRefused(
              cluster,
              cluster.getFaults().restart(members.getFirst()),
              "cannot use the data directory");
          cluster.getFaults().restart(members.getLast());
          cluster.installRelease(absent.getIndex(), OLD);
          assertRefused(cluster, cluster.getFaults().restart(absent), "refused by ");

          IntStream.range(0, 5).forEach(index -> cluster.installRelease(index, NEW));
          restartAll(cluster);
          assertThat(listLevels(cluster)).containsOnly(NEXT_LEVEL);
          assertThat(cluster.listActive())
              .allMatch(it -> it.getUpgradeStatus().changes().equals(changes));
        });
  }

  @ParameterizedTest
  @CsvSource({
    "true, 1",
    "true, 2",
    "true, 3",
    "true, 6",
    "false, 1",
    "false, 2",
    "false, 3",
    "false, 6"
  })
  void membersAgreeOnTheLevelAfterACrashDuringItsRise(boolean losesPower, int delayMillis) {
    runScript(
        RestartScripts.createSettings(6).withHostCount(3),
        cluster -> {
          replaceAllMembers(cluster);
          var _ = cluster.listActive().getLast().requestLevel(NEXT_LEVEL);
          cluster.runFor(Duration.ofMillis(delayMillis));
          boolean wasConfirmed = listLevels(cluster).contains(NEXT_LEVEL);
          if (losesPower) {
            restartAll(cluster);
          } else {
            cluster.getFaults().crash(Scripts.getLeader(cluster), true);
            cluster.runFor(Duration.ofSeconds(5));
          }
          assertThat(listLevels(cluster))
              .containsOnly(wasConfirmed ? NEXT_LEVEL : listLevels(cluster).getFirst());
          raiseLevel(cluster);
        });
  }

  /** No record has the new level, but the archives do. */
  @Test
  void oldReleaseDoesNotReplayPastTheNewLevel() {
    runScript(
        3,
        cluster -> {
          replaceAllMembers(cluster);
          List<SimulatedMember> members = cluster.listActive();
          List<MemberRecord> records = members.stream().map(it -> readRecord(cluster, it)).toList();
          raiseLevel(cluster);
          losePower(cluster, members);
          for (int index = 0; index < 3; index++) {
            MemberRecord record = records.get(index);
            SimulatedDisk files = cluster.getDirectories().getFiles(members.get(index));
            assertDoesNotThrow(() -> record.write(files));
            cluster.installRelease(index, OLD);
          }
          cluster.expectFailures(REFUSAL);
          List<SimulatedMember> oldMembers = restart(cluster, members);
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(oldMembers)
              .noneMatch(SimulatedMember::isActive)
              .anyMatch(it -> !it.isRunning());

          IntStream.range(0, 3).forEach(index -> cluster.installRelease(index, NEW));
          restartAll(cluster);
          assertThat(listLevels(cluster)).containsOnly(NEXT_LEVEL);
        });
  }

  @Test
  void zonesTakeEffectWithTheLevel() {
    runScript(
        RestartScripts.createSettings(6).withZoneCount(3),
        cluster -> {
          replaceAllMembers(cluster);
          assertThat(cluster.listActive()).allMatch(it -> it.getZoneStatus().zones().isEmpty());
          raiseLevel(cluster);
          cluster.runFor(Duration.ofSeconds(2));
          assertThat(cluster.listActive().getFirst().getZoneStatus().zones())
              .hasSize(3)
              .allMatch(it -> it.archiveMembers().size() == 1 && it.coordinators().size() == 1);
        });
  }

  private static void runScript(int memberCount, Consumer<Cluster> script) {
    runScript(RestartScripts.createSettings(memberCount), script);
  }

  private static void runScript(ClusterSettings settings, Consumer<Cluster> script) {
    RestartScripts.runScript(settings.withRelease(OLD), script);
  }

  private static void assertRefused(Cluster cluster, SimulatedMember member, String prefix) {
    awaitCondition(cluster, () -> !member.isRunning(), TIMEOUT);
    assertThat(member.getApplication().getTermination().detail())
        .startsWith(prefix)
        .endsWith(REFUSAL);
    cluster.runFor(Duration.ofMillis(50));
  }

  private static void replaceAllMembers(Cluster cluster) {
    for (int index = 0; index < cluster.getMembers().size(); index++) {
      replaceMember(cluster, index, NEW);
    }
  }

  private static void replaceMember(Cluster cluster, int index, Release release) {
    SimulatedMember previous = cluster.getMembers().get(index);
    leaveGroup(cluster, previous);
    cluster.installRelease(index, release);
    awaitCondition(cluster, cluster.getFaults().restart(previous)::isActive, TIMEOUT);
    cluster.runFor(Duration.ofMillis(500));
  }

  private static void leaveGroup(Cluster cluster, SimulatedMember member) {
    cluster.getFaults().leave(member);
    awaitCondition(cluster, member.getProcess()::isShutDown, TIMEOUT);
  }

  private static void raiseLevel(Cluster cluster) {
    assertThat(cluster.await(cluster.listActive().getLast().requestLevel(NEXT_LEVEL))).isEmpty();
    cluster.runFor(Duration.ofMillis(500));
    assertThat(listLevels(cluster)).containsOnly(NEXT_LEVEL);
  }

  private static List<Integer> listLevels(Cluster cluster) {
    return cluster.listActive().stream().map(it -> it.getUpgradeStatus().level()).toList();
  }
}
