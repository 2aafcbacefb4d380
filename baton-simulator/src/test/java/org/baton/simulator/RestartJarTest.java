package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.ModuleCatalog;
import org.junit.jupiter.api.Test;

/** A restart keeps the jars that the group retains, and needs no others. */
final class RestartJarTest {
  private static final int JAR_BYTES = 8 << 20;

  @Test
  void candidateThatCannotSpoolAJarYieldsToAnotherMember() {
    runScript(
        3,
        cluster -> {
          ModuleSpec module = installJar(cluster);
          List<SimulatedMember> members = losePowerWithLongestArchiveFirst(cluster);

          List<SimulatedMember> restarted = restart(cluster, members);
          restarted.getFirst().getProcess().setTemporaryDirectoryFull(true);

          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
          assertThat(restarted.getFirst().isRunning()).isFalse();
        });
  }

  @Test
  void forcedRestartKeepsADownloadedJar() {
    runScript(
        3,
        cluster -> {
          ModuleSpec previous = installJar(cluster);
          installJar(cluster);
          List<SimulatedMember> members = losePowerWithLongestArchiveFirst(cluster);
          cluster.getDirectories().flipBit(members.getFirst(), getFileName(previous), 500);

          RestartScripts.forceRestart(cluster, restart(cluster, members.subList(0, 2)));
          awaitCondition(cluster, () -> cluster.listActive().size() == 2, TIMEOUT);
          rollBack(cluster);

          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(previous);
        });
  }

  // H44
  private static List<SimulatedMember> losePowerWithLongestArchiveFirst(Cluster cluster) {
    List<SimulatedMember> members = cluster.listActive();
    cluster.runFor(Duration.ofSeconds(1));
    members.stream().skip(1).forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
    cluster.runFor(Duration.ofMillis(300));
    losePower(cluster, members);
    cluster.getFaults().liftAll();
    return members;
  }

  private static ModuleSpec installJar(Cluster cluster) {
    Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories(), JAR_BYTES);
    ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer");
    assertCompleted(Scripts.swap(cluster, module, jar));
    return module;
  }

  private static void rollBack(Cluster cluster) {
    SwapRequest request = cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of());
    assertCompleted(cluster.await(Scripts.getLeader(cluster).swap(request)));
  }

  private static void assertCompleted(SwapRecord swap) {
    assertThat(swap.state()).as(swap.reason()).isEqualTo(SwapRecord.State.COMPLETED);
  }

  private static String getFileName(ModuleSpec module) {
    return "jar_" + module.artifactHash();
  }
}
