package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionStart;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.SimulatedSubscriber;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.NodeDisk;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.api.Test;

/**
 * Subscribers start at one position, 5 s behind a stream of 3 MB/s. An archive has the last 4 MiB
 * in memory. One that reads a batch of 2 MiB in 200 ms has 3.5 times the live rate.
 */
class LaggingSubscribersTest {
  private static final int MESSAGES_PER_SECOND = 300;
  private static final Workload.Settings LOAD =
      new Workload.Settings(MESSAGES_PER_SECOND, 1, 1, 40_000, 0, 0);
  private static final Duration DISK_LATENCY = Duration.ofMillis(200);
  private static final long INITIAL_LAG_MESSAGE_COUNT = 5L * MESSAGES_PER_SECOND;
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(3);
  private static final Duration CATCH_UP_TIME = Duration.ofSeconds(10);
  private static final ClusterSettings SETTINGS =
      ClusterSettings.of(3)
          .withBuffers(8 << 20, 32 << 20)
          .withArchive(new ClusterSettings.Archive(1, 8 << 20));

  @Test
  void oneSubscriberCatchesUp() {
    assertCatchesUp(1, DISK_LATENCY);
  }

  @Test
  void fourSubscribersCatchUpOnADiskWithFourTimesTheRate() {
    assertCatchesUp(4, DISK_LATENCY.dividedBy(4));
  }

  @Test
  void fourSubscribersCatchUp() {
    assertCatchesUp(4, DISK_LATENCY);
  }

  /** They are further apart than the archive's last reads reach. */
  @Test
  void fourSubscribersAtDifferentPositionsConverge() {
    RestartScripts.runScript(
        SETTINGS,
        cluster -> {
          startLoad(cluster, RestartScripts.listArchiving(cluster), DISK_LATENCY);
          List<SimulatedSubscriber> subscribers = new ArrayList<>();
          for (int index = 0; index < 4; index++) {
            saveState(cluster);
            subscribers.add(cluster.getReaders().startSubscriber());
            subscribers.getLast().stopFor(Duration.ofSeconds(3L * (4 - index)));
            cluster.runFor(Duration.ofSeconds(2));
          }

          awaitCatchUp(
              cluster,
              () ->
                  subscribers.stream()
                      .mapToLong(SimulatedSubscriber::getLastIndex)
                      .min()
                      .orElseThrow(),
              Duration.ofSeconds(35));
        });
  }

  /** One of the three archives reads at about the live rate. */
  @Test
  void subscriberLeavesASlowArchive() {
    RestartScripts.runScript(
        SETTINGS.withArchive(new ClusterSettings.Archive(3, 64 << 20)),
        cluster -> {
          SimulatedMember slow = RestartScripts.listArchiving(cluster).getLast();
          startLoad(cluster, List.of(slow), Duration.ofMillis(450));
          cluster.runFor(Duration.ofSeconds(5));
          Subscription subscription =
              cluster.getReaders().subscribe(List.of(slow), SubscriptionStart.atIndex(1));
          cluster.await(subscription.whenStarted());
          assertThat(subscription.getStatus().source()).contains(slow.getSelf().address());

          awaitCatchUp(cluster, () -> subscription.getStatus().consumedIndex(), CATCH_UP_TIME);
          subscription.close();
        });
  }

  @Test
  void nearSubscriberFollowsAStreamOf15MegabytesPerSecond() {
    assertFollowsStream(Duration.ZERO);
  }

  @Test
  void distantSubscriberFollowsAStreamOf15MegabytesPerSecond() {
    assertFollowsStream(Duration.ofMillis(200));
  }

