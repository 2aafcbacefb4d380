package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.createSettings;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.baton.api.ArchiveMember;
import org.baton.api.MemberConfig;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.member.diagnostics.GroupEvent;
import org.baton.core.member.diagnostics.StopSafety;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Delivery waits for the archives, and the archives keep working through their own faults. */
final class DurabilityTest {
  private static final Workload.Settings LARGE_MESSAGES =
      new Workload.Settings(50, 1, 1, 4000, 0, 0);

  @Test
  void messageThatNoArchiveHasSyncedIsDeliveredNowhere() {
    runScript(
        7,
        cluster -> {
          List<SimulatedMember> archiving = listArchiving(cluster);
          SimulatedMember survivor = listOthers(cluster, archiving).getLast();
          archiving.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(905)));
          cluster.runFor(Duration.ofMillis(900));
          assertThat(survivor.getStatus().orderedIndex())
              .isGreaterThan(survivor.getApplication().getLastIndex());
          assertRestartKeepsDeliveries(cluster);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashedArchiveMajorityIsRemovedWithoutASnapshot(boolean silent) {
    runScript(
        7,
        cluster -> {
          AtomicBoolean failing = failSnapshots(cluster, new IllegalStateException("no snapshot"));
          List<SimulatedMember> crashed = listArchiving(cluster);
          crashed.forEach(it -> cluster.getFaults().crash(it, silent));
          awaitCondition(
              cluster,
              () -> crashed.stream().allMatch(it -> Scripts.isRemoved(cluster, it)),
              Duration.ofSeconds(5));
          assertAccepts(cluster, cluster.listActive().getFirst());
          failing.set(false);
          assertRestartKeepsDeliveries(cluster);
        });
  }

  @Test
  void hungDisksOfAnArchiveMajorityAreReplacedAfterASecond() {
    runScript(
        7,
        cluster -> {
          List<SimulatedMember> hung = listArchiving(cluster).subList(0, 2);
          hung.forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          cluster.runFor(Duration.ofMillis(1500));
          assertAccepts(cluster, hung.getFirst());
          assertThat(listArchiving(cluster)).hasSize(3).doesNotContainAnyElementsOf(hung);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hungDiskMakesTheOtherArchiveMembersUnsafeToStop(boolean idle) {
    runScript(
        3,
        cluster -> {
          SimulatedMember observer = cluster.listActive().getFirst();
          SimulatedMember hung = cluster.listActive().getLast();
          if (idle) {
            cluster.getWorkload().stop();
          }
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(observer.getStatus().archive().memberStates())
              .hasSize(3)
              .allMatch(it -> it.state() == ArchiveMember.State.SYNCED && it.safeToStop());
          cluster.getFaults().hangDisk(hung, FOREVER);
          cluster.runFor(Duration.ofSeconds(idle ? 7 : 2));
          for (ArchiveMember member : observer.getStatus().archive().memberStates()) {
            boolean isHung = member.member().equals(hung.getSelf());
            assertThat(member.state().isSyncing()).isNotEqualTo(isHung);
            assertThat(member.safeToStop()).isEqualTo(isHung);
          }
        });
  }

  @Test
  void noArchiveIsSyncedOrSafeToStopWithoutAMajority() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          cluster.getFaults().partition(members.subList(0, 1), false, Duration.ofSeconds(5));
          awaitCondition(cluster, () -> !members.getFirst().getStatus().hasMajority(), TIMEOUT);

          assertThat(members.getFirst().getStatus().archive().memberStates())
              .hasSize(3)
              .noneMatch(it -> it.state().isSyncing() || it.safeToStop());
          assertThat(cluster.await(members.getFirst().collectDiagnostics()).events())
              .map(GroupEvent::text)
              .containsOnlyOnce("lost contact with a majority, so sends are refused");
        });
  }

  @Test
  void silentArchiveMemberMakesTheOthersUnsafeToStopBeforeItsEviction() {
    runScript(
        3,
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember silent = RestartScripts.listOthers(cluster, List.of(leader)).getLast();
          assertThat(listSafeToStop(cluster, leader)).hasSize(3);

          cluster.getFaults().pause(silent, Duration.ofMillis(950));
          cluster.runFor(Duration.ofMillis(900));

          assertThat(listSafeToStop(cluster, leader)).containsExactly(silent.getSelf());
        });
  }

