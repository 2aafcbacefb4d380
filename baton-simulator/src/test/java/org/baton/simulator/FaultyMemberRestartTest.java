package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One faulty member does not block the restart of the others. */
final class FaultyMemberRestartTest {
  /** Includes the timeout after which a founder gives up. */
  private static final Duration SECOND_ATTEMPT_TIMEOUT = Duration.ofSeconds(60);

  @Test
  void firstViewDoesNotWaitForAMemberWhoseSnapshotsFail() {
    runScript(
        3,
        cluster -> {
          SimulatedMember candidate = restartUntilCandidate(cluster);
          cluster
              .getFaults()
              .failSnapshots(cluster.getMembers().get((candidate.getIndex() + 1) % 3), FOREVER);
          awaitCondition(cluster, candidate::isActive, TIMEOUT);
        });
  }

  @Test
  void membersOutlastBriefSnapshotFailuresOfTheCandidate() {
    runScript(
        3,
        cluster -> {
          cluster.getFaults().failSnapshots(restartUntilCandidate(cluster), Duration.ofSeconds(6));
          List<SimulatedMember> members = cluster.listRunning();
          awaitCondition(
              cluster, () -> members.stream().allMatch(SimulatedMember::isActive), TIMEOUT);
        });
  }

  @Test
  void candidateWhoseSnapshotsKeepFailingIsReplaced() {
    runScript(
        3,
        cluster -> {
          int faultyIndex = restartUntilCandidate(cluster).getIndex();
          cluster.setObserver(
              (_, member) ->
                  member.getApplication().setFailsSnapshots(member.getIndex() == faultyIndex));
          awaitCondition(cluster, () -> cluster.listActive().size() >= 2, SECOND_ATTEMPT_TIMEOUT);
        });
  }

  @Test
  void candidateWhoseReplayHangsIsReplacedAndStillAnswers() {
    runScript(
        3,
        cluster -> {
          cluster.getFaults().blockConsumer(restartUntilCandidate(cluster), FOREVER);
          awaitCondition(cluster, () -> cluster.listActive().size() == 2, SECOND_ATTEMPT_TIMEOUT);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void candidateThatHangsAfterItsReplayIsReplaced(int memberCount) {
    runScript(
        ClusterSettings.of(memberCount)
            .withArchive(new ClusterSettings.Archive(memberCount, 1 << 20)),
        cluster -> {
          SimulatedMember candidate = restartUntilCandidate(cluster);
          while (candidate.getApplication().getLastIndex() == 0) {
            cluster.runEvents(1, TIMEOUT);
          }
          cluster.getFaults().blockConsumer(candidate, FOREVER);
          awaitCondition(
              cluster,
              () -> cluster.listActive().size() == memberCount - 1,
              SECOND_ATTEMPT_TIMEOUT);
        });
  }

  @Test
  void diskOnWhichEveryWriteAndSyncFailsAnswersForItsMember() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          SimulatedDisk files = cluster.getDirectories().getFiles(members.getLast());
          files.failAfter(0);
          SimulatedMember first = restart(cluster, members).getFirst();
          awaitCondition(cluster, first::isActive, TIMEOUT);
          files.failAfter(Long.MAX_VALUE);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void votersReplaceOneOfTwoArchivesThatCannotWrite(int memberCount) {
    runScript(
        ClusterSettings.of(memberCount).withArchive(new ClusterSettings.Archive(2, 1 << 20)),
        cluster -> {
          SimulatedDisk files =
              cluster.getDirectories().getFiles(RestartScripts.listArchiving(cluster).getLast());
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          files.failAfter(0);
          restart(cluster, members);
          awaitAcceptedSend(cluster, TIMEOUT);
          files.failAfter(Long.MAX_VALUE);
        });
  }

  @Test
  void votersReplaceTheArchivesThatHaveNoSpaceForTheEndOfTheHistory() {
    runScript(
        5,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          List<SimulatedMember> full = RestartScripts.listArchiving(cluster).subList(1, 3);
          full.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(305)));
          byte[] payload = new byte[200_000];
          new SplittableRandom(1).nextBytes(payload);
          members.getFirst().send(payload);
          cluster.runFor(Duration.ofMillis(300));
          losePower(cluster, members);
          restart(cluster, members);
          full.forEach(
              it ->
                  cluster
                      .getFaults()
                      .fillDisk(cluster.getMembers().get(it.getIndex()), 20_000, FOREVER));
          awaitAcceptedSend(cluster, TIMEOUT);
        });
  }

