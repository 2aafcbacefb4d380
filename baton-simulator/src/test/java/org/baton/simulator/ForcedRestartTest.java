package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FIVE_ARCHIVES;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.getPendingRestart;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced restarts that complete, and that a crash interrupts. */
final class ForcedRestartTest {
  @Test
  void interruptedForcedRestartNeverOutranksAnOrdinaryOne() {
    interruptAtEachDiskOperation(
        (cluster, others) -> {
          restart(cluster, others);
          awaitCondition(cluster, () -> cluster.listActive().size() == others.size(), TIMEOUT);
        });
  }

  /** Both attempts choose the same generation number. */
  @Test
  void interruptedForcedRestartLeavesNothingInTheNextForcedOne() {
    interruptAtEachDiskOperation(
        (cluster, others) -> {
          cluster.await(startAlone(cluster, others.getFirst()).forceRestart());
          restart(cluster, others.subList(1, others.size()));
          awaitCondition(cluster, () -> cluster.listActive().size() == others.size(), TIMEOUT);
        });
  }

  @Test
  void forcedGenerationWithAMessageOutranksTheMissingDirectories() {
    runScript(
        3,
        cluster -> {
          losePower(cluster, cluster.listRunning());
          SimulatedMember founder = startAlone(cluster, cluster.getMembers().getLast());
          Restart forced = cluster.await(founder.forceRestart());
          cluster.getFaults().restart(cluster.getMembers().getFirst());
          awaitCondition(cluster, () -> founder.getAcceptedSequence() > 0, TIMEOUT);

          restartAll(cluster);
          Restart next =
              cluster.listActive().getFirst().getStatus().archive().restart().orElseThrow();
          assertThat(next.forced()).isFalse();
          assertThat(next.recoveredIndex()).isGreaterThan(forced.recoveredIndex());
        });
  }

  @Test
  void forcedGenerationWithoutASecondMemberNeedsASecondForce() {
    runScript(
        3,
        cluster -> {
          cluster.getWorkload().stop();
          losePower(cluster, cluster.listRunning());
          Restart forced =
              cluster.await(startAlone(cluster, cluster.getMembers().getLast()).forceRestart());

          losePower(cluster, cluster.listRunning());
          RestartScripts.assertNoGroupForms(
              cluster, restart(cluster, List.copyOf(cluster.getMembers())));
          RestartScripts.restartAllByForce(cluster);
          assertThat(cluster.listActive())
              .anyMatch(it -> it.getApplication().getRestarts().contains(forced));
        });
  }

  @Test
  void directoryWithoutARecordNamesTheMissingArchives() {
    runScript(
        3,
        cluster -> {
          SimulatedMember first = cluster.getMembers().getFirst();
          List<Peer> others =
              cluster.getMembers().stream().skip(1).map(SimulatedMember::getSelf).toList();
          losePower(cluster, cluster.listRunning());
          cluster.getDirectories().deleteFile(first, "view");

          assertThat(cluster.await(startAlone(cluster, first).forceRestart()).missingArchives())
              .containsAll(others);
          cluster.getFaults().join();
        });
  }