  /** After a stop, two of the five disks could not store the next view. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoFailedDisksWithoutAnArchiveMakeEveryArchiveUnsafeToStop(boolean isHung) {
    runScript(
        ClusterSettings.of(5).withArchive(new ClusterSettings.Archive(3, 1 << 20)),
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember observer = cluster.listActive().getFirst();
          assertThat(listSafeToStop(cluster, observer)).hasSize(3);

          for (SimulatedMember member :
              RestartScripts.listOthers(cluster, RestartScripts.listArchiving(cluster))) {
            if (isHung) {
              cluster.getFaults().hangDisk(member, FOREVER);
            } else {
              cluster.getFaults().failSyncs(member, FOREVER);
            }
          }
          cluster.runFor(Duration.ofSeconds(36));

          assertThat(listSafeToStop(cluster, observer)).isEmpty();
        });
  }

  /** Returns what {@code baton status} would show. */
  private static List<Peer> listSafeToStop(Cluster cluster, SimulatedMember observer) {
    Diagnostics diagnostics =
        cluster.await(observer.collectDiagnostics(Diagnostics.Coverage.GROUP));
    return StopSafety.restrictStatus(observer.getStatus(), diagnostics)
        .archive()
        .memberStates()
        .stream()
        .filter(ArchiveMember::safeToStop)
        .map(ArchiveMember::member)
        .toList();
  }

  /** After a crash, two of the four disks could not store the next view. */
  @Test
  void hungDiskAmongFourMakesTheOthersUnsafeToStop() {
    runScript(
        ClusterSettings.of(4).withArchive(new ClusterSettings.Archive(4, 1 << 20)),
        cluster -> {
          SimulatedMember hung = cluster.listActive().getLast();
          cluster.getFaults().hangDisk(hung, FOREVER);
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(cluster.listActive().getFirst().getStatus().archive().memberStates())
              .hasSize(4)
              .filteredOn(ArchiveMember::safeToStop)
              .extracting(ArchiveMember::member)
              .containsExactly(hung.getSelf());
        });
  }

