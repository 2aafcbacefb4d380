package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Restart;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.storage.record.MemberRecord;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

/** {@code onRestart} is an event at one index of the sequence. */
final class RestartEventTest {
  @Test
  void laterJoinerIsNotToldOfTheRestart() {
    runScript(
        3,
        cluster -> {
          restartAll(cluster);
          SimulatedMember joiner = cluster.getFaults().join();
          awaitCondition(cluster, joiner::isActive, TIMEOUT);

          assertThat(joiner.getApplication().getRestarts()).isEmpty();
          assertThat(joiner.getStatus().archive().restart()).isPresent();
        });
  }

  @Test
  void replayRepeatsTheEarlierRestart() {
    runScript(
        3,
        cluster -> {
          List<Restart> expected = new ArrayList<>();
          for (int count = 0; count < 2; count++) {
            restartAll(cluster);
            expected.add(
                cluster.listActive().getFirst().getStatus().archive().restart().orElseThrow());
          }

          assertThat(cluster.listActive())
              .extracting(it -> it.getApplication().getRestarts())
              .contains(expected);
        });
  }

  @Test
  void interruptedRestartStillReportsTheAbortedSwap() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember requester = members.getFirst();
          cluster.getFaults().pause(members.getLast(), Duration.ofMillis(500));
          ModuleSpec module = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");
          var _ = requester.swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module)));
          awaitCondition(cluster, () -> !requester.getApplication().getSwaps().isEmpty(), TIMEOUT);
          RestartScripts.losePower(cluster, members);
          SimulatedMember observed = RestartScripts.restart(cluster, members).getFirst();
          while (!hasRecordedFirstView(cluster, observed)) {
            cluster.runEvents(1, TIMEOUT);
          }

          restartAll(cluster);

          assertThat(cluster.listActive())
              .filteredOn(it -> !it.getApplication().getRestarts().isEmpty())
              .isNotEmpty()
              .allSatisfy(
                  it ->
                      assertThat(it.getApplication().getSwaps())
                          .extracting(SwapRecord::state)
                          .containsOnlyOnce(SwapRecord.State.ABORTED));
        });
  }

  private static boolean hasRecordedFirstView(Cluster cluster, SimulatedMember member) {
    return assertDoesNotThrow(() -> MemberRecord.read(cluster.getDirectories().getFiles(member)))
            .orElseThrow()
            .view()
            .views()
            .getLast()
            .generation()
        > 1;
  }
}