  @Test
  void restartNamesTheDirectoryThatHasLostEveryViewOfItsForcedGeneration() {
    runScript(
        3,
        cluster -> {
          losePower(cluster, cluster.listRunning());
          SimulatedMember founder = startAlone(cluster, cluster.getMembers().getFirst());
          Restart forced = cluster.await(founder.forceRestart());
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, List.of(founder));
          SimulatedDisk intact = cluster.getDirectories().copyDirectory(founder);
          String segment =
              intact.listFiles().stream()
                  .filter(it -> it.endsWith(".segment"))
                  .max(Comparator.naturalOrder())
                  .orElseThrow();
          cluster.getDirectories().truncateFile(founder, segment, 100);
          cluster.getDirectories().deleteFile(founder, "view");

          List<SimulatedMember> waiting = restart(cluster, List.copyOf(cluster.getMembers()));

          RestartScripts.assertNoGroupForms(cluster, waiting);
          assertThat(waiting)
              .allSatisfy(
                  it ->
                      assertThat(getPendingRestart(it).unmetRequirement())
                          .startsWith(
                              "no intact view record of generation %d on %s,"
                                  .formatted(forced.generation(), waiting.getFirst().getSelf())));
          losePower(cluster, waiting);
          cluster.getDirectories().restoreDirectory(founder, intact);
          RestartScripts.restartAllByForce(cluster);
        });
  }

  /** The others' restart is interrupted, so their view still needs the founder's answer. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void diskThatHangsInTheDeletionOfAnUnusedGenerationCountsAsSilent(
      boolean recovers, boolean deliversView) {
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          forceUnusedGeneration(cluster, members, deliversView);
          List<SimulatedMember> others = interruptRestart(cluster, members.subList(0, 4));
          SimulatedMember hung = startAlone(cluster, members.getLast());
          cluster.getFaults().hangDisk(hung, recovers ? Duration.ofSeconds(32) : FOREVER);

          SimulatedMember first = restart(cluster, others.subList(0, 3)).getFirst();

          RestartScripts.assertNoGroupForms(cluster, cluster.listRunning());
          if (!recovers) {
            RestartScripts.assertNoGroupForms(cluster, cluster.listRunning());
            cluster.getFaults().restart(others.getLast());
          }
          awaitCondition(cluster, () -> cluster.listActive().size() >= 3, TIMEOUT);
          assertThat(cluster.getMembers().get(first.getIndex()).getStatus().archive().restart())
              .hasValueSatisfying(it -> assertThat(it.forced()).isFalse());
          cluster.getFaults().liftAll();
          if (recovers) {
            cluster.getFaults().restart(others.getLast());
          }
          awaitCondition(cluster, () -> cluster.listActive().size() == 5, TIMEOUT);
        });
  }

  /** {@code operationCount} changes and syncs of the deletion succeed, and all later ones fail. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void diskThatFailsInTheDeletionOfAnUnusedGenerationAnswersForItsMember(int operationCount) {
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          forceUnusedGeneration(cluster, members, true);
          List<SimulatedMember> others = interruptRestart(cluster, members.subList(0, 4));
          SimulatedMember faulty = startAlone(cluster, members.getLast());
          SimulatedDisk files = cluster.getDirectories().getFiles(faulty);
          files.failAfter(operationCount);

          restart(cluster, others.subList(0, 3));

          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
          assertThat(faulty.isRunning()).isTrue();
          files.failAfter(Long.MAX_VALUE);
          cluster.getFaults().restart(others.getLast());
          awaitCondition(cluster, () -> cluster.listActive().size() == 5, TIMEOUT);
        });
  }

  @Test
  void diskThatFailsInTheDeletionOfAnInterruptedGenerationAnswersForItsMember() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          SimulatedMember founder = startAlone(cluster, members.getLast());
          SimulatedDisk files = cluster.getDirectories().getFiles(founder);
          List<String> earlierFiles = files.listFiles();
          cluster.getFaults().forceRestart(founder);
          while (files.listFiles().stream()
              .noneMatch(it -> it.endsWith(".segment") && !earlierFiles.contains(it))) {
            cluster.runEvents(1, TIMEOUT);
          }
          cluster.getFaults().hangDisk(founder, FOREVER);
          losePower(cluster, List.of(founder));
          cluster.getFaults().liftAll();
          // Only the sync before the first read succeeds.
          files.failAfter(1);

          SimulatedMember faulty = restart(cluster, members).getLast();

          awaitCondition(cluster, () -> cluster.listActive().size() == 2, TIMEOUT);
          assertThat(faulty.isRunning()).isTrue();
          files.failAfter(Long.MAX_VALUE);
          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
        });
  }

  /** The second member hears of each step of the forced restart, and applies for admission. */
  @Test
  void interruptedForcedRestartDoesNotBlockAnOrdinaryOne() {
    AtomicBoolean completed = new AtomicBoolean();
    for (int count = 0; !completed.get(); count++) {
      int operationCount = count;
      runScript(
          3,
          cluster -> {
            List<SimulatedMember> members = cluster.listRunning();
            losePower(cluster, members);
            List<SimulatedMember> waiting = restart(cluster, members.subList(0, 2));
            cluster.runFor(Duration.ofSeconds(1));
            Peer candidate = getPendingRestart(waiting.getFirst()).longestArchive().orElseThrow();
            SimulatedMember founder =
                waiting.get(waiting.getFirst().getSelf().equals(candidate) ? 0 : 1);

            completed.set(forceUntilCrash(cluster, founder, operationCount));
            restart(cluster, cluster.getMembers().stream().filter(it -> !it.isRunning()).toList());
            if (!cluster.runUntil(() -> cluster.listActive().size() == 3, TIMEOUT)) {
              // The crash followed the sync of the first view, with which the force took effect.
              assertThat(RestartScripts.readRecord(cluster, founder).view().listVoters())
                  .containsExactly(founder.getSelf());
              RestartScripts.restartAllByForce(cluster);
            }
          });
    }
  }

  /** A restart pools the archives of one generation, so equal numbers would mix two histories. */
  @Test
  void forcedRestartsThatDoNotReachEachOtherStartDifferentGenerations() {
    List<Long> generations = new ArrayList<>();
    // The two generations are the second group that a forced restart permits, so no check applies.
    new Simulation(1, RestartScripts.createSettings(3), null)
        .run(
            cluster -> {
              RestartScripts.awaitFullArchive(cluster);
              List<SimulatedMember> members = cluster.listRunning();
              for (SimulatedMember member : members.subList(0, 2)) {
                losePower(cluster, cluster.listRunning());
                generations.add(
                    cluster.await(startAlone(cluster, member).forceRestart()).generation());
              }
            });
    assertThat(generations).hasSize(2).doesNotHaveDuplicates();
  }

  /**
   * Crashes the founder of a forced restart, and lets {@code restartOthers} start a group without
   * it. That group's messages must survive the next power loss, after which the founder is back.
   */
  private static void interruptAtEachDiskOperation(
      BiConsumer<Cluster, List<SimulatedMember>> restartOthers) {
    AtomicBoolean completed = new AtomicBoolean();
    for (int count = 0; !completed.get(); count++) {
      int operationCount = count;
      runScript(
          FIVE_ARCHIVES,
          cluster -> {
            List<SimulatedMember> members = cluster.listRunning();
            cluster.getFaults().hangDisk(members.getLast(), Duration.ofMillis(305));
            cluster.runFor(Duration.ofMillis(300));
            losePower(cluster, members);

            SimulatedMember founder = startAlone(cluster, members.getLast());
            completed.set(forceUntilCrash(cluster, founder, operationCount));
            if (completed.get()) {
              RestartScripts.restartAllByForce(cluster);
            } else {
              restartOthers.accept(cluster, members.subList(0, 4));
              cluster.runFor(Duration.ofSeconds(1));
              restartAll(cluster);
            }
          });
    }
  }

  /** Returns true if the restart has completed within {@code operationCount} disk operations. */
  private static boolean forceUntilCrash(
      Cluster cluster, SimulatedMember founder, int operationCount) {
    cluster.getFaults().crashAfterDiskOperations(founder, operationCount, true);
    var _ = founder.forceRestart();
    awaitCondition(cluster, () -> founder.isActive() || !founder.isRunning(), TIMEOUT);
    cluster.getFaults().liftAll();
    return founder.getApplication().hasJoined();
  }

  /** The last of {@code members} stores the first view of a forced restart, and loses power. */
  private static void forceUnusedGeneration(
      Cluster cluster, List<SimulatedMember> members, boolean deliversView) {
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofSeconds(1));
    losePower(cluster, members);
    SimulatedMember founder = startAlone(cluster, members.getLast());
    cluster.addObserver(
        (milestone, member) -> {
          if (!deliversView && milestone == Milestone.SNAPSHOT_TAKEN && member.equals(founder)) {
            member.getProcess().getDeliveryExecutor().suspend();
          }
        });
    cluster.getFaults().forceRestart(founder);
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(founder.getApplication().hasJoined()).isEqualTo(deliversView);
    losePower(cluster, List.of(founder));
  }

  /** {@code stopped} store the record of a restart, and lose power before its replay. */
  private static List<SimulatedMember> interruptRestart(
      Cluster cluster, List<SimulatedMember> stopped) {
    List<SimulatedMember> members = restart(cluster, stopped);
    members.forEach(it -> it.getProcess().getDeliveryExecutor().suspend());
    cluster.runFor(Duration.ofSeconds(4));
    losePower(cluster, members);
    return members;
  }

  private static SimulatedMember startAlone(Cluster cluster, SimulatedMember stopped) {
    SimulatedMember member = cluster.getFaults().restart(stopped);
    cluster.runFor(Duration.ofSeconds(1));
    return member;
  }
}
