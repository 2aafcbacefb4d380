package org.baton.simulator;

import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.assertNoGroupForms;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.readRecord;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts after an orderly shutdown, whose last view has one member. */
final class LastLeaverTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOfTheLastLeaverDoesNotRestartWithAStaleMember(boolean isWitnessInFirstView) {
    runScript(
        4,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember last = shutDownGroup(cluster);
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(last);
          SimulatedMember witness =
              cluster.getFaults().restartAsFounder(members.get(3), List.of(last));
          if (!isWitnessInFirstView) {
            cluster.getFaults().blockConsumer(witness, FOREVER);
          }
          cluster.getFaults().restartAsFounder(members.get(2), List.of(last));
          SimulatedMember sender = cluster.getFaults().restartAsFounder(last, List.of(witness));
          awaitCondition(cluster, () -> sender.getAcceptedSequence() > 0, Duration.ofSeconds(60));
          losePower(cluster, cluster.listRunning());
          cluster.getFaults().liftAll();
          cluster.getDirectories().restoreDirectory(last, backup);

          SimulatedMember stale = members.get(1);
          cluster.getFaults().restartAsFounder(last, List.of(stale));
          cluster.getFaults().restartAsFounder(stale, List.of(last));
          assertNoGroupForms(cluster, cluster.listRunning());
          cluster.getFaults().restartAsFounder(witness, List.of(last));
          assertNoGroupForms(cluster, cluster.listRunning());
          restartAll(cluster);
        });
  }

  /** The answering directories are the same as if the last member had admitted nobody. */
  @Test
  void restartWithoutTheSoleVotersDirectoryWaitsForTheMembersThatItMayHaveAdmitted() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember last = SoleVoterTest.shrinkToOneMember(cluster);
          SimulatedMember joiner = cluster.getFaults().join();
          awaitCondition(cluster, () -> joiner.getAcceptedSequence() > 0, TIMEOUT);
          losePower(cluster, cluster.listRunning());
          cluster.getDirectories().emptyDirectory(last);

          assertNoGroupForms(cluster, restart(cluster, members));
          restartAll(cluster);
        });
  }

  @Test
  void copyOfARunningSoleVoterDoesNotRestartWithoutItsLaterMembers() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember last = SoleVoterTest.shrinkToOneMember(cluster);
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(last);
          SimulatedMember joiner = cluster.getFaults().join();
          awaitCondition(cluster, () -> joiner.getAcceptedSequence() > 0, TIMEOUT);
          losePower(cluster, cluster.listRunning());
          cluster.getDirectories().restoreDirectory(last, backup);

          assertNoGroupForms(cluster, restart(cluster, members));
          restartAll(cluster);
        });
  }

  /** The second-last leaver's record must also show a restart whose first view it has missed. */
  @Test
  void copyOfTheLastLeaverFromDuringARestartDoesNotRepeatIt() {
    runScript(
        4,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          shutDownGroup(cluster);
          // Without a snapshot or entries, the witness is not the candidate.
          SimulatedDisk witnessFiles = cluster.getDirectories().getFiles(members.getLast());
          witnessFiles.listFiles().stream()
              .filter(it -> it.endsWith(".snapshot") || it.endsWith(".segment"))
              .forEach(witnessFiles::removeFile);
          List<SimulatedMember> restarted = restart(cluster, members);
          SimulatedMember last = restarted.getFirst();
          SimulatedMember witness = restarted.getLast();
          while (Stream.of(last, witness)
              .anyMatch(it -> readRecord(cluster, it).view().version().generation() == 1)) {
            cluster.runEvents(1, TIMEOUT);
          }
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(last);
          cluster.runFor(Duration.ofMillis(30));
          cluster.getFaults().hangDisk(witness, FOREVER);
          cluster.runFor(TIMEOUT);
          losePower(cluster, cluster.listRunning());
          cluster.getFaults().liftAll();
          cluster.getDirectories().restoreDirectory(last, backup);

          SimulatedMember restored = cluster.getFaults().restartAsFounder(last, List.of(witness));
          cluster.getFaults().restartAsFounder(witness, List.of(restored));
          cluster.runFor(TIMEOUT);

          RestartScripts.restartAll(cluster);
        });
  }

  @Test
  void restartWaitsUntilTheWitnessHasRecordedIt() {
    runScript(
        3,
        cluster -> {
          shutDownGroup(cluster);
          SimulatedDisk files = cluster.getDirectories().getFiles(cluster.getMembers().getLast());
          files.failAfter(0);
          List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));
          assertNoGroupForms(cluster, members);

          files.failAfter(Long.MAX_VALUE);
          awaitCondition(cluster, members.getFirst()::isActive, TIMEOUT);
        });
  }

  @Test
  @KnownIssue(
      value = "H5: only the second-last leaver's record exposes a backup of the last one",
      failure = "timeout of .* for: restart of the last leaver")
  void groupRestartsAlthoughTheSecondLastLeaverCannotWrite() {
    runScript(
        3,
        cluster -> {
          shutDownGroup(cluster);
          SimulatedDisk files = cluster.getDirectories().getFiles(cluster.getMembers().getLast());
          files.failAfter(0);

          List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));

          awaitCondition(
              cluster, "restart of the last leaver", members.getFirst()::isActive, TIMEOUT);
          files.failAfter(Long.MAX_VALUE);
        });
  }

  @Test
  void emptyDirectoryAnswersForTheSecondLastLeaver() {
    runScript(
        3,
        cluster -> {
          shutDownGroup(cluster);
          cluster.getDirectories().emptyDirectory(cluster.getMembers().getLast());
          restartAll(cluster);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneHungApplicationDoesNotBlockTheRestart(int hungIndex) {
    runScript(
        3,
        cluster -> {
          shutDownGroup(cluster);
          cluster
              .getFaults()
              .blockConsumer(
                  restart(cluster, List.copyOf(cluster.getMembers())).get(hungIndex), FOREVER);
          awaitCondition(cluster, () -> cluster.listActive().size() == 2, Duration.ofSeconds(60));
        });
  }

  @Test
  void truncationDoesNotRevertAForcedRestartThatTookEffect() {
    runScript(
        3,
        cluster -> {
          SimulatedMember founder = cluster.getFaults().restart(shutDownGroup(cluster));
          cluster.runFor(Duration.ofSeconds(1));
          cluster.await(founder.forceRestart());
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, List.of(founder));
          SimulatedDisk intact = cluster.getDirectories().copyDirectory(founder);
          String segment =
              intact.listFiles().stream()
                  .filter(it -> it.endsWith(".segment"))
                  .max(Comparator.naturalOrder())
                  .orElseThrow();
          cluster.getDirectories().truncateFile(founder, segment, 100);

          assertNoGroupForms(cluster, restart(cluster, List.copyOf(cluster.getMembers())));

          losePower(cluster, cluster.listRunning());
          cluster.getDirectories().restoreDirectory(founder, intact);
          RestartScripts.restartAllByForce(cluster);
        });
  }

  /** The members leave in the order of their indexes, and the first one last. Returns that one. */
  private static SimulatedMember shutDownGroup(Cluster cluster) {
    SimulatedMember last = SoleVoterTest.shrinkToOneMember(cluster);
    SoleVoterTest.leave(cluster, last);
    return last;
  }
}
