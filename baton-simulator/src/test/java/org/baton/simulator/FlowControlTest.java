package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.api.Refusal;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The window in whole groups. All times are virtual. */
final class FlowControlTest {
  private static final Duration FOREVER = Duration.ofHours(1);

  private static ClusterSettings createSettings(int memberCount) {
    return ClusterSettings.of(memberCount).withBuffers(32 << 20, 1 << 30);
  }

  /** Offers {@code countPerMilli} messages every millisecond, and ignores refusals. */
  private static void scheduleLoad(
      Cluster cluster, SimulatedMember sender, int countPerMilli, int payloadBytes, int seconds) {
    cluster.forbidEvictions();
    cluster.getWorkload().stop();
    for (int millis = 0; millis < 1000 * seconds; millis++) {
      cluster.schedule(
          MILLISECONDS.toNanos(millis),
          () -> {
            for (int count = 0; count < countPerMilli; count++) {
              sender.send(new byte[payloadBytes]);
            }
          });
    }
  }

  private static long countDeliveries(Cluster cluster, SimulatedMember member, int seconds) {
    long startIndex = member.getApplication().getLastIndex();
    cluster.runFor(Duration.ofSeconds(seconds));
    return member.getApplication().getLastIndex() - startIndex;
  }

  private static Duration takeMaxLatency(SimulatedMember member) {
    return Duration.ofNanos(member.getApplication().takeMaxLatencyNanos());
  }

