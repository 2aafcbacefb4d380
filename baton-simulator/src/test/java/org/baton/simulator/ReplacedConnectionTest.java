package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacedConnectionTest {
  /** The whole script takes less virtual time than the outbox's shortest timeout. */
  @Test
  void runsThatWereLostWithAConnectionAreRepeatedAtOnce() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(24)
            .withModules(List.of(ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "striped-tree"))),
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          Set<Frame> lostFrames = new LinkedHashSet<>();
          network.setInterceptor(
              frame ->
                  frame.priority() == Network.Priority.BULK && lostFrames.add(frame)
                      ? Scripts.dropFrame(frame)
                      : frame);
          cluster.listActive().forEach(it -> it.send(new byte[100]));
          cluster.runFor(Duration.ofMillis(5));
          List<Frame> repeatedFrames = new ArrayList<>();
          network.setInterceptor(
              frame -> {
                repeatedFrames.add(frame);
                return frame;
              });

          lostFrames.forEach(it -> it.source().reportBulkFramesLost(it.destination()));
          cluster.runFor(Duration.ofMillis(5));

          assertThat(lostFrames)
              .anyMatch(
                  lost ->
                      repeatedFrames.stream()
                          .anyMatch(
                              it ->
                                  Arrays.equals(it.header(), lost.header())
                                      && Arrays.equals(it.body(), lost.body())));
        });
  }

  /** A reset loses the frames in the socket, and the queue before it continues. */
  @ParameterizedTest(name = "{0} bytes")
  @ValueSource(ints = {20_000, 1_000_000})
  void queuedRunsAreNotRepeatedAfterResets(int payloadBytes) {
    Scripts.assertPasses(
        4,
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(new NetworkConditions(1_000_000, 0, 2_000_000, 0, 0, 0, false));
          SimulatedMember sender = cluster.getMembers().getLast();
          var random = cluster.getWorld().splitRandom();
          int messageCount = 4_000_000 / payloadBytes;
          long sequence = sender.getAcceptedSequence() + messageCount;
          for (int index = 0; index < messageCount; index++) {
            sender.send(random.nextBytes(payloadBytes));
          }

          for (int reset = 0; reset < 20; reset++) {
            cluster.runFor(Duration.ofMillis(100));
            cluster.getMembers().stream()
                .filter(it -> !it.equals(sender))
                .forEach(it -> sender.getProcess().reportBulkFramesLost(it.getSelf()));
          }
          Scripts.awaitCondition(
              cluster, () -> sender.getAcceptedSequence() == sequence, Duration.ofSeconds(30));

          // The few runs for a writer that becomes a leaf go to another one.
          assertThat(cluster.sumCounter("runs_resent")).isLessThanOrEqualTo(messageCount / 20);
        });
  }
}
