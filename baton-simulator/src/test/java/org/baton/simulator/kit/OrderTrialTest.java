package org.baton.simulator.kit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the leader judges an order module, so its successor must judge it again. */
final class OrderTrialTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moduleThatOrdersNothingFailsItsTrialAlthoughTheLeaderChanges(boolean crashes) {
    Scripts.assertPasses(
        3,
        cluster -> {
          Artifact jar = cluster.getCatalog().createJar(List.of(FaultyModule.ORDERS_NOTHING));
          ModuleSpec module =
              jar.selectModule(ModuleKind.TOTAL_ORDER, FaultyModule.ORDERS_NOTHING.name());
          SimulatedMember leader = Scripts.getLeader(cluster);
          CompletableFuture<SwapRecord> dryRun =
              cluster
                  .listCoordinators()
                  .getLast()
                  .swap(cluster.createSwap(SwapRequest.Mode.DRY_RUN, List.of(module), jar));
          cluster.runFor(Duration.ofSeconds(1));

          if (crashes) {
            cluster.getFaults().crash(leader, false);
          } else {
            cluster.getFaults().pause(leader, Duration.ofMillis(600));
          }

          assertThat(cluster.await(dryRun).state()).isEqualTo(SwapRecord.State.ABORTED);
          assertThat(dryRun.resultNow().reason()).contains("did not order the offered blocks");
        });
  }
}
