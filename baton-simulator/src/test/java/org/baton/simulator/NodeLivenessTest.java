package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.View;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedApplication;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Evictions among 12 members, most of which share a node with others. */
final class NodeLivenessTest {
  private static final ClusterSettings SETTINGS = ClusterSettings.of(12).withHostCount(3);
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(5);

  @ParameterizedTest
  @CsvSource({"1000, false", "6000, true"})
  void followerIsEvictedOnlyAfterALongPause(int pauseMillis, boolean expectedRemoval) {
    runScript(
        (cluster, node) -> {
          SimulatedMember follower = node.getLast();
          cluster.getFaults().pause(follower, Duration.ofMillis(pauseMillis));
          cluster.runFor(REMOVAL_TIMEOUT);

          assertThat(Scripts.isRemoved(cluster, follower)).isEqualTo(expectedRemoval);
          assertThat(node.subList(0, node.size() - 1)).allMatch(SimulatedMember::isActive);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 3200, 3900})
  void stoppedFollowerIsRemovedWithin5SecondsAlthoughItsHostFails(int failureMillis) {
    runScript(
        (cluster, node) -> {
          Scripts.swap(
              cluster,
              ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "heartbeat")
                  .withParameters(Map.of("eviction_ms", "4000")));
          SimulatedMember follower = node.getLast();
          cluster.getFaults().pause(follower, Duration.ofSeconds(10));
          cluster.runFor(Duration.ofMillis(failureMillis));

          node.forEach(member -> cluster.getFaults().crash(member, true));
          cluster.runFor(REMOVAL_TIMEOUT.minusMillis(failureMillis));

          assertThat(Scripts.isRemoved(cluster, follower)).isTrue();
        });
  }

  /** The leader's last status of that node omits the follower, but other nodes reach it. */
  @Test
  void pausedFollowerStaysIfOnlyTheLeaderLosesItsNode() {
    runScript(
        ClusterSettings.of(20).withHostCount(5),
        (cluster, node) -> {
          cluster.forbidEvictions();
          Scripts.setRoundTrip(cluster, Duration.ofMillis(200));
          cluster.runFor(REMOVAL_TIMEOUT);
          cluster.getFaults().pause(node.getLast(), Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(950));

          cluster
              .getFaults()
              .breakLink(Scripts.getLeader(cluster), node.getFirst(), false, REMOVAL_TIMEOUT);
          cluster.runFor(REMOVAL_TIMEOUT.multipliedBy(2));

          assertThat(cluster.getIncarnations()).hasSize(20).allMatch(SimulatedMember::isActive);
        });
  }

  @Test
  void silentNodeLosesAllItsMembersInOneView() {
    runScript(
        (cluster, node) -> {
          cluster.forbidEvictions();
          SimulatedApplication observer = Scripts.getLeader(cluster).getApplication();
          View view = observer.getView();
          node.forEach(member -> cluster.getFaults().crash(member, true));
          cluster.runFor(REMOVAL_TIMEOUT);

          assertThat(observer.getView().id()).isEqualTo(view.id() + 1);
          assertThat(observer.getView().members()).hasSize(view.members().size() - node.size());
        });
  }

  @Test
  void followerThatResumesLastAfterAPauseOfAllMembersStays() {
    runScript(
        (cluster, node) -> {
          cluster.forbidEvictions();
          for (SimulatedMember member : cluster.listActive()) {
            int pauseMillis = member.equals(node.getLast()) ? 8300 : 8000;
            cluster.getFaults().pause(member, Duration.ofMillis(pauseMillis));
          }
          cluster.runFor(Duration.ofSeconds(11));

          assertThat(cluster.getIncarnations()).hasSize(12).allMatch(SimulatedMember::isActive);
        });
  }

  /** Each new delegate starts with an empty table. */
  @Test
  void takeoversOfAllOtherNodesDoNotPostponeARemovalBeyond5Seconds() {
    runScript(
        (cluster, node) -> {
          cluster.forbidEvictions();
          node.forEach(member -> cluster.getFaults().crash(member, true));
          for (int takeoverIndex = 0; takeoverIndex < 5; takeoverIndex++) {
            cluster.runFor(Duration.ofSeconds(1));
            cluster
                .listDelegates()
                .forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(200)));
          }

          assertThat(node).allMatch(member -> Scripts.isRemoved(cluster, member));
        });
  }

  private static void runScript(BiConsumer<Cluster, List<SimulatedMember>> script) {
    runScript(SETTINGS, script);
  }

  /** {@code script} gets the members of a standby's node, with its delegate first. */
  private static void runScript(
      ClusterSettings settings, BiConsumer<Cluster, List<SimulatedMember>> script) {
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          SimulatedMember delegate = cluster.listCoordinators().get(1);
          List<SimulatedMember> node = new ArrayList<>(List.of(delegate));
          node.addAll(TakeoverSituation.listFollowers(cluster, delegate));
          assertThat(node).hasSizeGreaterThan(2);
          script.accept(cluster, node);
        });
  }
}
