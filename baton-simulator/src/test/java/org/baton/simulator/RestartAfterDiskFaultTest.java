package org.baton.simulator;

import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import org.baton.api.Peer;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a group stores while a disk is faulty does not block a restart after the repair. */
final class RestartAfterDiskFaultTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void learnerReplacesItsOwnPredecessorAsAnArchiveMember(int restartedIndex) {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          cluster.getFaults().hangDisk(members.get(3 - restartedIndex), FOREVER);
          cluster.runFor(Duration.ofSeconds(7));
          losePower(cluster, List.of(members.get(restartedIndex)));
          Peer learner = cluster.getFaults().restart(members.get(restartedIndex)).getSelf();
          awaitCondition(
              cluster,
              () ->
                  RestartScripts.readRecord(cluster, members.getFirst())
                      .view()
                      .listArchiveMembers()
                      .contains(learner),
              TIMEOUT);

          losePower(cluster, cluster.listRunning());
          cluster.getFaults().liftAll();
          restartAll(cluster);
        });
  }

  @Test
  @KnownIssue(
      value = "H52: the directory may be a copy of the one that archives under its first identity",
      failure = "timeout of .* for: restart of all members")
  void recordThatListsOneDirectoryAsTwoArchivesRestarts() {
    runScript(
        3,
        cluster -> {
          SimulatedMember predecessor = cluster.getMembers().getLast();
          SoleVoterTest.leave(cluster, predecessor);
          SimulatedMember successor = cluster.getFaults().restart(predecessor);
          RestartScripts.awaitFullArchive(cluster);
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          List<Peer> archiveMembers =
              List.of(members.getFirst().getSelf(), predecessor.getSelf(), successor.getSelf());
          for (SimulatedMember member : members) {
            LegacyDirectories.replaceArchiveMembers(
                cluster.getDirectories().getFiles(member), archiveMembers);
          }

          restartAll(cluster);
        });
  }

  @Test
  void proposalThatNoDiskCouldStoreLeavesNoMarker() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> stopped = cluster.listRunning();
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          stopped.forEach(it -> cluster.getFaults().crash(it, false));
          cluster.runFor(Duration.ofMillis(10));
          List<SimulatedMember> members = restart(cluster, stopped);
          awaitCondition(
              cluster,
              () ->
                  members.stream()
                      .allMatch(
                          it -> RestartScripts.readRecord(cluster, it).promise().generation() > 1),
              TIMEOUT);
          members.forEach(it -> cluster.getFaults().fillDisk(it, 0, FOREVER));
          cluster.runFor(Duration.ofSeconds(2));

          losePower(cluster, members);
          cluster.getFaults().liftAll();
          restartAll(cluster);
        });
  }
}
