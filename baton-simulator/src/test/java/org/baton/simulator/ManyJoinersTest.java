package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.Scripts.awaitCondition;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.checker.history.HistoryEvent;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.FixedModule;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.baton.simulator.platform.Frame;
import org.junit.jupiter.api.Test;

/** Many joiners on limited links: donors multiply, and a snapshot enters each host once. */
final class ManyJoinersTest {
  private static final int HOST_COUNT = 12;
  private static final int MEMBER_COUNT = 36;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int STATE_BYTES = 3 << 20;
  private static final double LINK_BYTES_PER_SECOND = 4_000_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  // The chunks that have crossed a link, by host.
  private final Map<String, Long> sentBytes = new HashMap<>();
  private final Map<String, Long> receivedBytes = new HashMap<>();

  @Test
  void restartSpreadsTheUploads() {
    runScript(
        cluster -> {
          rejoinMembers(cluster, cluster.listRunning());

          assertThat(receivedBytes).hasSizeGreaterThanOrEqualTo(HOST_COUNT - 1);
          assertThat(Collections.max(sentBytes.values()))
              .isLessThan((HOST_COUNT - 1L) * STATE_BYTES * 2 / 3);
        });
  }

  @Test
  void returningHostsDownloadOnce() {
    runScript(
        cluster -> {
          List<String> hosts =
              RestartScripts.listOthers(cluster, RestartScripts.listOnArchiveHosts(cluster))
                  .stream()
                  .map(it -> it.getSelf().host())
                  .distinct()
                  .limit(5)
                  .toList();

          rejoinMembers(
              cluster,
              cluster.listRunning().stream()
                  .filter(it -> hosts.contains(it.getSelf().host()))
                  .toList());

          assertThat(receivedBytes).containsOnlyKeys(hosts);
        });
  }

  /** A snapshot from before that backlog would double the history that they need. */
  @Test
  void firstJoinerOfAHostConsumesItsBacklogBeforeItServesTheOthers() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(3),
        cluster -> {
          List<SimulatedMember> host =
              List.of(cluster.getMembers().get(2), cluster.getMembers().get(5));
          host.forEach(it -> cluster.getFaults().crash(it, false));
          cluster.runFor(Duration.ofSeconds(5));
          List<SimulatedMember> joiners = new ArrayList<>();
          for (SimulatedMember crashed : host) {
            joiners.add(cluster.getFaults().restart(crashed));
            cluster.getFaults().blockConsumer(joiners.getLast(), Duration.ofSeconds(4));
            cluster.runFor(Duration.ofMillis(300));
          }
          cluster.runFor(Duration.ofSeconds(3));
          long lastIndex = Scripts.getLeader(cluster).getApplication().getLastIndex();

          awaitCondition(cluster, joiners.getLast()::isActive, TIMEOUT);

          assertThat(joiners.getLast().readHistory().getEvents(HistoryEvent.Restored.class))
              .singleElement()
              .satisfies(it -> assertThat(it.index()).isGreaterThanOrEqualTo(lastIndex));
        });
  }

  private static void runScript(Consumer<Cluster> script) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(MEMBER_COUNT)
            .withHostCount(HOST_COUNT)
            .withSnapshotBytes(STATE_BYTES)
            .withArchive(new ClusterSettings.Archive(3, 1 << 30)),
        cluster -> {
          RestartScripts.awaitFullArchive(cluster);
          script.accept(cluster);
        });
  }

  private void rejoinMembers(Cluster cluster, List<SimulatedMember> crashed) {
    losePower(cluster, crashed);
    cluster.runFor(Duration.ofSeconds(5));
    var _ =
        new Hardware(
            cluster.getWorld(),
            new CostModel(20_000, 15_000, 1, 1_000_000, 200),
            Collections.nCopies(HOST_COUNT, new Host.Capacity(8, 1, LINK_BYTES_PER_SECOND, 300e6)));
    cluster.getWorld().getNetwork().setInterceptor(this::countChunk);
    long errorCount = cluster.sumCounter("snapshot_donors_replaced");

    List<SimulatedMember> members = restart(cluster, crashed);
    awaitCondition(cluster, () -> cluster.listActive().size() == MEMBER_COUNT, TIMEOUT);

    assertThat(members).allMatch(SimulatedMember::isActive);
    assertThat(cluster.sumCounter("snapshot_donors_replaced")).isEqualTo(errorCount);
    assertThat(receivedBytes.values())
        .allSatisfy(it -> assertThat(it).isLessThan(STATE_BYTES * 3L / 2));
  }

  private Frame countChunk(Frame frame) {
    Peer source = frame.source().getSelf();
    if (Scripts.getChannelId(frame) == ChannelIds.TRANSFER_CHUNKS
        && ByteBuffer.wrap(frame.header()).getLong()
            == FixedModule.STATE_TRANSFER.getIdentity().id()
        && frame.body().length == CHUNK_BYTES
        && !source.host().equals(frame.destination().host())) {
      sentBytes.merge(source.host(), (long) CHUNK_BYTES, Long::sum);
      receivedBytes.merge(frame.destination().host(), (long) CHUNK_BYTES, Long::sum);
    }
    return frame;
  }
}
