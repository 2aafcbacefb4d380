package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.getPendingRestart;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hung disk may be the only one with the last messages, so its member counts as silent. */
final class HungDiskRestartTest {
  /** Twice the time after which a disk counts as hung. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(60);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartWaitsForAHungDiskBesideAnOldCopyAndALaggingArchive(boolean hangsAfterRead) {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(members.get(1));
          cluster.getFaults().hangDisk(members.get(2), FOREVER);
          cluster.runFor(Duration.ofMillis(400));
          losePower(cluster, members);
          cluster.getFaults().liftAll();
          cluster.getDirectories().restoreDirectory(members.get(1), backup);

          List<SimulatedMember> waiting = restartWithHungDisk(cluster, members, hangsAfterRead);
          cluster.runFor(OBSERVATION_TIME);

          assertThat(cluster.listActive()).isEmpty();
          assertThat(getPendingRestart(waiting.getFirst()).unmetRequirement())
              .contains("no answer from " + members.getFirst().getSelf(), "force the restart");
          cluster.getFaults().liftAll();
          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
          assertThat(waiting.getFirst().getStatus().archive().restart().orElseThrow())
              .matches(
                  it -> it.recoveredIndex() >= members.getFirst().getApplication().getLastIndex());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forceEndsTheWaitForAHungDisk(boolean hangsAfterRead) {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          members.stream().skip(1).forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          cluster.runFor(Duration.ofMillis(400));
          losePower(cluster, members);
          cluster.getFaults().liftAll();
          List<SimulatedMember> waiting = restartWithHungDisk(cluster, members, hangsAfterRead);
          cluster.runFor(OBSERVATION_TIME);

          RestartScripts.forceRestart(cluster, waiting);

          awaitCondition(cluster, () -> cluster.listActive().size() == 2, TIMEOUT);
        });
  }

  /** Hangs the disk of the first of {@code members}, and returns the successors of the others. */
  static List<SimulatedMember> restartWithHungDisk(
      Cluster cluster, List<SimulatedMember> members, boolean hangsAfterRead) {
    SimulatedMember hung = cluster.getFaults().restart(members.getFirst());
    if (hangsAfterRead) {
      cluster.runFor(Duration.ofSeconds(2));
    }
    cluster.getFaults().hangDisk(hung, FOREVER);
    return restart(cluster, members.subList(1, members.size()));
  }
}
