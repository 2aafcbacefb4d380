package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.baton.core.memory.InProcessNode;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A paused voter that the group cannot evict, because it completes the majority. */
class PausedVoterTest {
  @ParameterizedTest(name = "member {0} for {1} s, full memory {2}")
  @CsvSource({"0, 7, false", "1, 7, false", "0, 900, true", "1, 900, true"})
  void voterResumesAfterAPause(int pausedIndex, int pauseSeconds, boolean isMemoryFull) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(1),
        cluster -> {
          cluster.forbidEvictions();
          long nodeId = cluster.getMembers().getFirst().getSelf().id();
          InProcessNode memory = cluster.getWorld().findNode(nodeId).orElseThrow();
          SimulatedMember paused = cluster.getMembers().get(pausedIndex);

          if (isMemoryFull) {
            memory.setLogCapacityBytes(640 << 10);
          }
          cluster.getFaults().pause(paused, Duration.ofSeconds(pauseSeconds));
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().crash(cluster.getMembers().getLast(), false);
          cluster.runFor(Duration.ofSeconds(pauseSeconds));

          long expectedSequence = paused.getAcceptedSequence() + 20;
          Scripts.awaitCondition(
              cluster,
              () -> paused.getAcceptedSequence() > expectedSequence,
              Duration.ofSeconds(5));
        });
  }

  /** Replays {@code simulate --members 41..100 --members-per-host 2..10 --seeds 3501}. */
  @Test
  @Tag("search")
  void largeGroupSurvivesLongPausesWithoutAMajority() {
    RunSettings settings = RunSettings.draw(3501, 61).withMembersPerHost(8);

    assertThat(RandomRun.run(3501, settings, null).violations()).isEmpty();
  }
}
