package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.kit.ModuleVerifier;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;
import org.junit.jupiter.api.Test;

/** Runs the samples of docs/simulator.md and docs/writing-a-module.md. */
final class GuideSamplesTest {
  static final class HubMulticast implements ProtocolModule, ReliableMulticast {
    private final Roster roster;
    private final BlockStore store;
    private final Listener<BlockStore.Relay> relay;

    HubMulticast(ModuleContext context, Roster roster) {
      this.roster = roster;
      this.store = context.require(BlockStore.SERVICE);
      this.relay = context.listen(BlockStore.SERVICE, (block, route, source) -> {});
      context.provide(ReliableMulticast.SERVICE, this);
    }

    @Override
    public void multicast(Run run) {
      store.append(run, roster.getLeader());
    }

    @Override
    public void disseminate(BlockId block) {
      List<Peer> others = new ArrayList<>(roster.getMembers());
      others.remove(roster.getSelf());
      store.forward(block, others, 0, relay);
    }
  }

  @Test
  void scriptedCrashBreaksNoInvariant() {
    long seed = 1;
    Outcome outcome =
        new Simulation(seed, ClusterSettings.of(5), null)
            .run(
                cluster -> {
                  cluster.getWorkload().start(Workload.Settings.steady(50));
                  cluster
                      .getFaults()
                      .crash(cluster.listCoordinators().getFirst(), /* silent= */ true);
                  cluster.runFor(Duration.ofSeconds(5));
                });

    assertThat(outcome.violations()).isEmpty();
  }

  @Test
  void hubMulticastPassesVerification() {
    assertPassesVerification(ModuleKind.RELIABLE_MULTICAST, HubMulticast::new);
  }

  private static void assertPassesVerification(
      ModuleKind kind, BiFunction<ModuleContext, Roster, ProtocolModule> constructor) {
    ModuleFactory factory =
        new ModuleFactory() {
          @Override
          public ModuleDescription describe() {
            return new ModuleDescription(kind, "sample", 32);
          }

          @Override
          public ProtocolModule create(
              ModuleContext context, Roster roster, Parameters parameters) {
            return constructor.apply(context, roster);
          }
        };

    assertThat(new ModuleVerifier(factory, Map.of()).verify(4, null).violations()).isEmpty();
  }
}
