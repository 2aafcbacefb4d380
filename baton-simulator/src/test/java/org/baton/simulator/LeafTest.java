package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow node stops writing and relaying, and delays nobody else. All times are virtual. */
final class LeafTest {
  private static final int MEMBER_COUNT = 16;
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(800);

  private static void runUnderLoad(String multicast, int memberCount, Consumer<Cluster> script) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(memberCount)
            .withModules(List.of(ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, multicast))),
        cluster -> {
          cluster.forbidEvictions();
          // A node can be a leaf for a while after it has joined.
          cluster.runFor(Duration.ofSeconds(3));
          cluster.getWorkload().start(Workload.Settings.steady(500));
          cluster.runFor(Duration.ofMillis(100));
          script.accept(cluster);
        });
  }

  /** Returns the bulk frames that {@code source} sends in the next 400 ms. */
  private static long countBulkFrames(Cluster cluster, SimulatedMember source) {
    var count = new AtomicLong();
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    network.setInterceptor(
        frame -> {
          if (frame.source().equals(source.getProcess())
              && frame.priority() == Network.Priority.BULK) {
            count.incrementAndGet();
          }
          return frame;
        });
    cluster.runFor(Duration.ofMillis(400));
    network.setInterceptor(UnaryOperator.identity());
    return count.get();
  }

  private static void assertSendsAreAccepted(
      Cluster cluster, List<SimulatedMember> senders, Duration timeout) {
    List<Long> sequences = senders.stream().map(member -> member.send(new byte[8])).toList();
    cluster.runFor(timeout);
    assertThat(senders)
        .zipSatisfy(
            sequences,
            (member, sequence) ->
                assertThat(member.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence));
  }

  /** Its control frames are on time, so no failure detector suspects the node. */
  @ParameterizedTest
  @ValueSource(strings = {"striped-tree", "grid", "mesh", "direct"})
  void nodeWithLateBlocksIsALeafUntilItKeepsUp(String multicast) {
    runUnderLoad(
        multicast,
        MEMBER_COUNT,
        cluster -> {
          SimulatedMember slow = Scripts.listOrdinaryByRank(cluster).get(1);
          long namedCount = cluster.sumCounter("leaves_named");
          long usualFrameCount = countBulkFrames(cluster, slow);

          cluster.getWorld().getNetwork().setBulkDelay(slow.getIndex(), QUEUE_NANOS);
          cluster.runFor(Duration.ofMillis(60));
          assertThat(Scripts.getLeader(cluster).getStatus().roles().demoted()).isEmpty();
          assertThat(countBulkFrames(cluster, slow)).isLessThan(usualFrameCount / 4);

          cluster.getWorld().getNetwork().setBulkDelay(slow.getIndex(), 0);
          cluster.runFor(Duration.ofMillis(3500));
          assertThat(countBulkFrames(cluster, slow)).isGreaterThan(usualFrameCount / 2);
          assertThat(cluster.sumCounter("leaves_named")).isEqualTo(namedCount + 1);
        });
  }

  /** Rank 4 is a writer, and rank 31 relays the slots of its group. */
  @ParameterizedTest
  @ValueSource(ints = {4, 31})
  void silentNodeIsRoutedAroundBeforeAnyDemotion(int rank) {
    runUnderLoad(
        "striped-tree",
        48,
        cluster -> {
          SimulatedMember paused = Scripts.listOrdinaryByRank(cluster).get(rank - 3);

          cluster.getFaults().pause(paused, Duration.ofSeconds(1));
          List<SimulatedMember> others =
              cluster.getMembers().stream().filter(member -> !member.equals(paused)).toList();
          assertSendsAreAccepted(cluster, others, Duration.ofMillis(50));
        });
  }

  /** A refused connection evicts at once, so the writer never becomes a leaf. */
  @Test
  void runsForARemovedWriterAreRepeatedWithTheView() {
    runUnderLoad(
        "striped-tree",
        MEMBER_COUNT,
        cluster -> {
          cluster.getFaults().crash(Scripts.listOrdinaryByRank(cluster).get(1), false);
          assertSendsAreAccepted(cluster, cluster.listActive(), Duration.ofMillis(35));
        });
  }

  /** Every node has the blocks when the roles change, so each rerouted copy is a duplicate. */
  @Test
  void newLeaderDoesNotRerouteTheWholeBacklogOfADemotedWriter() {
    ModuleSpec module =
        ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "striped-tree")
            .withParameters(Map.of("lanes", "1"));
    Scripts.assertPasses(
        1,
        ClusterSettings.of(MEMBER_COUNT).withModules(List.of(module)),
        cluster -> {
          cluster.forbidEvictions();
          cluster.runFor(Duration.ofSeconds(3));
          List<SimulatedMember> senders = Scripts.listOrdinaryByRank(cluster);
          Duration pause = Duration.ofSeconds(1);
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(new NetworkConditions(250_000, 0, Long.MAX_VALUE, 0, 0, 0, true));
          cluster.listCoordinators().forEach(it -> cluster.getFaults().pause(it, pause));
          for (SimulatedMember sender : senders) {
            byte[] payload = new byte[1_000_000];
            new Random(sender.getIndex()).nextBytes(payload);
            sender.send(payload);
          }
          cluster.runFor(Duration.ofMillis(10));
          cluster.getFaults().pause(senders.getFirst(), pause);
          long duplicateCount = cluster.sumCounter("blocks_duplicated");

          assertSendsAreAccepted(cluster, List.of(senders.getLast()), Duration.ofMillis(950));

          int receiverCount = MEMBER_COUNT - 5;
          assertThat(cluster.sumCounter("blocks_duplicated") - duplicateCount)
              .isBetween(1L, (long) senders.size() * receiverCount / 2);
        });
  }

  @Test
  void leaderWithLateBlocksIsReplaced() {
    runUnderLoad(
        "striped-tree",
        MEMBER_COUNT,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember observer = Scripts.listOrdinary(cluster).getFirst();
          cluster.getWorld().getNetwork().setBulkDelay(leader.getIndex(), QUEUE_NANOS);

          Scripts.awaitCondition(
              cluster,
              () -> !observer.getStatus().roles().leader().equals(leader.getSelf()),
              Duration.ofMillis(400));
          cluster.getWorld().getNetwork().setBulkDelay(leader.getIndex(), 0);
        });
  }

  @ParameterizedTest
  @CsvSource({"RELIABLE_MULTICAST, grid", "TOTAL_ORDER, multi-paxos"})
  void slowMinorityNeitherVetoesNorDelaysASwap(ModuleKind kind, String name) {
    runUnderLoad(
        "striped-tree",
        MEMBER_COUNT,
        cluster -> {
          List<SimulatedMember> slow = Scripts.listOrdinaryByRank(cluster).subList(0, 3);
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          slow.forEach(member -> network.setBulkDelay(member.getIndex(), SECONDS.toNanos(4)));
          ModuleSpec module = ModuleSpec.of(kind, name);

          CompletableFuture<SwapRecord> swap =
              Scripts.getLeader(cluster)
                  .swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module)));
          Scripts.awaitCondition(cluster, swap::isDone, Duration.ofSeconds(2));

          assertThat(swap.join().state()).isEqualTo(SwapRecord.State.COMPLETED);
          slow.forEach(member -> network.setBulkDelay(member.getIndex(), 0));
          Scripts.awaitCondition(
              cluster,
              () -> slow.stream().allMatch(member -> member.getStatus().modules().contains(module)),
              Duration.ofSeconds(5));
        });
  }

  @Test
  void lossyNetworkRollsBackNoMulticastModule() {
    runUnderLoad(
        "striped-tree",
        MEMBER_COUNT,
        cluster -> {
          ModuleSpec grid = ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "grid");
          Scripts.swap(cluster, grid);
          cluster.getFaults().degradeNetwork(0.25, 0, 0, Duration.ofSeconds(8));
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(grid);
        });
  }
}