  @Test
  @KnownIssue(
      value = "H5: a restart needs a record on a majority of the last view's disks",
      failure = "timeout of .* for: an accepted send")
  void groupOfTwoRestartsWithOneUnwritableDiskAndANewMember() {
    runScript(
        ClusterSettings.of(2).withArchive(new ClusterSettings.Archive(2, 1 << 20)),
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          SimulatedDisk files = cluster.getDirectories().getFiles(members.getLast());
          files.failAfter(0);
          restart(cluster, members);
          cluster.getFaults().join();
          awaitAcceptedSend(cluster, TIMEOUT);
          files.failAfter(Long.MAX_VALUE);
        });
  }

  @Test
  void forceEndsARestartThatTooFewDisksCanStore() {
    runScript(
        ClusterSettings.of(2).withArchive(new ClusterSettings.Archive(2, 1 << 20)),
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          SimulatedDisk files = cluster.getDirectories().getFiles(members.getLast());
          files.failAfter(0);
          List<SimulatedMember> waiting = restart(cluster, members);
          RestartScripts.assertNoGroupForms(cluster, waiting);

          awaitCondition(cluster, RestartScripts.forceRestart(cluster, waiting)::isActive, TIMEOUT);

          files.failAfter(Long.MAX_VALUE);
        });
  }

  @Test
  void joinersOutlastAPauseOfTheFounderAfterTheirAdmission() {
    runScript(
        3,
        cluster -> {
          losePower(cluster, cluster.listRunning());
          List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));
          Supplier<List<SimulatedMember>> listEntered =
              () ->
                  members.stream().filter(it -> it.getStatus().archive().generation() > 1).toList();
          awaitCondition(cluster, () -> !listEntered.get().isEmpty(), TIMEOUT);
          SimulatedMember founder = listEntered.get().getFirst();
          awaitCondition(cluster, () -> listEntered.get().size() > 1, TIMEOUT);

          cluster.getFaults().pause(founder, Duration.ofMillis(2200));

          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
          assertThat(cluster.listActive()).isEqualTo(members);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartBypassesALongestArchiveWhoseDiskHangsAfterItsRead(boolean recovers) {
    runScript(
        RestartScripts.FIVE_ARCHIVES,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          List<SimulatedMember> shorter = members.subList(1, 5);
          shorter.forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          cluster.runFor(Duration.ofMillis(400));
          losePower(cluster, members);
          cluster.getFaults().liftAll();
          SimulatedMember longest = cluster.getFaults().restart(members.getFirst());
          cluster.runFor(Duration.ofSeconds(2));
          cluster.getFaults().hangDisk(longest, recovers ? Duration.ofSeconds(33) : FOREVER);

          restart(cluster, shorter);

          awaitAcceptedSend(cluster, SECOND_ATTEMPT_TIMEOUT);
        });
  }

  @Test
  void slowDiskWithTheLongestArchiveServesItsLastEntries() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          members.stream().skip(1).forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          cluster.runFor(Duration.ofMillis(400));
          losePower(cluster, members);
          cluster.getFaults().liftAll();
          SimulatedMember longest = restart(cluster, members).getFirst();
          // Each export writes its first chunk after the idle timeout of a download.
          cluster.getFaults().slowDisk(longest, Duration.ofSeconds(8), FOREVER);

          awaitAcceptedSend(cluster, Duration.ofMinutes(2));
        });
  }

  @Test
  void restartBypassesACandidateWhoseDiskTasksTimeOut() {
    assertRestartWithCandidateDisk(Duration.ofSeconds(8));
  }

  @Test
  void restartBypassesASlowDiskWhoseEntriesAnotherArchiveHas() {
    assertRestartWithCandidateDisk(Duration.ofSeconds(4));
  }

  /** The disk slows down after its promise, so only the copies of its entries show that. */
  @Test
  void copyMovesFromASlowSourceToAnotherHolder() {
    runScript(
        RestartScripts.FIVE_ARCHIVES,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          members.subList(2, 5).forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          cluster.runFor(Duration.ofMillis(400));
          losePower(cluster, members);
          cluster.getFaults().liftAll();
          SimulatedMember source = restart(cluster, members).getFirst();
          while (RestartScripts.readRecord(cluster, source).promise().generation() < 2) {
            cluster.runEvents(1, TIMEOUT);
          }
          cluster.getFaults().slowDisk(source, Duration.ofSeconds(25), FOREVER);

          awaitAcceptedSend(cluster, Duration.ofSeconds(12));
        });
  }

  /** Two of five archives have the last entries. The one with the higher id is the candidate. */
  private static void assertRestartWithCandidateDisk(Duration diskLatency) {
    runScript(
        ClusterSettings.of(5).withArchive(new ClusterSettings.Archive(5, 1 << 20)),
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          List<SimulatedMember> shorter = members.subList(2, 5);
          shorter.forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          cluster.runFor(Duration.ofMillis(400));
          losePower(cluster, members);
          cluster.getFaults().liftAll();
          List<SimulatedMember> longest = restart(cluster, members.subList(0, 2));
          cluster.runFor(Duration.ofSeconds(2));
          SimulatedMember candidate =
              Collections.max(longest, Comparator.comparingLong(it -> it.getSelf().id()));
          cluster.getFaults().slowDisk(candidate, diskLatency, FOREVER);

          restart(cluster, shorter);

          awaitAcceptedSend(cluster, Duration.ofSeconds(12));
        });
  }

  @Test
  void restartBypassesADiskWhoseReadsHang() {
    runScript(
        RestartScripts.FIVE_ARCHIVES,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          SimulatedMember hung = restart(cluster, members).getLast();
          cluster.getFaults().hangDisk(hung, FOREVER);
          awaitAcceptedSend(cluster, TIMEOUT);

          cluster.getFaults().liftAll();
          awaitCondition(cluster, hung::isActive, TIMEOUT);
        });
  }

  @Test
  void crashesDoNotProlongTheTimeoutOfAHungCandidate() {
    runScript(
        3,
        cluster -> {
          for (int count = 0; count < 5; count++) {
            losePower(cluster, cluster.listRunning());
            restart(cluster, List.copyOf(cluster.getMembers()))
                .forEach(it -> it.getProcess().getDeliveryExecutor().suspend());
            cluster.runFor(Duration.ofSeconds(3));
          }
          // Only the replaying candidate has no promise of another member.
          SimulatedMember candidate =
              cluster.listRunning().stream()
                  .filter(
                      it ->
                          RestartScripts.readRecord(cluster, it).promise().founderId()
                              == it.getSelf().id())
                  .findAny()
                  .orElseThrow();
          cluster.listRunning().forEach(it -> it.getProcess().getDeliveryExecutor().resume());
          cluster.getFaults().blockConsumer(candidate, FOREVER);
          awaitAcceptedSend(cluster, SECOND_ATTEMPT_TIMEOUT);
        });
  }

  @Test
  void timeoutGrowsUntilASlowReplayEnds() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          cluster.getWorkload().stop();
          // The candidates resign after 30 s and a further 60 s, and the third one has 120 s.
          List<SimulatedMember> successors = restart(cluster, members);
          successors.forEach(it -> cluster.getFaults().blockConsumer(it, Duration.ofSeconds(130)));
          awaitCondition(
              cluster,
              () -> successors.stream().anyMatch(SimulatedMember::isActive),
              Duration.ofSeconds(150));
        });
  }

  static void awaitAcceptedSend(Cluster cluster, Duration timeout) {
    awaitCondition(
        cluster,
        "an accepted send",
        () -> cluster.listActive().stream().anyMatch(it -> it.getAcceptedSequence() > 0),
        timeout);
  }

  /**
   * Returns the member that will restart the group, before its replay. It has the longest archive.
   */
  private static SimulatedMember restartUntilCandidate(Cluster cluster) {
    List<SimulatedMember> members = cluster.listRunning();
    members.stream()
        .skip(1)
        .forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(305)));
    cluster.runFor(Duration.ofMillis(300));
    losePower(cluster, members);
    cluster.getWorkload().stop();
    return restart(cluster, members).getFirst();
  }
}
