package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.memory.InProcessNode;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each holder of memory is measured against the limit where it holds it, and affects nobody else.
 */
class RetainedMemoryTest {
  /** 1 MB/s. */
  private static final Workload.Settings LOAD = new Workload.Settings(200, 1, 1, 10_000, 0, 0);

  private static final ClusterSettings.Archive ARCHIVE = new ClusterSettings.Archive(3, 64 << 20);
  private static final int SHARED_MEMORY_BYTES = 8 << 20;

  @Test
  void repairTailHoldsOnlyWhatAMemberHasYetToConsume() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(8).withArchive(ARCHIVE),
        cluster -> {
          List<SimulatedMember> others =
              Scripts.listOrdinary(cluster).stream().filter(it -> !it.isArchiveMember()).toList();
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofSeconds(4));
          long healthyBytes = others.getFirst().getProcess().getRetainedBytes();

          cluster.getFaults().pause(others.getLast(), Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(990));

          assertThat(healthyBytes).isLessThan(500_000);
          assertThat(others.getFirst().getProcess().getRetainedBytes())
              .isGreaterThan(2 * healthyBytes);
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(cluster.sumCounter("node_skips")).isZero();
        });
  }

  @Test
  void joinerWithASlowRestoreDoesNotFillTheMemory() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(2).withHostCount(1),
        cluster -> {
          getFirstNode(cluster).setLogCapacityBytes(SHARED_MEMORY_BYTES);
          cluster.getWorkload().start(LOAD);

          SimulatedMember joiner = cluster.getFaults().join();
          cluster.getFaults().blockConsumer(joiner, Duration.ofSeconds(12));
          cluster.runFor(Duration.ofSeconds(13));

          assertThat(cluster.sumCounter("node_memory_shortages")).isZero();
          Scripts.awaitCondition(cluster, joiner::isActive, Duration.ofSeconds(10));
        });
  }

  @Test
  void backlogOfAHungApplicationSurvivesTakeovers() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(1),
        cluster -> {
          getFirstNode(cluster).setLogCapacityBytes(SHARED_MEMORY_BYTES);
          cluster.getWorkload().start(LOAD);
          SimulatedMember hung = cluster.getMembers().getLast();

          cluster.getFaults().blockConsumer(hung, Duration.ofSeconds(12));
          for (int takeover = 0; takeover < 5; takeover++) {
            cluster.runFor(Duration.ofSeconds(2));
            cluster.getFaults().pause(cluster.listDelegates().getFirst(), Duration.ofMillis(300));
          }

          long orderedIndex = hung.getStatus().orderedIndex();
          Scripts.awaitCondition(
              cluster,
              () -> hung.getApplication().getLastIndex() > orderedIndex,
              Duration.ofSeconds(5));
          assertThat(cluster.sumCounter("node_memory_shortages")).isZero();
        });
  }

  @Test
  void evictedApplicationsGiveUpTheirBacklogs() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(1),
        cluster -> {
          getFirstNode(cluster).setLogCapacityBytes(SHARED_MEMORY_BYTES);
          cluster.getWorkload().start(new Workload.Settings(200, 1, 20, 10_000, 0, 0));

          for (SimulatedMember hung : cluster.getMembers().subList(2, 5)) {
            cluster.getFaults().blockConsumer(hung, Duration.ofMinutes(1));
            assertDeliversPromptly(cluster, Duration.ofSeconds(12));
          }

          assertThat(listDeparted(cluster)).hasSize(3);
          assertThat(cluster.sumCounter("node_memory_shortages")).isZero();
        });
  }

  /** A leaver keeps its backlog, because it is promised those messages, but nothing after it. */
  @Test
  void hungLeaversDelayNobody() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(1),
        cluster -> {
          getFirstNode(cluster).setLogCapacityBytes(SHARED_MEMORY_BYTES / 4);
          cluster.getWorkload().start(new Workload.Settings(200, 1, 20, 10_000, 0, 0));
          for (SimulatedMember hung : cluster.getMembers().subList(2, 5)) {
            cluster.getFaults().blockConsumer(hung, Duration.ofMinutes(1));
            cluster.runFor(Duration.ofMillis(100));
            cluster.getFaults().leave(hung);
            assertDeliversPromptly(cluster, Duration.ofSeconds(4));
          }

          assertThat(listDeparted(cluster)).hasSize(3);
        });
  }

  @Test
  void applicationThatConsumesOneLongSlotIsNotEvicted() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withBuffers(2 << 20, 4 << 20).withArchive(ARCHIVE),
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().start(LOAD);
          var application = cluster.getMembers().getLast().getApplication();
          var remainingCount = new AtomicInteger(120);
          application.setMessageObserver(
              message -> {
                if (message.payload().remaining() == 1 && remainingCount.getAndDecrement() > 0) {
                  cluster.runFor(Duration.ofMillis(100));
                }
              });
          for (int index = 0; index < remainingCount.get(); index++) {
            cluster.getMembers().getFirst().send(new byte[1]);
          }
          Scripts.awaitCondition(cluster, () -> remainingCount.get() <= 0, Duration.ofSeconds(15));
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(listDeparted(cluster)).isEmpty();
          assertThat(cluster.sumCounter("history_messages_fetched")).isGreaterThan(500);
        });
  }

  /**
   * The simulation continues inside the callback. Member 1 is alone on its host, and member 3 is a
   * follower.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void longCallbackRetainsOnlyItsOwnSlot(int memberIndex) {
    var settings = ClusterSettings.of(4).withHostCount(3).withBuffers(2 << 20, 4 << 20);
    Scripts.assertPasses(
        1,
        settings.withArchive(ARCHIVE),
        cluster -> {
          cluster.forbidEvictions();
          getFirstNode(cluster).setLogCapacityBytes(SHARED_MEMORY_BYTES / 2);
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofSeconds(1));
          var application = cluster.getMembers().get(memberIndex).getApplication();
          var isPayloadIntact = new AtomicBoolean();

          application.setMessageObserver(
              message -> {
                application.setMessageObserver(_ -> {});
                ByteBuffer payload = message.payload();
                ByteBuffer expected =
                    ByteBuffer.allocate(payload.remaining()).put(payload.duplicate()).flip();
                cluster.runFor(Duration.ofSeconds(9));
                isPayloadIntact.set(payload.equals(expected));
              });
          Scripts.awaitCondition(cluster, isPayloadIntact::get, Duration.ofSeconds(10));
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(cluster.sumCounter("history_messages_fetched")).isGreaterThan(500);
          assertThat(cluster.sumCounter("node_memory_shortages")).isZero();
        });
  }

  @Test
  void longPartitionDoesNotFillTheLogBehindAnUnorderedBlock() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(4).withHostCount(2),
        cluster -> {
          cluster.forbidEvictions();
          getFirstNode(cluster).setLogCapacityBytes(640 << 10);
          SimulatedMember first = cluster.getMembers().getFirst();
          Scripts.disableRetransmission(cluster);

          cluster.getFaults().partition(List.of(first), false, Duration.ofMinutes(10));
          cluster.runFor(Duration.ofMinutes(9));
          cluster.getFaults().pause(first, Duration.ofMillis(300));
          cluster.runFor(Duration.ofMinutes(1));

          awaitMessages(cluster, 100);
        });
  }

  @Test
  void backlogOfTinyMessagesCountsAllRecordsOfTheLog() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(1).withArchive(ARCHIVE),
        cluster -> {
          cluster.forbidEvictions();
          getFirstNode(cluster).setLogCapacityBytes(1 << 20);
          cluster.getWorkload().start(new Workload.Settings(300, 1, 1, 8, 0, 0));

          runWithSlowConsumer(cluster, cluster.getMembers().getLast());

          assertThat(cluster.sumCounter("node_memory_shortages")).isZero();
          assertThat(cluster.sumCounter("history_messages_fetched")).isPositive();
        });
  }

  @Test
  void limitOfAnotherHostDoesNotEvictASlowApplication() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(4).withHostCount(3),
        cluster -> {
          cluster.forbidEvictions();
          getFirstNode(cluster).setLogCapacityBytes(SHARED_MEMORY_BYTES);
          cluster.getWorkload().start(LOAD);

          runWithSlowConsumer(cluster, cluster.getMembers().get(1));

          assertThat(listDeparted(cluster)).isEmpty();
        });
  }

  @Test
  void joinerSharesTheNodeOfALaggingMemberWithoutACopyOfItsBacklog() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(3),
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().start(LOAD);
          runWithSlowConsumer(cluster, cluster.getMembers().getFirst());

          cluster.getFaults().join();
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(cluster.listDelegates()).hasSize(1);
          assertThat(getFirstNode(cluster).countStoredBytes()).isLessThan(3 << 20);
        });
  }

  @Test
  void compressibleMessagesKeepTheWindow() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(2).withHostCount(1),
        cluster -> {
          getFirstNode(cluster).setLogCapacityBytes(SHARED_MEMORY_BYTES);
          cluster.getWorkload().stop();
          SimulatedMember sender = cluster.getMembers().getFirst();

          long lastSequence = 0;
          for (int index = 0; index < 1000; index++) {
            lastSequence = sender.send(new byte[30_000]);
            cluster.runFor(Duration.ofMillis(2));
          }

          assertThat(lastSequence - sender.getAcceptedSequence()).isBetween(0L, 20L);
        });
  }

  @Test
  void slowApplicationDropsItsBacklogBeforeTheHeapIsFull() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withArchive(ARCHIVE),
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember slow = cluster.getMembers().getLast();
          slow.getProcess().setMaxHeapBytes(4 << 20);
          cluster.getWorkload().start(Workload.Settings.steady(200));

          runWithSlowConsumer(cluster, slow);

          assertThat(cluster.sumCounter("history_messages_fetched")).isPositive();
        });
  }

  /** Large messages let the batches grow, so the first batch of small ones is truncated. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchesFromTheHistoryFitTheHeap(boolean startsWithLargeMessages) {
    long heapBytes = 8 << 20;
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withArchive(ARCHIVE),
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember slow = cluster.getMembers().getLast();
          slow.getProcess().setMaxHeapBytes(heapBytes);
          cluster.getFaults().slowConsumer(slow, Duration.ofMillis(20), Duration.ofSeconds(20));
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofSeconds(startsWithLargeMessages ? 8 : 0));
          cluster.getWorkload().start(new Workload.Settings(600, 1, 1, 200, 0, 0));
          cluster.runFor(Duration.ofSeconds(startsWithLargeMessages ? 12 : 20));

          long maxBatchCount = 0;
          for (int index = 0; index < 2000; index++) {
            long earlierCount = cluster.sumCounter("history_messages_fetched");
            cluster.runFor(Duration.ofNanos(100_000));
            maxBatchCount =
                Math.max(
                    maxBatchCount, cluster.sumCounter("history_messages_fetched") - earlierCount);
          }

          // Nearly every message has its own block, and two batches can arrive at once.
          assertThat(maxBatchCount * Block.HEAP_BYTES).isBetween(1L, heapBytes / 3);
        });
  }

  @ParameterizedTest(name = "all heaps are small: {0}")
  @ValueSource(booleans = {false, true})
  void laggingNodeSkipsAheadBeforeTheHeapOfAnotherIsFull(boolean areAllHeapsSmall) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3),
        cluster -> {
          cluster.forbidEvictions();
          cluster.getMembers().stream()
              .filter(it -> areAllHeapsSmall || it.getIndex() == 1)
              .forEach(it -> it.getProcess().setMaxHeapBytes(4 << 20));
          Peer laggard = cluster.getMembers().getLast().getSelf();
          cluster.getWorkload().start(Workload.Settings.steady(200));
          var network = cluster.getWorld().getNetwork();

          network.setInterceptor(
              it ->
                  it.priority() == Network.Priority.BULK && it.destination().equals(laggard)
                      ? Scripts.dropFrame(it)
                      : it);
          cluster.runFor(Duration.ofSeconds(8));
          network.setInterceptor(it -> it);

          assertThat(cluster.sumCounter("node_skips")).isPositive();
        });
  }

  private static void runWithSlowConsumer(Cluster cluster, SimulatedMember member) {
    cluster.getFaults().slowConsumer(member, Duration.ofMillis(50), Duration.ofSeconds(15));
    cluster.runFor(Duration.ofSeconds(10));
  }

  private static void assertDeliversPromptly(Cluster cluster, Duration duration) {
    var application = cluster.getMembers().getFirst().getApplication();
    application.takeMaxLatencyNanos();
    cluster.runFor(duration);
    awaitMessages(cluster, 10);
    assertThat(Duration.ofNanos(application.takeMaxLatencyNanos()))
        .isLessThan(Duration.ofMillis(300));
  }

  private static void awaitMessages(Cluster cluster, int messageCount) {
    var application = cluster.getMembers().getFirst().getApplication();
    long expectedIndex = application.getLastIndex() + messageCount;
    Scripts.awaitCondition(
        cluster, () -> application.getLastIndex() >= expectedIndex, Duration.ofSeconds(10));
  }

  private static List<Peer> listDeparted(Cluster cluster) {
    return cluster.getMembers().getFirst().getStatus().departures().stream()
        .map(Departure::member)
        .toList();
  }

  private static InProcessNode getFirstNode(Cluster cluster) {
    return cluster
        .getWorld()
        .findNode(cluster.getIncarnations().getFirst().getSelf().id())
        .orElseThrow();
  }
}
