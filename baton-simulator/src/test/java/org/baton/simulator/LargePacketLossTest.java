package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One host's large frames are lost, as with a wrong MTU, while its heartbeats pass. */
final class LargePacketLossTest {
  private static final int MAX_FRAME_BYTES = 1400;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictsOnlyTheSenderWhoseMessagesNeverArrive(boolean isLeader) {
    Scripts.assertPasses(
        4,
        cluster -> {
          SimulatedMember sender =
              isLeader ? Scripts.getLeader(cluster) : Scripts.listOrdinary(cluster).getFirst();

          sendDuringLoss(cluster, sender, Duration.ofSeconds(40));

          assertThat(cluster.getIncarnations())
              .filteredOn(it -> !it.isRunning())
              .containsExactly(sender);
          assertThat(sender.getApplication().getTermination())
              .asString()
              .contains("EVICTED", "MTU");
        });
  }

  @Test
  void leaderWhoseBlocksAreLostIsReplaced() {
    Scripts.assertPasses(
        4,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          long startIndex = leader.getApplication().getLastIndex();

          sendDuringLoss(cluster, leader, Duration.ofSeconds(5));

          assertThat(Scripts.getLeader(cluster)).isNotEqualTo(leader);
          assertThat(leader.getApplication().getLastIndex()).isGreaterThan(startIndex + 100);
        });
  }

  @Test
  void onlySenderOfAnIdleGroupGetsAResult() {
    Scripts.assertPasses(
        4,
        cluster -> {
          cluster.getWorkload().stop();
          SimulatedMember sender = Scripts.listOrdinary(cluster).getFirst();

          sendDuringLoss(cluster, sender, Duration.ofSeconds(40));

          assertThat(sender.isRunning()).isFalse();
        });
  }

  @Test
  void leaderThatReceivesNoLargeFramesCostsNoSenderItsMembership() {
    Scripts.assertPasses(
        4,
        cluster -> {
          cluster.getWorkload().stop();
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember sender = Scripts.listOrdinary(cluster).getFirst();

          long sequence =
              sendDuringLoss(
                  cluster,
                  sender,
                  Duration.ofSeconds(40),
                  frame -> frame.destination().equals(leader.getSelf()));

          assertThat(sender.isActive()).isTrue();
          assertThat(sender.getAcceptedSequence()).isEqualTo(sequence);
        });
  }

  @Test
  void acceptsTheMessageIfTheLossEnds() {
    Scripts.assertPasses(
        4,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember sender = Scripts.listOrdinary(cluster).getFirst();

          sendDuringLoss(cluster, sender, Duration.ofSeconds(20));
          cluster.runFor(Duration.ofSeconds(3));
          long sequence = sendDuringLoss(cluster, sender, Duration.ofSeconds(20));
          cluster.runFor(Duration.ofSeconds(3));

          assertThat(sender.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
        });
  }

  private static long sendDuringLoss(Cluster cluster, SimulatedMember sender, Duration duration) {
    return sendDuringLoss(
        cluster, sender, duration, frame -> frame.source().equals(sender.getProcess()));
  }

  private static long sendDuringLoss(
      Cluster cluster, SimulatedMember sender, Duration duration, Predicate<Frame> isAffected) {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    network.setInterceptor(
        frame ->
            isAffected.test(frame) && frame.getByteCount() > MAX_FRAME_BYTES
                ? Scripts.dropFrame(frame)
                : frame);
    long sequence = sender.send(cluster.getWorld().splitRandom().nextBytes(2 * MAX_FRAME_BYTES));
    cluster.runFor(duration);
    network.setInterceptor(UnaryOperator.identity());
    return sequence;
  }
}
