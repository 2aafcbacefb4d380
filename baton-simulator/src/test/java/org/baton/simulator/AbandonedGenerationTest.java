package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FIVE_ARCHIVES;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.awaitFullArchive;
import static org.baton.simulator.RestartScripts.forceRestart;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;
import static org.baton.simulator.SubscriberStartTest.awaitFailure;
import static org.baton.simulator.SubscriberStartTest.awaitNextPosition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.MessagePosition;
import org.baton.api.Restart;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionException.Reason;
import org.baton.api.SubscriptionStart;
import org.baton.core.platform.Release;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced restart or a return to a backup abandons the whole second generation. */
final class AbandonedGenerationTest {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** The last index of the first generation, and a position in the second. */
  private record SecondGeneration(long recoveredIndex, MessagePosition position) {}

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void forceThatFallsBackRestoresNothingBeyondTheEndOfThatGeneration(int level) {
    runScript(
        FIVE_ARCHIVES.withRelease(new Release("test", 1, level)),
        cluster -> {
          SecondGeneration second = loseSecondGeneration(cluster);

          Restart forced = forceAndRestartAll(cluster, cluster.getMembers().subList(3, 5));

          assertThat(forced.recoveredIndex()).isEqualTo(second.recoveredIndex());
        });
  }

  @Test
  void subscriberOfAnAbandonedGenerationGetsTheSharedIndex() {
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          SecondGeneration second = loseSecondGeneration(cluster);
          forceAndRestartAll(cluster, cluster.getMembers().subList(3, 5));
          restartAll(cluster);

          assertThat(awaitFailure(cluster, SubscriptionStart.after(second.position())))
              .returns(Reason.HISTORY_ABANDONED, SubscriptionException::getReason)
              .returns(second.recoveredIndex(), SubscriptionException::getIndex);
        });
  }

  @KnownIssue(
      value = "H105: no directory shows where the abandoned generation began",
      failure = ".*index of HISTORY_ABANDONED.* but was: 0L")
  @Test
  void subscriberOfAGenerationThatNoDirectoryKnowsGetsTheSharedIndex() {
    List<Long> indexes = new ArrayList<>();
    // This force restores messages that the second generation has resolved as never delivered.
    new Simulation(1, FIVE_ARCHIVES, null)
        .run(
            Scripts.addLoad(
                cluster -> {
                  awaitFullArchive(cluster);
                  SecondGeneration second = loseSecondGeneration(cluster);
                  cluster.getDirectories().emptyDirectory(cluster.getMembers().get(3));
                  forceAndRestartAll(cluster, cluster.getMembers().subList(4, 5));

                  SubscriptionException failure =
                      awaitFailure(cluster, SubscriptionStart.after(second.position()));

                  assertThat(failure.getReason()).isEqualTo(Reason.HISTORY_ABANDONED);
                  indexes.addAll(List.of(failure.getIndex(), second.recoveredIndex()));
                }));

    assertThat(indexes.getFirst()).as("index of HISTORY_ABANDONED").isEqualTo(indexes.getLast());
  }

  @Test
  void leftoverMemberTakesNoRemovalNoticeFromAGenerationWithTheSameNumber() {
    List<Long> lastIndexes = new ArrayList<>();
    // The return to the backup loses accepted messages, so the checks of the history do not apply.
    new Simulation(1, FIVE_ARCHIVES, null)
        .run(
            Scripts.addLoad(
                cluster -> {
                  awaitFullArchive(cluster);
                  List<SimulatedDisk> backups =
                      cluster.getMembers().stream()
                          .map(cluster.getDirectories()::copyDirectory)
                          .toList();
                  restartAll(cluster);
                  List<SimulatedMember> others = List.copyOf(cluster.getMembers().subList(0, 4));
                  SimulatedMember leftover = cluster.getMembers().getLast();
                  // The leftover member executes slots that never become durable.
                  others.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofSeconds(1)));
                  cluster.runFor(Duration.ofMillis(500));
                  cluster.getFaults().partition(List.of(leftover), false, FOREVER);
                  losePower(cluster, others);
                  cluster.runFor(PERIOD);
                  others.forEach(
                      it ->
                          cluster
                              .getDirectories()
                              .restoreDirectory(it, backups.get(it.getIndex())));
                  awaitCondition(cluster, restart(cluster, others).getFirst()::isActive, TIMEOUT);
                  // Each join raises the epoch, beyond that of the leftover member.
                  for (int count = 0; count < 5; count++) {
                    SimulatedMember joiner = cluster.getFaults().joinThrough(others);
                    awaitCondition(cluster, joiner::isActive, TIMEOUT);
                  }
                  lastIndexes.add(leftover.getApplication().getLastIndex());

                  cluster.getFaults().liftAll();
                  cluster.runFor(Duration.ofSeconds(10));

                  lastIndexes.add(leftover.getApplication().getLastIndex());
                }));

    assertThat(lastIndexes).hasSize(2).containsOnly(lastIndexes.getFirst());
  }

  /**
   * Leaves two directories. The last has the first generation, with messages that never became
   * durable. The fourth has only the view record of the second generation.
   */
  private static SecondGeneration loseSecondGeneration(Cluster cluster) {
    cluster.runFor(PERIOD);
    List<SimulatedMember> others = List.copyOf(cluster.getMembers().subList(0, 4));
    others.forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
    cluster.runFor(Duration.ofMillis(500));
    losePower(cluster, cluster.listRunning());
    cluster.getFaults().liftAll();
    List<SimulatedMember> members = restart(cluster, others);
    awaitCondition(cluster, () -> cluster.listActive().equals(members), TIMEOUT);
    cluster.runFor(PERIOD);
    var second =
        new SecondGeneration(
            members.getFirst().getStatus().archive().restart().orElseThrow().recoveredIndex(),
            awaitNextPosition(cluster));
    losePower(cluster, members);
    members.subList(0, 3).forEach(cluster.getDirectories()::emptyDirectory);
    RestartScripts.deleteSnapshots(cluster, members.getLast());
    return second;
  }

  private static Restart forceAndRestartAll(Cluster cluster, List<SimulatedMember> remaining) {
    List<SimulatedMember> others =
        cluster.getMembers().stream().filter(it -> !remaining.contains(it)).toList();
    SimulatedMember founder = forceRestart(cluster, restart(cluster, List.copyOf(remaining)));
    awaitCondition(cluster, founder::isActive, TIMEOUT);
    restart(cluster, others);
    awaitFullArchive(cluster);
    return founder.getStatus().archive().restart().orElseThrow();
  }
}
