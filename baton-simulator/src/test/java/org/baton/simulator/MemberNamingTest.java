package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.junit.jupiter.api.Test;

/** A node keeps its creator's id after a takeover, but a reason names the current delegate. */
final class MemberNamingTest {
  private static final class ThrowingFactory implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return ModuleCatalog.getBuiltInFactories().stream()
          .map(ModuleFactory::describe)
          .filter(it -> it.name().equals("sequencer"))
          .findAny()
          .orElseThrow();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      throw new IllegalStateException("create failed");
    }
  }

  @Test
  void rollbackInARestartNamesTheSuccessor() {
    RestartScripts.runScript(
        RestartScripts.createSettings(3).withHostCount(1),
        cluster -> {
          Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          Scripts.swap(cluster, selectSequencer(jar), jar);
          cluster.getCatalog().setLoadable(jar, false);

          RestartScripts.restartAll(cluster);

          SwapRecord rollback = Scripts.getLeader(cluster).getStatus().swaps().getLast();
          assertThat(rollback.state()).isEqualTo(SwapRecord.State.ROLLED_BACK);
          assertThat(rollback.reason())
              .contains("on " + cluster.listDelegates().getFirst().getSelf() + ":");
        });
  }

  @Test
  void failedTrialNamesTheSuccessor() {
    runAfterTakeover(
        ClusterSettings.of(3).withHostCount(1),
        (cluster, leader) -> {
          Artifact jar = cluster.getCatalog().createJar(List.of(new ThrowingFactory()));

          SwapRecord swap = Scripts.swap(cluster, selectSequencer(jar), jar);

          assertThat(swap.reason()).contains("on " + leader.getSelf() + ":");
        });
  }

  @Test
  void evictionForSilenceNamesTheSuccessor() {
    runAfterTakeover(
        ClusterSettings.of(6).withHostCount(3),
        (cluster, leader) -> {
          String silentHost = cluster.listCoordinators().getLast().getSelf().host();

          RestartScripts.losePower(
              cluster,
              cluster.listActive().stream()
                  .filter(it -> it.getSelf().host().equals(silentHost))
                  .toList());

          awaitCondition(cluster, () -> leader.getStatus().departures().size() == 3, TIMEOUT);
          assertThat(leader.getStatus().departures().getLast().reason())
              .startsWith("silent to " + leader.getSelf() + " for");
        });
  }

  private static ModuleSpec selectSequencer(Artifact jar) {
    return jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer");
  }

  /** {@code script} gets the leader, which has taken over the node of the first leader. */
  private static void runAfterTakeover(
      ClusterSettings settings, BiConsumer<Cluster, SimulatedMember> script) {
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          SimulatedMember creator = Scripts.getLeader(cluster);
          cluster.getFaults().crash(creator, false);
          awaitCondition(cluster, () -> Scripts.isRemoved(cluster, creator), TIMEOUT);
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember leader = Scripts.getLeader(cluster);
          assertThat(leader.getSelf().host()).isEqualTo(creator.getSelf().host());
          script.accept(cluster, leader);
        });
  }
}
