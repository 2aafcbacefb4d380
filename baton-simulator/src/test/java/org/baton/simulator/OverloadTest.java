package org.baton.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Member;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overload slows the senders down. It neither shrinks the view nor stops the group. */
final class OverloadTest {
  private static final Duration FOREVER = Duration.ofHours(1);

  private static void runScript(int memberCount, Consumer<Cluster> script) {
    Scripts.assertPasses(1, ClusterSettings.of(memberCount).withBuffers(2 << 20, 4 << 20), script);
  }

  /** Offers 60 messages/s of 50 kB to applications that consume 26 to 50. */
  private static void startOverload(Cluster cluster) {
    cluster.getWorkload().stop();
    SeededRandom random = cluster.getWorld().splitRandom();
    SimulatedMember sender = Scripts.getLeader(cluster);
    for (int index = 0; index < 60 * 15; index++) {
      cluster.schedule(SECONDS.toNanos(index) / 60, () -> sender.send(random.nextBytes(50_000)));
    }
    cluster.getMembers().forEach(member -> limitConsumer(cluster, member));
  }

  private static void limitConsumer(Cluster cluster, SimulatedMember member) {
    cluster
        .getFaults()
        .slowConsumer(member, Duration.ofMillis(20 + 2L * member.getIndex()), FOREVER);
  }

  @Test
  void sustainedOverloadOfUnequalMembersEvictsNobody() {
    runScript(
        10,
        cluster -> {
          cluster.forbidEvictions();
          startOverload(cluster);
          cluster.runFor(Duration.ofSeconds(15));
        });
  }

  /** With the joiner outside the view, one side would have a majority, and evict the other. */
  @Test
  void joinCompletesUnderOverloadAndAnEvenPartitionThenEvictsNobody() {
    runScript(
        7,
        cluster -> {
          cluster.forbidEvictions();
          startOverload(cluster);
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember joiner = cluster.getFaults().join();
          limitConsumer(cluster, joiner);
          cluster.getFaults().delay(joiner, Duration.ofMillis(350), Duration.ofSeconds(10));
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(Scripts.getLeader(cluster).getStatus().view().members()).hasSize(8);

          cluster
              .getFaults()
              .partition(cluster.getMembers().subList(0, 4), false, Duration.ofSeconds(9));
          cluster.runFor(Duration.ofSeconds(20));
        });
  }

  @Test
  void hungConsumerIsEvictedDuringOverload() {
    runScript(
        5,
        cluster -> {
          SimulatedMember hung = Scripts.listOrdinary(cluster).getFirst();
          cluster.getFaults().blockConsumer(hung, FOREVER);
          startOverload(cluster);
          cluster.runFor(Duration.ofSeconds(20));
          assertThat(Scripts.getLeader(cluster).getStatus().departures())
              .singleElement()
              .satisfies(departure -> assertThat(departure.member()).isEqualTo(hung.getSelf()));
        });
  }

  /** The new view queues behind a backlog that grows by 2 s per second until senders wait. */
  @Test
  void removesASilentCrashWithin5SecondsDespiteAGrowingBacklog() {
    Scripts.assertPasses(
        10,
        cluster -> {
          cluster.forbidEvictions();
          cluster
              .getMembers()
              .forEach(it -> cluster.getFaults().slowConsumer(it, Duration.ofMillis(10), FOREVER));
          SimulatedMember target = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().crash(target, true);
          cluster.getWorkload().start(Workload.Settings.steady(300));
          cluster.runFor(Duration.ofSeconds(5));
          assertThat(Scripts.isRemoved(cluster, target)).isTrue();
        });
  }

  @Test
  void blockedApplicationDoesNotStallSendersBeforeAnEviction() {
    Scripts.assertPasses(
        20,
        cluster -> {
          List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
          cluster.getFaults().blockConsumer(ordinary.get(12), Duration.ofSeconds(6));
          cluster.getFaults().crash(ordinary.getLast(), true);
          cluster.runFor(Duration.ofSeconds(4));

          assertThat(Duration.ofNanos(ordinary.get(13).getApplication().takeMaxLatencyNanos()))
              .isLessThan(Duration.ofMillis(300));
        });
  }

