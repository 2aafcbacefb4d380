package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A promotion needs proof that the learner runs. */
final class CrashedLearnerTest {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void learnerThatCrashesDuringAPauseIsNotPromoted(int crashedRank) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3),
        cluster -> {
          List<SimulatedMember> voters = cluster.listCoordinators();
          SimulatedMember learner = cluster.getFaults().join();
          // The coordinators get answers from the learner before it is ready.
          cluster.getFaults().blockConsumer(learner, Duration.ofMillis(400));
          AtomicBoolean isRestored = new AtomicBoolean();
          cluster.addObserver(
              (milestone, _) ->
                  isRestored.compareAndSet(false, milestone == Milestone.SNAPSHOT_RESTORED));
          for (int count = 0; count < 1_000_000 && !isRestored.get(); count++) {
            cluster.runEvents(1, PAUSE);
          }
          voters.forEach(it -> cluster.getFaults().pause(it, PAUSE));
          cluster.runFor(Duration.ofMillis(120));
          assertThat(voters).allMatch(it -> it.getStatus().view().members().size() == 3);
          cluster.getFaults().crash(learner, true);
          SimulatedMember crashed = voters.get(crashedRank);
          cluster.getFaults().crash(crashed, true);

          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, crashed), Duration.ofSeconds(10));
        });
  }

  /** The majority stalls more often than the learner's answers take to arrive. */
  @Test
  void distantLearnerIsPromotedBesideAVoterThatKeepsPausing() {
    Scripts.assertPasses(
        2,
        cluster -> {
          SimulatedMember voter = cluster.listCoordinators().getLast();
          SimulatedMember learner = cluster.getFaults().join();
          cluster.getFaults().delay(learner, Duration.ofMillis(400), Duration.ofMinutes(1));
          for (int count = 0; count < 25 && !learner.isActive(); count++) {
            cluster.getFaults().pause(voter, Duration.ofMillis(500));
            cluster.runFor(Duration.ofMillis(800));
          }

          assertThat(learner.isActive()).isTrue();
        });
  }
}
