package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.awaitFullArchive;
import static org.baton.simulator.RestartScripts.forceRestart;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.baton.api.MessagePosition;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionException.Reason;
import org.baton.api.SubscriptionStart;
import org.baton.core.platform.Release;
import org.baton.core.state.Setting;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a subscriber from {@code oldest} starts, and whether it does. */
class SubscriberStartTest {
  private static final Duration PERIOD = Duration.ofSeconds(3);
  private static final Release LEVEL_2 = new Release("old", 1, 2);
  private static final ClusterSettings ONE_ARCHIVE =
      ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(1, 1 << 20));
  private static final ClusterSettings TWO_ARCHIVES =
      ClusterSettings.of(5).withArchive(new ClusterSettings.Archive(2, 1 << 20));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsAfterTheGapThatFollowsAFormerArchive(boolean failsReads) {
    runScript(
        ClusterSettings.of(4).withArchive(new ClusterSettings.Archive(3, 32 << 10, 256 << 10)),
        cluster -> {
          SimulatedMember former = listArchiving(cluster).getLast();
          drainHost(cluster, former);
          cluster.runFor(Duration.ofSeconds(30));
          cluster.getWorkload().stop();
          cluster.runFor(PERIOD);
          cluster.getDirectories().getFiles(former).setFailsReads(failsReads);

          assertThat(readFromOldest(cluster)).isGreaterThan(1);

          cluster.getDirectories().getFiles(former).setFailsReads(false);
        });
  }

  @Test
  void reportsAnAbsentHolderAfterAForcedRestartAndReadsFromItOnceItRuns() {
    runScript(
        TWO_ARCHIVES,
        cluster -> {
          SimulatedMember holder = forceRestartWithoutHolder(cluster);

          SubscriptionException failure = awaitFailure(cluster);
          assertThat(failure.getReason()).isEqualTo(Reason.HISTORY_UNAVAILABLE);
          assertThat(failure).hasMessageContaining(holder.getSelf().address());
          assertThat(failure.getIndex()).isEqualTo(getLastIndex(cluster) + 1);

          SimulatedMember returned = cluster.getFaults().restart(holder);
          awaitCondition(cluster, returned::isActive, TIMEOUT);
          cluster.runFor(PERIOD);
          assertThat(returned.isArchiveMember()).isFalse();
          assertThat(readFromOldest(cluster)).isEqualTo(1);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void doesNotSkipHistoryThatOnlyACrashedArchiveHolds(int level) {
    runScript(
        ONE_ARCHIVE.withRelease(new Release("test", 1, level)),
        cluster -> {
          SimulatedMember holder = crashOnlyHolder(cluster);

          for (var start : List.of(SubscriptionStart.oldest(), SubscriptionStart.atIndex(1))) {
            SubscriptionException failure = awaitFailure(cluster, start);
            assertThat(failure.getReason()).isEqualTo(Reason.HISTORY_UNAVAILABLE);
            assertThat(failure).hasMessageContaining(holder.getSelf().address());
            assertThat(failure.getIndex()).isGreaterThan(1);
          }

          SimulatedMember returned = cluster.getFaults().restart(holder);
          awaitCondition(cluster, returned::isActive, TIMEOUT);
          cluster.runFor(PERIOD);
          assertThat(readFromOldest(cluster)).as("first index once the holder runs").isEqualTo(1);
        });
  }

  @Test
  void readsFromAHolderThatReturnsAtAnotherAddress() {
    runScript(
        ONE_ARCHIVE,
        cluster -> {
          SimulatedMember moved = cluster.getDirectories().moveMember(crashOnlyHolder(cluster));
          awaitCondition(cluster, moved::isActive, TIMEOUT);
          cluster.runFor(PERIOD);

          assertThat(moved.isArchiveMember()).isFalse();
          assertThat(readFromOldest(cluster)).isEqualTo(1);
        });
  }

  @Test
  void readsFromAMovedHolderWhoseFormerAddressAnotherMemberHas() {
    runScript(
        ONE_ARCHIVE,
        cluster -> {
          SimulatedMember holder = crashOnlyHolder(cluster);
          SimulatedMember moved = cluster.getDirectories().joinWithClone(holder);
          awaitCondition(cluster, moved::isActive, TIMEOUT);
          cluster.getDirectories().emptyDirectory(holder);
          awaitCondition(cluster, cluster.getFaults().restart(holder)::isActive, TIMEOUT);
          cluster.runFor(PERIOD);

          assertThat(moved.isArchiveMember()).isFalse();
          assertThat(readFromOldest(cluster)).isEqualTo(1);
        });
  }

  @Test
  void startsAlthoughACurrentArchiveCannotReadItsHistory() {
    runScript(
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 32 << 10, 256 << 10)),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(20));
          cluster.getWorkload().stop();
          cluster.runFor(PERIOD);
          var files = cluster.getDirectories().getFiles(listArchiving(cluster).getLast());
          files.setFailsReads(true);

          assertThat(readFromOldest(cluster)).isGreaterThan(1);

          files.setFailsReads(false);
        });
  }

  @Test
  void doesNotSkipHistoryThatOnlyAnUnreadableDiskHolds() {
    runScript(
        ONE_ARCHIVE,
        cluster -> {
          SimulatedMember returned = cluster.getFaults().restart(crashOnlyHolder(cluster));
          awaitCondition(cluster, returned::isActive, TIMEOUT);
          cluster.getDirectories().getFiles(returned).setFailsReads(true);

          for (var start : List.of(SubscriptionStart.oldest(), SubscriptionStart.atIndex(1))) {
            assertThat(awaitFailure(cluster, start))
                .hasMessageContainingAll("HISTORY_UNAVAILABLE", "cannot read its archive");
          }

          cluster.getDirectories().getFiles(returned).setFailsReads(false);
        });
  }

  @Test
  void startsAlthoughTheDiskOfAFormerArchiveHangs() {
    runScript(
        ClusterSettings.of(4).withArchive(new ClusterSettings.Archive(3, 32 << 10, 256 << 10)),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(10));
          SimulatedMember hung = listArchiving(cluster).getLast();
          cluster.getFaults().hangDisk(hung, TIMEOUT.multipliedBy(4));
          awaitCondition(cluster, () -> !listArchiving(cluster).contains(hung), TIMEOUT);
          cluster.runFor(Duration.ofSeconds(20));
          cluster.getWorkload().stop();
          cluster.runFor(PERIOD);

          assertThat(hung.isActive()).isTrue();
          assertThat(readFromOldest(cluster)).isGreaterThan(1);
          assertThat(awaitFailure(cluster, SubscriptionStart.atIndex(1)))
              .hasMessageContainingAll("HISTORY_TRIMMED", "cannot read its archive");
        });
  }

  @Test
  void doesNotSkipHistoryThatOnlyAHungDiskHolds() {
    runScript(
        ONE_ARCHIVE,
        cluster -> {
          SimulatedMember returned = cluster.getFaults().restart(crashOnlyHolder(cluster));
          awaitCondition(cluster, returned::isActive, TIMEOUT);
          Duration hangDuration = TIMEOUT.multipliedBy(2);
          cluster.getFaults().hangDisk(returned, hangDuration);
          // Otherwise the backfill copies the history, because its reads ignore a simulated hang.
          cluster.getDirectories().getFiles(returned).setFailsReads(true);

          for (var start : List.of(SubscriptionStart.oldest(), SubscriptionStart.atIndex(1))) {
            assertThat(awaitFailure(cluster, start))
                .hasMessageContainingAll("HISTORY_UNAVAILABLE", "a read has run for over 4 s");
          }

          cluster.getDirectories().getFiles(returned).setFailsReads(false);
          cluster.runFor(hangDuration);
          assertThat(readFromOldest(cluster)).isEqualTo(1);
        });
  }

  /** The restart shows that the evidence of the deletion is in the directory. */
  @Test
  void startsAfterWhatTheRetentionHasDeletedAlthoughAnArchiveIsDown() {
    runScript(
        ClusterSettings.of(4).withArchive(new ClusterSettings.Archive(3, 32 << 10, 256 << 10)),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(20));
          cluster.getWorkload().stop();
          SimulatedMember crashed = listArchiving(cluster).getLast();
          cluster.getFaults().crash(crashed, false);
          cluster.runFor(PERIOD.multipliedBy(2));
          ForeignHistoryTest.restartRunningMembers(cluster);
          cluster.runFor(PERIOD);

          assertThat(readFromOldest(cluster)).isGreaterThan(1);
          assertThat(awaitFailure(cluster, SubscriptionStart.atIndex(1)))
              .hasMessageContainingAll("HISTORY_TRIMMED", crashed.getSelf().address());
        });
  }

  @Test
  void reportsThatAForcedRestartAtLevel2HasNotRecordedTheHoldersAndFindsOneThatRuns() {
    runScript(
        TWO_ARCHIVES.withRelease(LEVEL_2),
        cluster -> {
          SimulatedMember holder = forceRestartWithoutHolder(cluster);

          assertThat(awaitFailure(cluster).getReason()).isEqualTo(Reason.HISTORY_UNAVAILABLE);

          SimulatedMember returned = cluster.getFaults().restart(holder);
          awaitCondition(cluster, returned::isActive, TIMEOUT);
          cluster.runFor(PERIOD);
          assertThat(returned.isArchiveMember()).isFalse();
          assertThat(readFromOldest(cluster)).isEqualTo(1);
        });
  }

  @Test
  void readsTheFirstGenerationAfter32Restarts() {
    runScript(
        3,
        cluster -> {
          restart32Times(cluster);

          assertThat(readFromOldest(cluster)).isEqualTo(1);
        });
  }

  @Test
  void reportsAGenerationThatLevel2NoLongerLists() {
    runScript(
        RestartScripts.createSettings(3).withRelease(LEVEL_2),
        cluster -> {
          MessagePosition position = awaitNextPosition(cluster);
          restart32Times(cluster);

          assertThat(awaitFailure(cluster).getReason()).isEqualTo(Reason.HISTORY_UNAVAILABLE);
          assertThat(awaitFailure(cluster, SubscriptionStart.after(position)))
              .returns(Reason.HISTORY_UNAVAILABLE, SubscriptionException::getReason)
              .returns(getLastIndex(cluster) + 1, SubscriptionException::getIndex);
        });
  }

  @Test
  void movesFromADrainedArchiveWithoutAViewChange() {
    runScript(
        ONE_ARCHIVE,
        cluster -> {
          Subscription subscription = subscribeFromOldest(cluster);
          cluster.await(subscription.whenStarted());

          drainHost(cluster, listArchiving(cluster).getFirst());

          assertThat(subscription.getStatus().source())
              .contains(listArchiving(cluster).getFirst().getSelf().address());
          subscription.close();
        });
  }

  @Test
  void startsAlthoughEachConnectTakes2Seconds() {
    runScript(
        3,
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(PERIOD);
          cluster.getReaders().setRoundTripTime(Duration.ofSeconds(2));

          assertThat(readFromOldest(cluster)).isEqualTo(1);
        });
  }

  /** The dead seed may be the subscriber's own group, so it keeps trying. */
  @Test
  void statusNamesTheRefusalAlthoughASeedIsDown() {
    runScript(
        4,
        cluster -> {
          List<SimulatedMember> seeds = cluster.listActive();
          cluster.getFaults().crash(seeds.getLast(), false);
          Subscription subscription =
              cluster
                  .getReaders()
                  .subscribe(seeds, SubscriptionStart.after(new MessagePosition(1234, 1, 1234, 1)));
          cluster.runFor(PERIOD);

          for (int count = 0; count < 100; count++) {
            cluster.runFor(Duration.ofMillis(100));
            assertThat(subscription.getStatus().problem()).contains("not from this group");
          }
          assertThat(subscription.whenTerminated()).isNotDone();
          subscription.close();
        });
  }

  /** Returns the former archive member, whose successor has copied nothing from it. */
  private static SimulatedMember crashOnlyHolder(Cluster cluster) {
    cluster.runFor(PERIOD);
    SimulatedMember holder = listArchiving(cluster).getFirst();
    var drain = new Setting.HostDrain(holder.getSelf().host(), true);
    assertThat(SettingScripts.requestSetting(cluster, holder, drain)).isEmpty();
    awaitCondition(cluster, () -> !listArchiving(cluster).contains(holder), TIMEOUT);
    cluster.getFaults().crash(holder, false);
    cluster.runFor(PERIOD);
    cluster.getWorkload().stop();
    cluster.runFor(PERIOD);
    return holder;
  }

  /** Returns the position of the next message that the leader delivers. */
  static MessagePosition awaitNextPosition(Cluster cluster) {
    var position = new CompletableFuture<MessagePosition>();
    Scripts.getLeader(cluster)
        .getApplication()
        .setMessageObserver(message -> position.complete(message.position()));
    return cluster.await(position);
  }

  /** Returns the crashed member whose directory is the last with the history before the restart. */
  private static SimulatedMember forceRestartWithoutHolder(Cluster cluster) {
    cluster.runFor(PERIOD);
    cluster.getWorkload().stop();
    cluster.runFor(PERIOD);
    List<SimulatedMember> archives = listArchiving(cluster);
    List<SimulatedMember> others = listOthers(cluster, archives);
    losePower(cluster, cluster.listRunning());
    SimulatedMember founder =
        forceRestart(cluster, restart(cluster, List.of(archives.getLast(), others.getFirst())));
    awaitCondition(cluster, founder::isActive, TIMEOUT);
    restart(cluster, others.subList(1, others.size()));
    awaitCondition(cluster, () -> cluster.listActive().size() == 4, TIMEOUT);
    drainHost(cluster, founder);
    cluster.getFaults().crash(founder, false);
    cluster.runFor(PERIOD);
    return archives.getFirst();
  }

  private static void restart32Times(Cluster cluster) {
    cluster.getWorkload().stop();
    cluster.runFor(PERIOD);
    for (int i = 0; i < 32; i++) {
      restartAll(cluster);
    }
  }

  private static void drainHost(Cluster cluster, SimulatedMember member) {
    assertThat(
            SettingScripts.requestSetting(
                cluster, member, new Setting.HostDrain(member.getSelf().host(), true)))
        .isEmpty();
    awaitCondition(cluster, () -> !listArchiving(cluster).contains(member), TIMEOUT);
    awaitFullArchive(cluster);
    cluster.runFor(PERIOD);
  }

  /** Reads up to the last message of an idle group, and returns the first index. */
  private static long readFromOldest(Cluster cluster) {
    Subscription subscription = subscribeFromOldest(cluster);
    CompletableFuture<Long> firstIndex =
        subscription.whenStarted().thenApply(_ -> subscription.getStatus().consumedIndex() + 1);
    cluster.runUntil(
        () -> subscription.getStatus().consumedIndex() == getLastIndex(cluster), TIMEOUT);
    assertThat(subscription.getStatus().consumedIndex())
        .as("%s", subscription.getStatus())
        .isPositive()
        .isEqualTo(getLastIndex(cluster));
    subscription.close();
    return firstIndex.resultNow();
  }

  private static SubscriptionException awaitFailure(Cluster cluster) {
    return awaitFailure(cluster, SubscriptionStart.oldest());
  }

  static SubscriptionException awaitFailure(Cluster cluster, SubscriptionStart start) {
    CompletableFuture<Void> result =
        cluster.getReaders().subscribe(cluster.listActive(), start).whenTerminated();
    awaitCondition(cluster, "the failure of the subscriber", result::isDone, TIMEOUT);
    return (SubscriptionException) result.exceptionNow();
  }

  private static Subscription subscribeFromOldest(Cluster cluster) {
    // A holder among the seeds could be asked although no member names it.
    return cluster.getReaders().subscribe(listArchiving(cluster), SubscriptionStart.oldest());
  }

  private static long getLastIndex(Cluster cluster) {
    return Scripts.getLeader(cluster).getApplication().getLastIndex();
  }
}
