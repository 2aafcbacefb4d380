package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.getDisk;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.runScript;

import java.time.Duration;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.baton.core.system.ChannelIds;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The routes on which nodes learn that a slot is durable. */
final class DurablePointTest {
  private static final Duration STEP = Duration.ofMillis(200);

  /** The sizes cover reports to all nodes, the leader's announcements, and relays. */
  @ParameterizedTest
  @ValueSource(ints = {4, 8, 44})
  void syncedMessageIsDeliveredWithoutAFurtherSlot(int memberCount) {
    runScript(
        memberCount,
        cluster -> {
          long index = stopWorkload(cluster);
          listArchiving(cluster).forEach(it -> getDisk(cluster, it).setHung(true));
          cluster.listActive().getLast().send(new byte[16]);
          cluster.runFor(STEP);
          assertAllDeliveredUpTo(cluster, index);

          dropFrames(cluster, Set.of(ChannelIds.LOG, ChannelIds.LOG_REPAIR, ChannelIds.ELECTION));
          listArchiving(cluster).forEach(it -> getDisk(cluster, it).setHung(false));
          cluster.runFor(STEP);

          assertAllDeliveredUpTo(cluster, index + 1);
          cluster.getWorld().getNetwork().setInterceptor(UnaryOperator.identity());
        });
  }

  @Test
  void checkpointsReplaceLostAnnouncements() {
    runScript(
        8,
        cluster -> {
          long index = stopWorkload(cluster);
          dropFrames(cluster, Set.of(ChannelIds.DURABLE_POINTS));

          cluster.listActive().getLast().send(new byte[16]);
          cluster.runFor(STEP.multipliedBy(2));

          assertAllDeliveredUpTo(cluster, index + 1);
        });
  }

  @Test
  void archiveMembersOfSharedHostsAreDelegates() {
    runScript(
        ClusterSettings.of(6).withHostCount(3).withArchive(new ClusterSettings.Archive(3, 1 << 20)),
        cluster ->
            assertThat(listArchiving(cluster))
                .containsExactlyInAnyOrderElementsOf(cluster.listDelegates()));
  }

  /** Returns the index of the last message. */
  private static long stopWorkload(Cluster cluster) {
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofSeconds(1));
    return cluster.listActive().getFirst().getApplication().getLastIndex();
  }

  private static void dropFrames(Cluster cluster, Set<Integer> channelIds) {
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(
            frame ->
                channelIds.contains(Scripts.getChannelId(frame))
                    ? Scripts.dropFrame(frame)
                    : frame);
  }

  private static void assertAllDeliveredUpTo(Cluster cluster, long index) {
    assertThat(cluster.listActive())
        .map(SimulatedMember::getApplication)
        .allMatch(application -> application.getLastIndex() == index);
  }
}
