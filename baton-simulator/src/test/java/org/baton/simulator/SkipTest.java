package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.core.platform.Network;
import org.baton.core.system.ChannelIds;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.spi.service.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One host receives no block for much longer than the tails of the other nodes last. */
class SkipTest {
  private static final int TAIL_BYTES = 128 << 10;

  /** About 1 MB/s. */
  private static final Workload.Settings LOAD = new Workload.Settings(200, 1, 1, 10_000, 0, 0);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @ParameterizedTest(name = "{0} per host")
  @ValueSource(ints = {1, 2})
  void healthyNodesRetainNothingForALaggingNode(int membersPerHost) {
    runScript(
        createSettings(5, membersPerHost, true),
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          cluster.runFor(Duration.ofSeconds(1));
          dropBlocks(cluster, selectLaggard(cluster));

          for (int sampleIndex = 0; sampleIndex < 12; sampleIndex++) {
            cluster.runFor(Duration.ofMillis(500));
            assertThat(leader.getProcess().getRetainedBytes()).isLessThan(3 << 19);
          }
        });
  }

  @ParameterizedTest(name = "{0} per host, archive {1}")
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void nodeSkipsViewsSwapsAndItsOwnTakeovers(int membersPerHost, boolean hasArchive) {
    runScript(
        createSettings(5, membersPerHost, hasArchive),
        cluster -> {
          SimulatedMember laggard = selectLaggard(cluster);
          dropBlocks(cluster, laggard);

          cluster.getFaults().leave(cluster.listCoordinators().get(1));
          SimulatedMember joiner = cluster.getFaults().join();
          SwapRecord swap =
              cluster.await(
                  Scripts.getLeader(cluster)
                      .swap(
                          cluster.createSwap(SwapRequest.Mode.SWAP, List.of(getTimestampOrder()))));
          for (int pauseMillis : List.of(300, 300, 600)) {
            cluster
                .getFaults()
                .pause(findDelegate(cluster, laggard), Duration.ofMillis(pauseMillis));
            cluster.runFor(Duration.ofSeconds(1));
          }
          awaitCondition(cluster, joiner::isActive, TIMEOUT);

          assertThat(swap.state()).isEqualTo(SwapRecord.State.COMPLETED);
        });
  }

  @ParameterizedTest(name = "archive {0}")
  @ValueSource(booleans = {false, true})
  void successorOffersTheSnapshotThatTheMajorityNeeds(boolean hasArchive) {
    runScript(
        createSettings(3, 3, hasArchive),
        cluster -> {
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          SimulatedMember laggard = coordinators.getLast();
          SimulatedMember survivor = coordinators.get(1);
          // The laggard learns of no snapshot until the group has stopped.
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame ->
                      isBlockTo(laggard, frame) || isSnapshotFrame(frame)
                          ? Scripts.dropFrame(frame)
                          : frame);
          cluster.runFor(Duration.ofSeconds(2));

          listOnHostOf(cluster, coordinators.getFirst())
              .forEach(member -> cluster.getFaults().crash(member, true));
          cluster.getFaults().pause(survivor, Duration.ofMillis(300));
          cluster.runFor(Duration.ofMillis(400));
          restoreNetwork(cluster);

          long sequence = survivor.send(new byte[100]);
          awaitCondition(cluster, () -> survivor.getAcceptedSequence() >= sequence, TIMEOUT);
          assertThat(cluster.sumCounter("takeovers")).isPositive();
        });
  }

  @ParameterizedTest(name = "archive {0}")
  @ValueSource(booleans = {false, true})
  void leaverSkipsItsRemovalAndDeliversUpToIt(boolean hasArchive) {
    runScript(
        createSettings(5, 1, hasArchive),
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember leaver = selectLaggard(cluster);
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          dropBlocks(cluster, leaver);
          leader.send(new byte[100]);
          cluster.runFor(Duration.ofMillis(10));

          cluster.getFaults().leave(leaver);
          awaitCondition(cluster, () -> Scripts.isRemoved(cluster, leaver), TIMEOUT);
          long removalIndex = leader.getApplication().getView().index();
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofSeconds(2));
          restoreNetwork(cluster);

          awaitCondition(cluster, () -> !leaver.isRunning(), TIMEOUT);
          assertThat(leaver.getApplication().getTermination())
              .extracting(Termination::cause)
              .isEqualTo(Termination.Cause.LEFT);
          assertThat(leaver.getApplication().getLastIndex()).isEqualTo(removalIndex);
        });
  }

  /** A slot that all other nodes have executed is stable, although no disk has it. */
  @Test
  void leaverTakesNoStableSlotForDurable() {
    runScript(
        createSettings(5, 1, true),
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember leaver = selectLaggard(cluster);
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          network.setInterceptor(
              frame ->
                  isBlockTo(leaver, frame) || isSnapshotFrame(frame)
                      ? Scripts.dropFrame(frame)
                      : frame);
          leader.send(new byte[100]);
          cluster.runFor(Duration.ofMillis(10));
          cluster.getFaults().leave(leaver);
          awaitCondition(cluster, () -> Scripts.isRemoved(cluster, leaver), TIMEOUT);
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofSeconds(1));

          cluster.listActive().forEach(it -> cluster.getFaults().hangDisk(it, TIMEOUT));
          var swap =
              leader.swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(getTimestampOrder())));
          cluster.runFor(Duration.ofMillis(1500));
          restoreNetwork(cluster);
          cluster.runFor(Duration.ofMillis(1500));

          assertThat(swap).isNotDone();
          assertThat(leaver.getStatus().swaps())
              .noneMatch(it -> it.state() == SwapRecord.State.COMPLETED);
          cluster.getFaults().liftAll();
          awaitCondition(cluster, () -> !leaver.isRunning(), TIMEOUT);
          assertThat(leaver.getApplication().getTermination())
              .extracting(Termination::cause)
              .isEqualTo(Termination.Cause.LEFT);
        });
  }

  /** The runs after a lost one are held back, so the snapshot includes their blocks. */
  @Test
  void snapshotWithOpenBlocksArrivesInParts() {
    runScript(
        createSettings(5, 1, true),
        cluster -> {
          SimulatedMember laggard = selectLaggard(cluster);
          SimulatedMember sender = cluster.getMembers().get(3);
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          AtomicLong earlierSkipCount = new AtomicLong(Long.MAX_VALUE);
          network.setInterceptor(
              frame -> {
                int byteCount = frame.getByteCount();
                if (isSnapshotFrame(frame) && byteCount > Transport.MAX_MESSAGE_BYTES / 2) {
                  earlierSkipCount.compareAndSet(Long.MAX_VALUE, cluster.sumCounter("node_skips"));
                }
                boolean isFirstRun = byteCount > 200_000 && byteCount < 250_000;
                return isFirstRun || isBlockTo(laggard, frame) ? Scripts.dropFrame(frame) : frame;
              });

          for (int byteCount : List.of(200_000, 600_000)) {
            byte[] payload = new byte[byteCount];
            new SplittableRandom(byteCount).nextBytes(payload);
            sender.send(payload);
            // The second run takes another lane only once the sender's own has a backlog.
            cluster.runFor(Duration.ofMillis(20));
          }

          awaitCondition(
              cluster,
              () -> cluster.sumCounter("node_skips") > earlierSkipCount.get(),
              Duration.ofSeconds(2));
        });
  }

  /**
   * Afterwards, every member must catch up without an eviction, and some node must have skipped.
   */
  @Test
  void hostFetchesItsGapOnce() {
    runScript(
        createSettings(5, 4, true),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(3));
          long transferredBytes = cluster.sumCounter("transfer_bytes_sent");
          long writtenBytes = cluster.sumCounter("block_bytes_written");
          dropBlocks(cluster, selectLaggard(cluster));
          cluster.runFor(Duration.ofSeconds(4));
          restoreNetwork(cluster);

          cluster.runFor(Duration.ofSeconds(1));

          assertThat(cluster.sumCounter("history_messages_fetched")).isGreaterThan(4 * 400);
          assertThat(cluster.sumCounter("transfer_bytes_sent") - transferredBytes)
              .isLessThan(2 * (cluster.sumCounter("block_bytes_written") - writtenBytes));
        });
  }

  /** The delay of the node's blocks grows by a quarter of the time, and they all arrive. */
  @Test
  void nodeThatExecutesMostOfTheTrafficSkipsOnlyOnceItLagsBySeconds() {
    runScript(
        createSettings(5, 1, true),
        cluster -> {
          int laggardIndex = selectLaggard(cluster).getIndex();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          for (int delayMillis = 0; cluster.sumCounter("node_skips") == 0; delayMillis += 10) {
            network.setBulkDelay(laggardIndex, Duration.ofMillis(delayMillis).toNanos());
            cluster.runFor(Duration.ofMillis(40));
            assertThat(delayMillis)
                .isBetween(cluster.sumCounter("node_skips") == 0 ? 0 : 3000, 6000);
          }
          network.setBulkDelay(laggardIndex, 0);
        });
  }

  /** Each query takes a second to be answered, and several more follow it meanwhile. */
  @Test
  void nodeIgnoresTheAnswersToQueriesFromBeforeItsSkip() {
    runScript(
        createSettings(5, 1, true),
        cluster -> {
          SimulatedMember laggard = selectLaggard(cluster);
          dropBlocks(cluster, laggard);
          cluster.getFaults().delay(laggard, Duration.ofMillis(500), Duration.ofSeconds(6));

          awaitCondition(cluster, () -> cluster.sumCounter("node_skips") > 0, TIMEOUT);
          cluster.runFor(Duration.ofMillis(230));

          assertThat(cluster.sumCounter("node_skips")).isOne();
        });
  }

  private static void runScript(ClusterSettings settings, Consumer<Cluster> script) {
    var outcome =
        Scripts.assertPasses(
            1,
            settings,
            cluster -> {
              cluster.forbidEvictions();
              cluster.getWorld().setMaxRepairTailBytes(TAIL_BYTES);
              cluster.getWorkload().start(LOAD);
              script.accept(cluster);
              restoreNetwork(cluster);
            });
    assertThat(outcome.totals().get("protocol", "node_skips")).isPositive();
  }

  private static ClusterSettings createSettings(
      int hostCount, int membersPerHost, boolean hasArchive) {
    ClusterSettings settings =
        ClusterSettings.of(hostCount * membersPerHost).withHostCount(hostCount);
    return hasArchive ? settings.withArchive(new ClusterSettings.Archive(3, 64 << 20)) : settings;
  }

  private static SimulatedMember selectLaggard(Cluster cluster) {
    return cluster.getMembers().get(4);
  }

  private static ModuleSpec getTimestampOrder() {
    return ModuleSpec.of(ModuleKind.TOTAL_ORDER, "timestamp-merge");
  }

  private static void dropBlocks(Cluster cluster, SimulatedMember laggard) {
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(frame -> isBlockTo(laggard, frame) ? Scripts.dropFrame(frame) : frame);
  }

  private static void restoreNetwork(Cluster cluster) {
    cluster.getWorld().getNetwork().setInterceptor(frame -> frame);
  }

  private static boolean isBlockTo(SimulatedMember laggard, Frame frame) {
    return frame.priority() == Network.Priority.BULK
        && frame.destination().host().equals(laggard.getSelf().host());
  }

  private static boolean isSnapshotFrame(Frame frame) {
    return Scripts.getChannelId(frame) == ChannelIds.NODE_SNAPSHOTS;
  }

  private static List<SimulatedMember> listOnHostOf(Cluster cluster, SimulatedMember member) {
    return cluster.listRunning().stream()
        .filter(it -> it.getSelf().host().equals(member.getSelf().host()))
        .toList();
  }

  private static SimulatedMember findDelegate(Cluster cluster, SimulatedMember member) {
    return listOnHostOf(cluster, member).stream()
        .filter(cluster.listDelegates()::contains)
        .findFirst()
        .orElse(member);
  }
}
