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
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;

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
}