  @Test
  void tinyMessagesAtTenTimesTheCapacityNeitherQueueLongNorDelayAQuietSender() {
    Scripts.assertPasses(
        1,
        createSettings(5),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          members.forEach(
              it -> cluster.getFaults().slowConsumer(it, Duration.ofNanos(500_000), FOREVER));
          SimulatedMember quiet = members.getLast();
          long[] maxQuietNanos = {0};
          quiet
              .getApplication()
              .setMessageObserver(
                  message -> {
                    if (message.sender().equals(quiet.getSelf())) {
                      long sentNanos = message.payload().getLong(message.payload().position());
                      maxQuietNanos[0] =
                          Math.max(maxQuietNanos[0], cluster.getWorld().getNanos() - sentNanos);
                    }
                  });
          members.subList(0, 2).forEach(it -> scheduleLoad(cluster, it, 10, 8, 12));
          cluster.runFor(Duration.ofSeconds(3));

          long startIndex = quiet.getApplication().getLastIndex();
          for (int count = 0; count < 450; count++) {
            assertThat(quiet.send(new byte[8])).isPositive();
            cluster.runFor(Duration.ofMillis(20));
          }

          assertThat(quiet.getApplication().getLastIndex() - startIndex)
              .as("deliveries, of a capacity of 18,000")
              .isGreaterThan(17_000);
          assertThat(Duration.ofNanos(maxQuietNanos[0]))
              .isBetween(Duration.ofMillis(1), Duration.ofMillis(300));
          assertThat(takeMaxLatency(quiet)).isLessThan(Duration.ofSeconds(6));
        });
  }

  @ParameterizedTest
  @CsvSource({"20, 20, 2", "9, 3, 1", "21, 21, 7", "20, 10, 3", "14, 6, 2"})
  void slowThirdOfTheHostsDelaysNobody(int memberCount, int hostCount, int slowHostCount) {
    Scripts.assertPasses(
        1,
        createSettings(memberCount).withHostCount(hostCount),
        cluster -> {
          SimulatedMember sender = cluster.getMembers().getFirst();
          cluster.getMembers().stream()
              .filter(it -> it.getIndex() % hostCount >= hostCount - slowHostCount)
              .forEach(
                  it ->
                      cluster
                          .getFaults()
                          .slowConsumer(it, Duration.ofMillis(3), Duration.ofSeconds(4)));
          scheduleLoad(cluster, sender, 1, 100, 4);

          assertThat(countDeliveries(cluster, sender, 4)).isGreaterThan(3950);
          assertThat(takeMaxLatency(sender)).isLessThan(Duration.ofMillis(50));
        });
  }

  /** The three members need as long again to catch up, and count toward the pace meanwhile. */
  @Test
  void membersThatResumeFarBehindDoNotStopTheSenders() {
    Scripts.assertPasses(
        1,
        createSettings(9),
        cluster -> {
          SimulatedMember sender = Scripts.getLeader(cluster);
          for (SimulatedMember member : Scripts.listOrdinary(cluster).subList(0, 3)) {
            cluster.getFaults().slowConsumer(member, Duration.ofNanos(500_000), FOREVER);
            cluster.getFaults().blockConsumer(member, Duration.ofSeconds(3));
          }
          scheduleLoad(cluster, sender, 1, 100, 7);

          assertThat(countDeliveries(cluster, sender, 7)).isGreaterThan(6950);
          assertThat(takeMaxLatency(sender)).isLessThan(Duration.ofMillis(50));
        });
  }

  /** The sender gets every block, and so every credit in the log, 2 s late. */
  @Test
  void senderThatExecutesLateKeepsItsRate() {
    Scripts.assertPasses(
        1,
        createSettings(9),
        cluster -> {
          SimulatedMember sender = Scripts.listOrdinary(cluster).getLast();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setBulkDelay(sender.getIndex(), MILLISECONDS.toNanos(2000));
          scheduleLoad(cluster, sender, 1, 4000, 8);
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(countDeliveries(cluster, Scripts.getLeader(cluster), 3)).isGreaterThan(2850);
          network.setBulkDelay(sender.getIndex(), 0);
        });
  }

  /** The applications are idle, so the floor of the window must not drop. */
  @Test
  void fsyncLongerThanTheTargetDelayDoesNotReduceTheRate() {
    Scripts.assertPasses(
        1,
        createSettings(5).withArchive(new ClusterSettings.Archive(3, 8 << 20)),
        cluster -> {
          SimulatedMember sender = Scripts.listOrdinary(cluster).getLast();
          for (SimulatedMember member : cluster.getMembers()) {
            cluster.getFaults().slowDisk(member, Duration.ofMillis(500), Duration.ofSeconds(12));
          }
          scheduleLoad(cluster, sender, 1, 100, 12);
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(countDeliveries(cluster, sender, 10)).isGreaterThan(9000);
        });
  }

  /** Blocks take far longer than the round trips of control frames suggest, as on busy machines. */
  @Test
  void windowFollowsALatencyThatRoundTripsDoNotShow() {
    Scripts.assertPasses(
        1,
        createSettings(5),
        cluster -> {
          SimulatedMember sender = Scripts.listOrdinary(cluster).getLast();
          setBulkDelay(cluster, 70);
          scheduleLoad(cluster, sender, 2, 8000, 7);
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(countDeliveries(cluster, sender, 2)).isGreaterThan(3800);
        });
  }

  /** The load is 8 MB/s, which the smallest window carries only with a latency below 130 ms. */
  @ParameterizedTest
  @ValueSource(ints = {20, 50})
  void windowFollowsAHigherNetworkDelay(int delayMillis) {
    Scripts.assertPasses(
        1,
        createSettings(5).withArchive(new ClusterSettings.Archive(3, 8 << 20)),
        cluster -> {
          SimulatedMember sender = Scripts.listOrdinary(cluster).getLast();
          scheduleLoad(cluster, sender, 1, 8000, 16);
          cluster.runFor(Duration.ofSeconds(2));
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(
                  new NetworkConditions(
                      MILLISECONDS.toNanos(delayMillis), 0, 1_000_000_000, 0, 0, 0, true));
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(countDeliveries(cluster, sender, 4)).isGreaterThan(3800);
        });
  }

  /** The load is 16 MB/s. The first window is filled before any message is accepted. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30, 120})
  void windowGrowsFromASaturatedStartOnNoisyHosts(int delayMillis) {
    Scripts.assertPasses(
        1,
        createSettings(9).withArchive(new ClusterSettings.Archive(3, 8 << 20)),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          setBulkDelay(cluster, delayMillis);
          for (SimulatedMember member : members.subList(0, 6)) {
            cluster.getFaults().starve(member, Duration.ofMillis(50), Duration.ofSeconds(10));
          }
          members.subList(5, 9).forEach(it -> scheduleLoad(cluster, it, 1, 4000, 10));
          cluster.runFor(Duration.ofSeconds(7));

          assertThat(countDeliveries(cluster, members.getLast(), 3)).isGreaterThan(11_000);
        });
  }

  /** The applications take 2,000 of the 3,000 messages a second, so the window is always filled. */
  @ParameterizedTest
  @ValueSource(ints = {45, 100})
  void windowOfAnOverloadedGroupFollowsTheLatencyInBothDirections(int delayMillis) {
    Scripts.assertPasses(
        1,
        createSettings(5),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          SimulatedMember quiet = members.getLast();
          members.forEach(
              it -> cluster.getFaults().slowConsumer(it, Duration.ofNanos(500_000), FOREVER));
          members.subList(0, 3).forEach(it -> scheduleLoad(cluster, it, 1, 8000, 20));
          cluster.runFor(Duration.ofSeconds(3));

          setBulkDelay(cluster, delayMillis);
          cluster.runFor(Duration.ofSeconds(5));
          assertThat(countDeliveries(cluster, quiet, 3)).isGreaterThan(5500);

          setBulkDelay(cluster, 0);
          cluster.runFor(Duration.ofSeconds(8));
          var isDelivered = new AtomicBoolean();
          quiet
              .getApplication()
              .setMessageObserver(
                  it -> isDelivered.compareAndSet(false, it.sender().equals(quiet.getSelf())));
          quiet.send(new byte[8]);
          Scripts.awaitCondition(cluster, isDelivered::get, Duration.ofMillis(200));
        });
  }

  /** The first reports after the change are late by a round trip, which lowers the floor. */
  @Test
  void windowRecoversFromASuddenlyLongRoundTrip() {
    Scripts.assertPasses(
        1,
        createSettings(5),
        cluster -> {
          SimulatedMember sender = Scripts.listOrdinary(cluster).getLast();
          Scripts.setRoundTrip(cluster, Duration.ofMillis(400));
          scheduleLoad(cluster, sender, 1, 100, 30);
          cluster.runFor(Duration.ofSeconds(24));

          assertThat(countDeliveries(cluster, sender, 5)).isGreaterThan(4500);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 320})
  void riseOfTheRoundTripDoesNotThrottleALightLoad(int roundTripMillis) {
    Scripts.assertPasses(
        1,
        createSettings(6).withArchive(new ClusterSettings.Archive(3, 8 << 20)),
        cluster -> {
          cluster.getWorkload().stop();
          SimulatedMember sender = Scripts.listOrdinary(cluster).getLast();
          for (int millis = 0; millis < 12_000; millis += 10) {
            cluster.schedule(
                MILLISECONDS.toNanos(millis),
                () -> assertThat(sender.send(new byte[200])).isPositive());
          }
          cluster.runFor(Duration.ofSeconds(3));
          Scripts.setRoundTrip(cluster, Duration.ofMillis(roundTripMillis));
          cluster.runFor(Duration.ofSeconds(2));

          for (int second = 0; second < 6; second++) {
            assertThat(countDeliveries(cluster, sender, 1)).isGreaterThan(90);
          }
        });
  }

  /** A message of 1 MiB takes 42 ms on a link, and three copies may precede a small one. */
  @Test
  void quietSenderDoesNotWaitBehindAQueueOfLargeMessages() {
    Scripts.assertPasses(
        1,
        createSettings(4),
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().stop();
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(new NetworkConditions(500_000, 0, 25_000_000, 0, 0, 0, true));
          SimulatedMember quiet = cluster.listActive().get(1);
          SimulatedMember large = cluster.listActive().getLast();
          byte[] payload = cluster.getWorld().splitRandom().nextBytes(1 << 20);
          List<Duration> latencies = new ArrayList<>();
          for (int index = 0; index < 200; index++) {
            large.send(payload.clone());
            large.send(payload.clone());
            long startNanos = cluster.getWorld().getNanos();
            long sequence = quiet.send(new byte[100]);
            while (quiet.getAcceptedSequence() < sequence) {
              cluster.runFor(Duration.ofMillis(1));
            }
            latencies.add(Duration.ofNanos(cluster.getWorld().getNanos() - startNanos));
            cluster.runFor(Duration.ofMillis(60));
          }

          assertThat(large.getAcceptedSequence()).isGreaterThan(80);
          assertThat(latencies.subList(100, 200).stream().sorted().toList().get(75))
              .as("the upper quartile, which is 150 ms with a target delay of 500")
              .isLessThan(Duration.ofMillis(126));
        });
  }

  /** The lease lasts 3.5 s, and a new message would wait behind all that was queued in it. */
  @Test
  void queueStopsGrowingWhenNoMajorityAnswersForLongerThanAPause() {
    Scripts.assertPasses(
        1,
        createSettings(4),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          SimulatedMember sender = members.getLast();
          scheduleLoad(cluster, sender, 1, 4000, 10);
          cluster.runFor(Duration.ofSeconds(1));
          members.subList(0, 3).forEach(it -> cluster.getFaults().pause(it, Duration.ofSeconds(1)));
          cluster.runFor(Duration.ofSeconds(3));
          assertThat(sender.send(new byte[8])).as("the sequence after a pause").isGreaterThan(4000);

          cluster.getFaults().partition(members.subList(0, 2), false, Duration.ofSeconds(5));
          cluster.runFor(Duration.ofSeconds(2));
          assertThat(sender.send(new byte[8])).isEqualTo(Refusal.BACKPRESSURE.code());
          assertThat(members.getFirst().send(new byte[8])).as("a quiet sender").isPositive();

          cluster.runFor(Duration.ofSeconds(4));
          assertThat(sender.send(new byte[8])).as("the next sequence").isBetween(5000L, 6600L);
        });
  }

  private static void setBulkDelay(Cluster cluster, int millis) {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    cluster
        .getMembers()
        .forEach(it -> network.setBulkDelay(it.getIndex(), MILLISECONDS.toNanos(millis)));
  }
}