  /** The subscriber's link has no limit. After 6 s, its lag must be below 1 s. */
  private static void assertFollowsStream(Duration roundTripTime) {
    int messagesPerSecond = 150;
    var lagMessageCount = new AtomicLong();
    RestartScripts.runScript(
        ClusterSettings.of(2)
            .withBuffers(32 << 20, 512 << 20)
            .withArchive(new ClusterSettings.Archive(1, 256 << 20)),
        cluster -> {
          cluster.getWorkload().stop();
          cluster.getReaders().setRoundTripTime(roundTripTime);
          Subscription subscription =
              cluster.getReaders().subscribe(cluster.listActive(), SubscriptionStart.live());
          cluster.await(subscription.whenStarted());
          SeededRandom random = cluster.getWorld().splitRandom();
          for (int i = 0; i < 6 * messagesPerSecond; i++) {
            cluster.listActive().getFirst().send(random.nextBytes(100_000));
            cluster.runFor(Duration.ofSeconds(1).dividedBy(messagesPerSecond));
          }
          // A subscriber that has failed or stalled would be another bug.
          long consumedIndex = subscription.getStatus().consumedIndex();
          assertThat(consumedIndex).isGreaterThan(2L * messagesPerSecond);
          lagMessageCount.set(getDeliveredIndex(cluster) - consumedIndex);
          subscription.close();
        });
    assertThat(lagMessageCount.get()).as("lag in messages").isLessThan(messagesPerSecond);
  }

  /** Asserts the lags only after the run has passed all of its other checks. */
  private static void assertCatchesUp(int subscriberCount, Duration diskLatency) {
    List<Long> lagMessageCounts = new ArrayList<>();
    RestartScripts.runScript(
        SETTINGS,
        cluster -> lagMessageCounts.addAll(measureLags(cluster, subscriberCount, diskLatency)));
    assertThat(lagMessageCounts)
        .filteredOn(it -> it > MESSAGES_PER_SECOND)
        .as("subscribers that lag by over 1 s")
        .isEmpty();
  }

  private static List<Long> measureLags(
      Cluster cluster, int subscriberCount, Duration diskLatency) {
    startLoad(cluster, RestartScripts.listArchiving(cluster), diskLatency);
    saveState(cluster);
    long startIndex = getDeliveredIndex(cluster);
    Scripts.awaitCondition(
        cluster,
        "the initial lag",
        () -> getDeliveredIndex(cluster) > startIndex + INITIAL_LAG_MESSAGE_COUNT,
        RestartScripts.TIMEOUT);
    List<SimulatedSubscriber> subscribers =
        Stream.generate(cluster.getReaders()::startSubscriber).limit(subscriberCount).toList();

    cluster.runFor(CATCH_UP_TIME);

    // A subscriber that has failed or stalled would be another bug.
    assertThat(subscribers)
        .allMatch(
            it ->
                it.findFailure().isEmpty()
                    && it.getLastIndex() > startIndex + INITIAL_LAG_MESSAGE_COUNT);
    return subscribers.stream().map(it -> getDeliveredIndex(cluster) - it.getLastIndex()).toList();
  }

  private static void startLoad(
      Cluster cluster, List<SimulatedMember> slowArchives, Duration diskLatency) {
    cluster.forbidEvictions();
    for (SimulatedMember archive : slowArchives) {
      NodeDisk disk = RestartScripts.getDisk(cluster, archive);
      disk.setUsualLatencyMillis(0.1);
      disk.setExtraLatencyNanos(diskLatency.toNanos());
    }
    cluster.getWorkload().start(LOAD);
    cluster.runFor(WARM_UP_TIME);
  }

  private static void saveState(Cluster cluster) {
    cluster.getReaders().saveStates(1);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getReaders().saveStates(0);
  }

  private static void awaitCatchUp(Cluster cluster, LongSupplier consumedIndex, Duration timeout) {
    Scripts.awaitCondition(
        cluster,
        "a lag below 1 s",
        () -> getDeliveredIndex(cluster) - consumedIndex.getAsLong() < MESSAGES_PER_SECOND,
        timeout);
  }

  private static long getDeliveredIndex(Cluster cluster) {
    return Scripts.getLeader(cluster).getApplication().getLastIndex();
  }
}
