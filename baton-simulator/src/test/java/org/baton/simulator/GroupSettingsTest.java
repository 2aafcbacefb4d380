package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.baton.api.MemberStatus;
import org.baton.core.assembly.SettingRequest;
import org.baton.core.member.diagnostics.GroupEvent;
import org.baton.core.member.join.FoundingSettings;
import org.baton.core.platform.Release;
import org.baton.core.state.GroupSettings;
import org.baton.core.state.GroupState;
import org.baton.core.state.Setting;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code baton config set} and {@code baton drain}, under load. */
final class GroupSettingsTest {
  @Test
  void archiveSizeChangesAndSurvivesARestart() {
    runScript(
        6,
        cluster -> {
          for (int size : List.of(5, 2, 4)) {
            changeSetting(cluster, new Setting.ArchiveSize(size));
            awaitCondition(cluster, () -> listArchiving(cluster).size() == size, TIMEOUT);
          }
          // Every member still has the founder's value, 3, in its configuration.
          losePower(cluster, cluster.listRunning());
          restart(cluster, List.copyOf(cluster.getMembers()));
          awaitCondition(
              cluster,
              () -> cluster.listActive().size() == 6 && listArchiving(cluster).size() == 4,
              TIMEOUT);
          assertThat(
                  cluster
                      .listActive()
                      .getFirst()
                      .findDurableState()
                      .orElseThrow()
                      .settings()
                      .changes())
              .hasSize(3);
        });
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "8, 4"})
  void drainedHostHasNoRoleUntilItIsUndrained(int memberCount, int hostCount) {
    runScript(
        RestartScripts.createSettings(memberCount).withHostCount(hostCount),
        cluster -> {
          cluster.forbidEvictions();
          // One host that leads, and then one that archives.
          String leaderHost = Scripts.getLeader(cluster).getSelf().host();
          changeSetting(cluster, new Setting.HostDrain(leaderHost, true));
          awaitDrain(cluster, leaderHost);
          assertThat(cluster.await(cluster.listActive().getLast().collectDiagnostics()).events())
              .map(GroupEvent::text)
              .anyMatch(it -> it.startsWith("drained: "))
              .noneMatch(it -> it.startsWith("demoted"));
          changeSetting(cluster, new Setting.HostDrain(leaderHost, false));
          awaitCondition(cluster, () -> getStatus(cluster).roles().demoted().isEmpty(), TIMEOUT);

          String host = listArchiving(cluster).getFirst().getSelf().host();
          changeSetting(cluster, new Setting.HostDrain(host, true));
          awaitDrain(cluster, host);
          cluster.runFor(Duration.ofSeconds(15));
          assertThat(isDrained(cluster, host)).isTrue();

          restartAll(cluster);
          awaitDrain(cluster, host);
        });
  }

  @Test
  void drainedHostLeadsIfNoOtherCan() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SimulatedMember drained = cluster.listActive().getLast();
          changeSetting(cluster, new Setting.HostDrain(drained.getSelf().host(), true));
          awaitDrain(cluster, drained.getSelf().host());
          listOthers(cluster, List.of(drained)).forEach(cluster.getFaults()::leave);
          awaitCondition(cluster, () -> cluster.listRunning().size() == 1, TIMEOUT);
          assertThat(Scripts.getLeader(cluster)).isSameAs(drained);
        });
  }

  @Test
  void settingsThatTheGroupCannotHaveAreRefused() {
    runScript(
        4,
        cluster -> {
          List<String> hosts =
              cluster.listActive().stream().map(it -> it.getSelf().host()).toList();
          changeSetting(cluster, new Setting.HostDrain(hosts.getFirst(), true));

          assertThat(requestSetting(cluster, new Setting.HostDrain(hosts.getLast(), true)))
              .contains(
                  "the other undrained hosts have 2 members, but a majority and the archive need 3");
          assertThat(requestSetting(cluster, new Setting.HostDrain("other", true)))
              .contains("no member of the view has the host 'other'");
          assertThat(requestSetting(cluster, new Setting.ArchiveSize(1)))
              .get()
              .asString()
              .contains("at least 2");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void revertFollowsAChangeThatIsNotDurableYet(int level) {
    runScript(
        RestartScripts.createSettings(4).withRelease(new Release("test", 1, level)),
        cluster -> {
          SimulatedMember member = cluster.listActive().getLast();
          listArchiving(cluster)
              .subList(0, 2)
              .forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofSeconds(4)));

          for (int size : List.of(2, 3)) {
            assertThat(
                    SettingScripts.requestSetting(
                        cluster, member, new Setting.ArchiveSize(size), Duration.ofMillis(500)))
                .isEqualTo(new SettingRequest.Pending());
          }
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(listChanges(member))
              .containsExactly("config set archive-members 2", "config set archive-members 3");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void isolatedMemberDoesNotConfirmAValueThatTheGroupHasChanged(int level) {
    runScript(
        RestartScripts.createSettings(5).withRelease(new Release("test", 1, level)),
        cluster -> {
          SimulatedMember isolated = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().partition(List.of(isolated), false, Duration.ofSeconds(10));
          SimulatedMember leader = Scripts.getLeader(cluster);
          assertThat(SettingScripts.requestSetting(cluster, leader, new Setting.ArchiveSize(2)))
              .isEmpty();

          assertThat(
                  SettingScripts.requestSetting(
                      cluster, isolated, new Setting.ArchiveSize(3), Duration.ofMillis(300)))
              .isEqualTo(new SettingRequest.Pending());
        });
  }

  @Test
  void delayedRequestDoesNotUndoALaterOneForTheValueInForce() {
    runScript(
        4,
        cluster -> {
          SimulatedMember member = cluster.listActive().getFirst();
          var delayed = new SettingRequest(0, new Setting.ArchiveSize(2), "operator");

          changeSetting(cluster, new Setting.ArchiveSize(3));

          assertThat(SettingScripts.pollRequest(cluster, member, delayed, TIMEOUT))
              .isEqualTo(new SettingRequest.Outdated(1));
          assertThat(listChanges(member)).containsExactly("config set archive-members 3");
        });
  }

  @Test
  void settingTheFoundingValueOverridesJoiners() {
    runScript(
        3,
        cluster -> {
          changeSetting(cluster, new Setting.ArchiveSize(3));

          GroupState state = cluster.listActive().getLast().findDurableState().orElseThrow();
          assertThat(new FoundingSettings(5, List.of()).findConflict(state)).isEmpty();
        });
  }

  private static List<String> listChanges(SimulatedMember member) {
    return member.findDurableState().orElseThrow().settings().changes().stream()
        .map(GroupSettings.Change::command)
        .toList();
  }

  private static Optional<String> requestSetting(Cluster cluster, Setting setting) {
    return SettingScripts.requestSetting(cluster, cluster.listActive().getLast(), setting);
  }

  private static void changeSetting(Cluster cluster, Setting setting) {
    assertThat(requestSetting(cluster, setting)).isEmpty();
    awaitCondition(
        cluster,
        () ->
            cluster.listActive().stream()
                .allMatch(it -> it.findDurableState().filter(setting::isInForce).isPresent()),
        TIMEOUT);
  }

  private static void awaitDrain(Cluster cluster, String host) {
    awaitCondition(cluster, "the drain of " + host, () -> isDrained(cluster, host), TIMEOUT);
  }

  private static boolean isDrained(Cluster cluster, String host) {
    MemberStatus status = getStatus(cluster);
    return status.view().members().stream()
        .filter(member -> member.host().equals(host))
        .allMatch(
            it ->
                status.roles().demoted().contains(it) && !status.archive().members().contains(it));
  }

  private static MemberStatus getStatus(Cluster cluster) {
    return cluster.listActive().getFirst().getStatus();
  }
}
