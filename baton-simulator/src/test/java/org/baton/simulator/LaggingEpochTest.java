package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.core.system.ChannelIds;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter has missed the end of an epoch, and the next epoch's election needs its promise. */
final class LaggingEpochTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void voterCatchesUpFromACandidateOfALaterEpoch(long seed) {
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(4),
        cluster -> {
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          SimulatedMember candidate = coordinators.get(1);
          SimulatedMember voter = coordinators.get(2);
          SimulatedMember leaver = Scripts.listOrdinary(cluster).getFirst();
          AtomicBoolean hasElectionStarted = new AtomicBoolean();
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame -> {
                    if (!frame.destination().address().equals(voter.getSelf().address())) {
                      return frame;
                    }
                    int channelId = Scripts.getChannelId(frame);
                    if (channelId == ChannelIds.ELECTION) {
                      hasElectionStarted.set(true);
                    }
                    return !hasElectionStarted.get()
                            && (channelId == ChannelIds.LOG || channelId == ChannelIds.RELAYED_LOG)
                        ? Scripts.dropFrame(frame)
                        : frame;
                  });
          cluster.getFaults().leave(leaver);
          awaitCondition(cluster, () -> countMembers(candidate) == 3, Duration.ofSeconds(1));
          cluster.getFaults().crash(coordinators.getFirst(), true);
          for (int count = 0; count < 1_000_000 && !hasElectionStarted.get(); count++) {
            cluster.runEvents(1, Duration.ofSeconds(1));
          }
          assertThat(countMembers(voter)).isEqualTo(4);

          cluster.runFor(Duration.ofMillis(5));

          assertThat(countMembers(voter)).isEqualTo(3);
        });
  }

  private static int countMembers(SimulatedMember member) {
    return member.getStatus().view().members().size();
  }
}