  @Test
  void secondMemberEntersTheViewWithTheSecondCopy() {
    Scripts.assertPasses(
        1,
        createSettings(1),
        cluster -> {
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.getFaults().slowDisk(joiner, Duration.ofMillis(200), TIMEOUT);
          awaitCondition(cluster, joiner::isActive, TIMEOUT);
          assertThat(listArchiving(cluster)).hasSize(2);
          assertThat(cluster.getDirectories().getFiles(joiner).listFiles())
              .anyMatch(name -> name.endsWith(".snapshot"));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void hungSecondMemberKeepsNoOtherJoinerOut(int archiveSize) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(1).withArchive(new ClusterSettings.Archive(archiveSize, 1 << 20)),
        cluster -> {
          SimulatedMember hung = cluster.getFaults().join();
          AtomicBoolean isFirstCall = new AtomicBoolean(true);
          cluster.addObserver(
              (milestone, member) -> {
                if (milestone == Milestone.SNAPSHOT_TAKEN
                    && member == hung
                    && isFirstCall.getAndSet(false)) {
                  cluster.getFaults().blockConsumer(hung, Duration.ofSeconds(8));
                  // A returned snapshot would be archived before those 8 s have passed.
                  throw new IllegalStateException("the snapshot fails");
                }
              });
          cluster.getWorkload().start(Workload.Settings.steady(1000));
          cluster.runFor(Duration.ofSeconds(1));

          awaitCondition(cluster, cluster.getFaults().join()::isActive, Duration.ofSeconds(2));
          assertThat(hung.isActive()).isFalse();
        });
  }

  @Test
  void replacementOfOneOfTwoMembersKeepsTwoArchives() {
    runScript(
        ClusterSettings.of(2).withArchive(new ClusterSettings.Archive(2, 1 << 20)),
        cluster -> {
          SimulatedMember first = cluster.listActive().getFirst();
          for (int delayMillis = 0; delayMillis < 200; delayMillis += 20) {
            SimulatedMember leaver = cluster.listActive().getLast();
            SimulatedMember joiner = cluster.getFaults().join();
            cluster.schedule(
                MILLISECONDS.toNanos(delayMillis), () -> cluster.getFaults().leave(leaver));
            awaitCondition(
                cluster,
                () -> {
                  MemberStatus status = first.getStatus();
                  assertThat(status.archive().members())
                      .hasSize(Math.min(status.view().members().size(), 2));
                  return joiner.isActive() && !leaver.isRunning();
                },
                TIMEOUT);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void oneOfTwoArchivesIsSafeToStopOnlyIfDeliveryContinuesBesideAHungDisk(int memberCount) {
    runScript(
        ClusterSettings.of(memberCount).withArchive(new ClusterSettings.Archive(2, 1 << 20)),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          SimulatedMember faulty =
              members.stream().filter(it -> !it.isArchiveMember()).toList().getLast();
          cluster.getFaults().hangDisk(faulty, RestartScripts.FOREVER);
          cluster.runFor(Duration.ofSeconds(10));
          List<ArchiveMember> archives = faulty.getStatus().archive().memberStates();

          cluster
              .getFaults()
              .crash(
                  members.stream().filter(SimulatedMember::isArchiveMember).toList().getLast(),
                  false);
          long sequence = faulty.send(new byte[16]);
          boolean continues =
              cluster.runUntil(() -> faulty.getAcceptedSequence() >= sequence, TIMEOUT);

          assertThat(sequence).isPositive();
          assertThat(continues).isEqualTo(memberCount == 5);
          assertThat(archives)
              .extracting(ArchiveMember::safeToStop)
              .containsExactly(continues, continues);
        });
  }

  @Test
  void secondMemberWhoseSnapshotsFailKeepsNoOtherJoinerOut() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(1).withArchive(new ClusterSettings.Archive(2, 1 << 20)),
        cluster -> {
          cluster.getFaults().failSnapshots(cluster.getFaults().join(), RestartScripts.FOREVER);
          cluster.runFor(Duration.ofSeconds(1));

          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
        });
  }

  @Test
  void leaverDeliversEveryMessageOfItsLastView() {
    runScript(
        5,
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(1000));
          listArchiving(cluster)
              .forEach(it -> cluster.getFaults().slowDisk(it, Duration.ofMillis(100), FOREVER));
          SimulatedMember leaver = listOthers(cluster, listArchiving(cluster)).getLast();
          cluster.getFaults().leave(leaver);
          awaitCondition(
              cluster, () -> !leaver.isRunning() && Scripts.isRemoved(cluster, leaver), TIMEOUT);
          assertThat(leaver.getApplication().getLastIndex())
              .isEqualTo(cluster.listActive().getFirst().getApplication().getView().index());
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".snapshot", ".segment", "view"})
  void deletedFilesAreRebuiltWithinSeconds(String suffix) {
    runScript(
        3,
        cluster -> {
          for (SimulatedMember member : cluster.listActive()) {
            cluster.getDirectories().getFiles(member).listFiles().stream()
                .filter(name -> name.endsWith(suffix))
                .forEach(name -> cluster.getDirectories().deleteFile(member, name));
          }
          cluster.runFor(Duration.ofSeconds(5));
          assertRestartKeepsDeliveries(cluster);
        });
  }

  @Test
  void slowSnapshotsOfTheArchivesDelayOneMemberAtATime() {
    runScript(
        withFrequentSnapshots(5),
        cluster -> {
          long earlierCount = cluster.sumCounter("archive_snapshots");
          onSnapshot(
              cluster,
              it ->
                  it.getProcess()
                      .getDeliveryExecutor()
                      .consumeTime(Duration.ofSeconds(5).toNanos()));
          cluster.getWorkload().start(LARGE_MESSAGES);
          SimulatedMember sender = listOthers(cluster, listArchiving(cluster)).getFirst();
          for (int step = 0; step < 40; step++) {
            long index = sender.getApplication().getLastIndex();
            assertAccepts(cluster, sender);
            assertThat(cluster.listActive())
                .hasSize(5)
                .filteredOn(it -> it.getApplication().getLastIndex() < index)
                .hasSizeLessThan(2);
          }
          assertThat(cluster.sumCounter("archive_snapshots")).isGreaterThan(earlierCount + 2);
          cluster.setObserver((_, _) -> {});
        });
  }

  @Test
  void archivesWriteTheirSnapshotsOneAtATime() {
    runScript(
        withFrequentSnapshots(5),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(1));
          Duration writeTime = Duration.ofMillis(300);
          listArchiving(cluster)
              .forEach(it -> cluster.getFaults().slowDisk(it, writeTime, FOREVER));
          List<Long> startNanos = new ArrayList<>();
          onSnapshot(cluster, _ -> startNanos.add(cluster.getWorld().getEvents().getNanos()));

          cluster.getWorkload().start(LARGE_MESSAGES);
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(startNanos).hasSizeGreaterThan(5);
          for (int index = 1; index < startNanos.size(); index++) {
            assertThat(startNanos.get(index) - startNanos.get(index - 1))
                .isGreaterThan(writeTime.toNanos());
          }
          cluster.setObserver((_, _) -> {});
        });
  }

  @Test
  void errorInTakeSnapshotTerminatesNoArchiveMember() {
    runScript(
        withFrequentSnapshots(5),
        cluster -> {
          AtomicBoolean failing = failSnapshots(cluster, new OutOfMemoryError("array too large"));
          cluster.getWorkload().start(LARGE_MESSAGES);
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(cluster.listActive()).hasSize(5);
          assertThat(cluster.sumCounter("archive_snapshot_failures")).isPositive();
          assertAccepts(cluster, cluster.listActive().getFirst());
          failing.set(false);
        });
  }

  /** With {@code scale} 1, the backlog of a stall exceeds a whole disk. */
  @ParameterizedTest
  @CsvSource({
    "3, false, 1",
    "3, true, 1",
    "6, true, 1",
    "3, false, 4",
    "3, true, 4",
    "6, false, 1",
    "6, false, 4",
    "6, true, 4"
  })
  void segmentsLeaveRoomForTheSnapshotThatFreesThem(
      int memberCount, boolean restartsWhileFull, int scale) {
    runScript(
        ClusterSettings.of(memberCount)
            .withArchive(new ClusterSettings.Archive(3, scale * (64L << 10)))
            .withSnapshotBytes(scale * 100_000),
        cluster -> {
          cluster
              .listActive()
              .forEach(it -> cluster.getDirectories().limitCapacity(it, scale * 700_000L));
          cluster.runFor(Duration.ofSeconds(1));
          AtomicBoolean failing = failSnapshots(cluster, new IllegalStateException("no snapshot"));
          cluster.getWorkload().start(new Workload.Settings(50, 1, 1, scale * 4000, 0, 0));
          cluster.runFor(Duration.ofSeconds(13));
          SimulatedMember sender = cluster.listActive().getFirst();
          long durableIndex = sender.getStatus().archive().durableIndex();
          cluster.runFor(Duration.ofSeconds(2));
          assertThat(sender.getStatus().archive().durableIndex())
              .isEqualTo(durableIndex)
              .isLessThan(sender.getStatus().orderedIndex());
          failing.set(false);
          if (!restartsWhileFull) {
            cluster.runFor(Duration.ofSeconds(15));
            assertAccepts(cluster, sender);
          }
          assertRestartKeepsDeliveries(cluster);
        });
  }

  @Test
  void snapshotFreesASegmentThatFillsTheDiskBeforeItsSizeLimit() {
    runScript(
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 64 << 20)),
        cluster -> {
          cluster.listActive().forEach(it -> cluster.getDirectories().limitCapacity(it, 2_000_000));
          SimulatedMember sender = cluster.listActive().getFirst();
          for (int count = 0; count < 100; count++) {
            long sequence = sender.send(new SeededRandom(count).nextBytes(50_000));
            awaitCondition(cluster, () -> sender.getAcceptedSequence() >= sequence, TIMEOUT);
          }
          assertThat(cluster.sumCounter("archive_failures")).isZero();
          assertRestartKeepsDeliveries(cluster);
        });
  }

  @ParameterizedTest
  @CsvSource({"400", "900", "1800"})
  void restartNeedsSpaceForOneSnapshotBesideTheOldSegment(int pauseMillis) {
    runScript(
        ClusterSettings.of(3)
            .withArchive(new ClusterSettings.Archive(3, 64 << 20))
            .withSnapshotBytes(400_000),
        cluster -> {
          cluster.listActive().getFirst().send(new SeededRandom(1).nextBytes(900_000));
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, cluster.listRunning());

          List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));
          members.forEach(it -> cluster.getFaults().fillDisk(it, 600_000, RestartScripts.FOREVER));
          awaitCondition(
              cluster,
              () -> members.stream().anyMatch(it -> it.getApplication().getLastIndex() > 0),
              TIMEOUT);
          SimulatedMember late =
              members.stream()
                  .filter(it -> it.getApplication().getLastIndex() == 0)
                  .toList()
                  .getLast();
          cluster.getFaults().pause(late, Duration.ofMillis(pauseMillis));

          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
        });
  }

  @Test
  void slotsThatEachFillMostOfTheDiskAreArchivedOneAtATime() {
    runScript(
        withFrequentSnapshots(3),
        cluster -> {
          cluster.listActive().forEach(it -> cluster.getDirectories().limitCapacity(it, 400_000));
          SimulatedMember sender = cluster.listActive().getFirst();
          for (int count = 0; count < 3; count++) {
            long sequence = sender.send(new SeededRandom(count).nextBytes(250_000));
            awaitCondition(cluster, () -> sender.getAcceptedSequence() >= sequence, TIMEOUT);
          }
          assertThat(cluster.sumCounter("archive_snapshots")).isLessThan(30);
        });
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 2", "9, 1, 3", "9, 5, 5", "9, 9, 7"})
  void defaultIsOneArchivePerHostWithinLimits(int memberCount, int hostCount, int expectedCount) {
    var archive = new ClusterSettings.Archive(MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS, 1 << 20);
    Scripts.assertPasses(
        1,
        ClusterSettings.of(memberCount).withHostCount(hostCount).withArchive(archive),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(3));
          List<SimulatedMember> archiving = listArchiving(cluster);
          assertThat(archiving).hasSize(expectedCount);
          assertThat(archiving.stream().map(it -> it.getSelf().host()).distinct())
              .hasSize(Math.min(hostCount, expectedCount));
        });
  }

  private static ClusterSettings withFrequentSnapshots(int memberCount) {
    return ClusterSettings.of(memberCount).withArchive(new ClusterSettings.Archive(3, 64 << 10));
  }

  private static void onSnapshot(Cluster cluster, Consumer<SimulatedMember> action) {
    cluster.addObserver(
        (milestone, member) -> {
          if (milestone == Milestone.SNAPSHOT_TAKEN) {
            action.accept(member);
          }
        });
  }

  /** Makes {@code takeSnapshot} throw {@code failure} for as long as the result is true. */
  private static AtomicBoolean failSnapshots(Cluster cluster, Throwable failure) {
    AtomicBoolean failing = new AtomicBoolean(true);
    onSnapshot(
        cluster,
        _ -> {
          if (failing.get() && failure instanceof Error error) {
            throw error;
          } else if (failing.get()) {
            throw (RuntimeException) failure;
          }
        });
    return failing;
  }

  private static void assertAccepts(Cluster cluster, SimulatedMember sender) {
    long sequence = sender.send(new byte[16]);
    assertThat(sequence).isPositive();
    cluster.runFor(Duration.ofMillis(500));
    assertThat(sender.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
  }

  private static void assertRestartKeepsDeliveries(Cluster cluster) {
    losePower(cluster, cluster.listRunning());
    List<SimulatedMember> members = List.copyOf(cluster.getMembers());
    long deliveredIndex =
        members.stream().mapToLong(it -> it.getApplication().getLastIndex()).max().orElseThrow();
    SimulatedMember restarted = restart(cluster, members).getFirst();
    awaitCondition(cluster, () -> cluster.listActive().size() == members.size(), TIMEOUT);
    assertThat(restarted.getStatus().archive().restart().orElseThrow().recoveredIndex())
        .isGreaterThanOrEqualTo(deliveredIndex);
  }
}
