package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.function.UnaryOperator;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/** A coordinator may send a slot to every member, so a slot that lists them all is quadratic. */
final class ControlFrameSizeTest {
  private static final int MEMBER_COUNT = 100;

  @Test
  void noFrameOfASwapOrAnEvictionListsEveryMember() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(MEMBER_COUNT).withArchive(new ClusterSettings.Archive(3, 256 << 20)),
        cluster -> {
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          IntSummaryStatistics frameBytes = new IntSummaryStatistics();
          network.setInterceptor(
              frame -> {
                if (frame.priority() == Network.Priority.CONTROL) {
                  frameBytes.accept(frame.header().length + frame.body().length);
                }
                return frame;
              });

          ModuleSpec order = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");
          assertThat(Scripts.swap(cluster, order).state()).isEqualTo(SwapRecord.State.COMPLETED);
          SimulatedMember target = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().crash(target, true);
          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, target), Duration.ofSeconds(5));
          network.setInterceptor(UnaryOperator.identity());

          assertThat(frameBytes.getMax()).isPositive().isLessThan(MEMBER_COUNT * Long.BYTES);
        });
  }
}