  /** The leader still knows the rate that the application reached during the overload. */
  @Test
  void applicationThatBlocksAfterAnOverloadStallsSendersOnlyBriefly() {
    Scripts.assertPasses(
        10,
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().start(Workload.Settings.steady(200));
          for (SimulatedMember member : cluster.getMembers()) {
            cluster.getFaults().slowConsumer(member, Duration.ofMillis(7), Duration.ofSeconds(2));
          }
          cluster.runFor(Duration.ofSeconds(3));
          List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
          ordinary.getFirst().getApplication().takeMaxLatencyNanos();

          cluster.getFaults().blockConsumer(ordinary.getLast(), Duration.ofSeconds(8));
          cluster.runFor(Duration.ofSeconds(9));

          assertThat(Duration.ofNanos(ordinary.getFirst().getApplication().takeMaxLatencyNanos()))
              .isLessThan(Duration.ofSeconds(1));
        });
  }

  /** Senders queue twice the applications' capacity, and would release it all at once. */
  @ParameterizedTest
  @ValueSource(ints = {10, 16})
  void removesASilentCrashWithin5SecondsDuringSustainedOverload(int slowestCostMillis) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withBuffers(64 << 20, 1 << 30),
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().stop();
          List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
          for (SimulatedMember member : cluster.getMembers()) {
            int costMillis = member.equals(ordinary.getFirst()) ? slowestCostMillis : 10;
            cluster.getFaults().slowConsumer(member, Duration.ofMillis(costMillis), FOREVER);
          }
          SimulatedMember sender = Scripts.getLeader(cluster);
          for (int index = 0; index < 300 * 10; index++) {
            cluster.schedule(SECONDS.toNanos(index) / 300, () -> sender.send(new byte[20_000]));
          }
          cluster.runFor(Duration.ofSeconds(8));
          cluster.getFaults().crash(ordinary.getLast(), true);
          cluster.runFor(Duration.ofSeconds(5));

          // A slower member is left behind, and gets the view as late as its messages.
          assertThat(cluster.listActive())
              .hasSize(4)
              .allSatisfy(
                  member -> {
                    int costMillis = member.equals(ordinary.getFirst()) ? slowestCostMillis : 10;
                    assertThat(
                            costMillis > 10
                                ? member.getStatus().view().members()
                                : member.getApplication().getView().members())
                        .hasSize(4);
                    assertThat(member.getApplication().getLastIndex())
                        .as("messages consumed in 13 s of virtual time")
                        .isGreaterThan(12_000 / costMillis);
                  });
        });
  }

  /** Without a share of the window, each of the ten senders would use all of it. */
  @Test
  void concurrentSendersShareTheBacklogLimit() {
    Duration messageCost = Duration.ofMillis(10);
    Scripts.assertPasses(
        10,
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().stop();
          List<SimulatedMember> members = cluster.getMembers();
          members.forEach(it -> cluster.getFaults().slowConsumer(it, messageCost, FOREVER));
          SimulatedMember observed = members.getLast();
          long maxMessageCount = 0;
          for (int index = 0; index < 300 * 12; index++) {
            members.get(index % members.size()).send(new byte[20_000]);
            cluster.runFor(Duration.ofSeconds(1).dividedBy(300));
            long messageCount =
                observed.getStatus().orderedIndex() - observed.getApplication().getLastIndex();
            maxMessageCount = Math.max(maxMessageCount, messageCount);
          }

          assertThat(messageCost.multipliedBy(maxMessageCount))
              .as("highest backlog of %s", observed)
              .isBetween(Duration.ofMillis(100), Duration.ofMillis(800));
        });
  }

  /** Each copy of the block occupies the sender's link for 50 ms, or five repair timeouts. */
  @Test
  void repairOfLargeBlocksDoesNotFloodASlowLink() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(10)
            .withModules(List.of(ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "direct"))),
        cluster -> {
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(new NetworkConditions(200_000, 100_000, 20_000_000, 0, 0, 0, true));
          SimulatedMember sender = Scripts.getLeader(cluster);
          sender.send(cluster.getWorld().splitRandom().nextBytes(Member.MAX_MESSAGE_BYTES));
          sender.send(cluster.getWorld().splitRandom().nextBytes(Member.MAX_MESSAGE_BYTES));
          cluster.runFor(Duration.ofSeconds(8));
          assertThat(sender.getStatus().hasMajority()).isTrue();
          assertThat(Duration.ofNanos(sender.getApplication().takeMaxLatencyNanos()))
              .isLessThan(Duration.ofSeconds(2));
        });
  }
}
