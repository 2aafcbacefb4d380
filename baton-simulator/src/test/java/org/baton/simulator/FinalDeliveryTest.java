package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.api.Termination;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FinalDeliveryTest {
  /** The backlog then exceeds what the node's cache reads ahead. */
  private static final int LARGE_PAYLOAD_BYTES = 50_000;

  @Test
  void evictedMemberDeliversItsBacklogFromSharedMemory() {
    var outcome =
        new Simulation(1, ClusterSettings.of(6).withHostCount(3), null)
            .run(
                Scripts.addLoad(
                    cluster -> {
                      SimulatedMember member = cluster.getMembers().getLast();
                      cluster.getFaults().blockConsumer(member, Duration.ofSeconds(9));
                      cluster.runFor(Duration.ofSeconds(2));
                      long orderedIndex =
                          cluster.getMembers().getFirst().getApplication().getLastIndex();
                      cluster.runFor(Duration.ofMillis(100));

                      cluster.getFaults().partition(List.of(member), false, Duration.ofSeconds(4));
                      cluster.runFor(Duration.ofSeconds(8));

                      assertThat(member.getApplication().getTermination().cause())
                          .isEqualTo(Termination.Cause.EVICTED);
                      assertThat(member.getApplication().getLastIndex())
                          .isGreaterThanOrEqualTo(orderedIndex);
                    }));
    assertThat(outcome.violations()).isEmpty();
  }

  /** Member 0 is the delegate, and member 2 a follower. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void memberThatIsEvictedForItsBacklogDeliversIt(int memberIndex) {
    assertDeliversBacklog(ClusterSettings.of(3), memberIndex, 32 << 20);
  }

  @Test
  @KnownIssue(
      value = "O22: an evicted member does not fetch the backlog that its node's memory lacks",
      failure = "expected: \\d{4}L but was: \\d{1,4}L")
  void evictedMemberDeliversTheBacklogThatItLeftToTheArchives() {
    assertDeliversBacklog(RestartScripts.createSettings(3), 2, 8 << 20, LARGE_PAYLOAD_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  @KnownIssue(
      value = "O22: an evicted member does not fetch the backlog that its node's memory lacks",
      failure = "expected: \\d{4}L but was: \\d{1,4}L")
  void evictedMemberOfAMemoryOnlyGroupDeliversABacklogThatExceedsTheLog(int memberIndex) {
    assertDeliversBacklog(ClusterSettings.of(3), memberIndex, 8 << 20, LARGE_PAYLOAD_BYTES);
  }

  private static void assertDeliversBacklog(
      ClusterSettings settings, int memberIndex, long logBytes) {
    assertDeliversBacklog(settings, memberIndex, logBytes, 10_000);
  }

  private static void assertDeliversBacklog(
      ClusterSettings settings, int memberIndex, long logBytes, int maxPayloadBytes) {
    Scripts.assertPasses(
        1,
        settings.withHostCount(1),
        cluster -> {
          long nodeId = cluster.getIncarnations().getFirst().getSelf().id();
          cluster.getWorld().findNode(nodeId).orElseThrow().setLogCapacityBytes(logBytes);
          cluster.getWorkload().start(new Workload.Settings(200, 1, 1, maxPayloadBytes, 0, 0));
          SimulatedMember member = cluster.getMembers().get(memberIndex);

          cluster.getFaults().blockConsumer(member, Duration.ofSeconds(12));
          cluster.runFor(Duration.ofSeconds(13));

          assertThat(member.getApplication().getTermination().detail()).contains("it lags by");
          assertThat(member.getApplication().getLastIndex())
              .isEqualTo(member.getStatus().orderedIndex());
        });
  }
}
