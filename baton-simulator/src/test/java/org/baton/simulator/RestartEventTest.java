package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.Restart;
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
}
