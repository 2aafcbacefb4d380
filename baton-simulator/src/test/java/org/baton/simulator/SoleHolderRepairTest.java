package org.baton.simulator;

import java.time.Duration;
import java.util.List;
import org.baton.api.Member;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.NetworkConditions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node alone holds the blocks that the rest of the majority lacks. */
class SoleHolderRepairTest {
  private static final int HOST_COUNT = 3;
  private static final NetworkConditions FAST_NETWORK =
      new NetworkConditions(50_000, 0, 2_000_000_000, 0, 0, 0, false);

  /** In some seeds, the holder is no neighbor of the lagging nodes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void laggingNodesCompleteTheMajorityAtTheRateOfTheirLink(int seed) {
    SharedMemoryScripts.assertPasses(
        seed,
        ClusterSettings.of(42).withHostCount(HOST_COUNT),
        cluster -> {
          cluster.runFor(Duration.ofMillis(1060));
          cluster.getWorld().getNetwork().setConditions(FAST_NETWORK);
          List<SimulatedMember> laggards =
              cluster.getMembers().stream().filter(it -> it.getIndex() % HOST_COUNT == 1).toList();
          // Every seventh member is a node by itself. Of the holders, the third host's node
          // remains.
          List<SimulatedMember> victims =
              cluster.getMembers().stream()
                  .filter(it -> !laggards.contains(it))
                  .filter(it -> it.getIndex() % HOST_COUNT == 0 || it.getIndex() % 7 == 6)
                  .toList();

          cluster.getFaults().partition(laggards, false, Duration.ofMillis(1800));
          for (int index = 0; index < 40; index++) {
            victims.get(index % victims.size()).send(new byte[Member.MAX_MESSAGE_BYTES]);
          }
          cluster.runFor(Duration.ofMillis(400));
          victims.forEach(it -> cluster.getFaults().crash(it, true));

          SimulatedMember sender = laggards.getFirst();
          long sequence = sender.send(new byte[8]);
          Scripts.awaitCondition(
              cluster, () -> sender.getAcceptedSequence() >= sequence, Duration.ofSeconds(5));
        });
  }
}
