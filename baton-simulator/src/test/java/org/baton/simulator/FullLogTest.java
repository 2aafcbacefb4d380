package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.Scripts.setLogBytes;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A full log only makes senders wait. A smaller log stands for the pins of stopped processes. */
final class FullLogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** The other nodes still have the slot in their tails, so none of them offers a snapshot. */
  @Test
  void nodeWhoseLogCannotHoldADecidedSlotSkipsItAndCompletesAMajority() {
    Outcome outcome =
        assertPasses(
            ClusterSettings.of(6).withHostCount(3),
            cluster -> {
              List<SimulatedMember> laggards = SharedMemoryScripts.listMembers(cluster, 2, 5);
              SimulatedMember sender = cluster.getMembers().getFirst();
              cluster.getFaults().partition(laggards, false, Duration.ofMillis(600));
              setLogBytes(cluster, laggards.getFirst(), 768 << 10);
              sender.send(new byte[800_000]);
              cluster.runFor(Duration.ofMillis(600));

              SharedMemoryScripts.listMembers(cluster, 1, 4)
                  .forEach(it -> cluster.getFaults().crash(it, true));
              sender.send(new byte[10]);

              awaitAcceptance(cluster, List.of(sender), 2);
              Scripts.awaitCondition(
                  cluster,
                  () -> laggards.stream().allMatch(it -> it.getApplication().getLastIndex() == 2),
                  TIMEOUT);
            });

    assertThat(outcome.totals().get("protocol", "node_skips")).isPositive();
  }

  /**
   * The log is freed from its start, where the blocks are that wait for the disks. The members pin
   * those, so their copies free nothing. The crashed node keeps them from becoming stable.
   */
  @Test
  void logWithAThirdOfUndurableBlocksOutlastsHungDisks() {
    assertOutlastsHungDisks(2 << 20, 100, 3000, Duration.ofMinutes(1));
  }

  @Test
  void logOutlastsHungDisksForAnyNumberOfSlots() {
    assertOutlastsHungDisks(224 << 10, 1, 3000, Duration.ofMinutes(1));
  }

  @Test
  void logWithUndurableBlocksOfSeveralChunksOutlastsHungDisks() {
    assertOutlastsHungDisks(2 << 20, 20, 20_000, Duration.ofMinutes(2));
  }

  @Test
  void readBarriersBesideHungDisksDoNotDisplaceTheSlotsThatAnArchiveLacks() {
    assertIsolatedArchiveReplacesHungDisks(Duration.ofSeconds(5), true);
  }

  @Test
  @KnownIssue(
      value = "H82: no node keeps the undurable slots that the last working archive lacks",
      failure = "timeout of PT15S for: condition")
  void archiveThatWasIsolatedForLongReplacesHungDisks() {
    assertIsolatedArchiveReplacesHungDisks(Duration.ofSeconds(40), false);
  }

  /** The logs and the tails hold about 750 slots. Two of five disks are too few for a view. */
  private static void assertIsolatedArchiveReplacesHungDisks(Duration outage, boolean hasReads) {
    assertPasses(
        ClusterSettings.of(5).withHostCount(3).withArchive(new ClusterSettings.Archive(3, 1 << 30)),
        cluster -> {
          List<SimulatedMember> senders = SharedMemoryScripts.listMembers(cluster, 0, 1, 3, 4);
          SimulatedMember isolated = cluster.getMembers().get(2);
          senders.forEach(it -> setLogBytes(cluster, it, 2 << 20));
          cluster.getWorld().setMaxRepairTailBytes(1 << 20);
          cluster.runFor(Duration.ofMillis(500));
          SharedMemoryScripts.listMembers(cluster, 0, 3)
              .forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMinutes(10)));
          var network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame ->
                  frame.source().equals(isolated.getProcess())
                          || frame.destination().equals(isolated.getSelf())
                      ? Scripts.dropFrame(frame)
                      : frame);

          senders.forEach(it -> it.send(new byte[10]));
          for (int millis = 0; millis < outage.toMillis(); millis++) {
            if (hasReads) {
              var _ = senders.get(1).readBarrier();
            }
            cluster.runFor(Duration.ofMillis(1));
          }
          network.setInterceptor(frame -> frame);

          awaitAcceptance(cluster, senders, 1);
        });
  }

  /** The log is freed from its start, so its oldest block must be copied before it is full. */
  @Test
  void largeUnorderedBlockDoesNotRetainTheRecordsThatFollowIt() {
    assertOutlastsUnorderedBlock(1536 << 10);
  }

  /** The small log stands for one of which stopped members pin the rest. */
  @Test
  @KnownIssue(
      value = "H81: the group waits for a node whose log cannot hold the next block",
      failure = "timeout of PT15S for: condition")
  void logWithoutSpaceForALargeBlockStallsNoSender() {
    assertOutlastsUnorderedBlock(448 << 10);
  }

  private static void assertOutlastsUnorderedBlock(long logBytes) {
    assertPasses(
        ClusterSettings.of(5).withHostCount(3),
        cluster -> {
          List<SimulatedMember> senders = SharedMemoryScripts.listMembers(cluster, 0, 1, 4);
          SimulatedMember writer = senders.getLast();
          List<SimulatedMember> host = senders.subList(1, 3);
          host.forEach(it -> setLogBytes(cluster, it, logBytes));
          cluster.runFor(Duration.ofMillis(500));
          cluster.getFaults().crash(cluster.getMembers().get(2), true);
          cluster.runFor(Duration.ofSeconds(5));
          var network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame ->
                  frame.priority() == Network.Priority.BULK
                          && host.stream().anyMatch(it -> it.getProcess().equals(frame.source()))
                      ? Scripts.dropFrame(frame)
                      : frame);
          byte[] payload = new byte[350_000];
          new Random(1).nextBytes(payload);
          writer.send(payload);
          for (int index = 0; index < 20; index++) {
            cluster.runFor(Duration.ofMillis(5));
            senders.getFirst().send(Arrays.copyOf(payload, 100_000));
          }
          senders.getFirst().send(payload);
          cluster.runFor(Duration.ofMillis(500));
          network.setInterceptor(frame -> frame);

          awaitAcceptance(cluster, List.of(senders.getFirst()), 21);
          awaitAcceptance(cluster, List.of(writer), 1);
        });
  }

  private static void assertOutlastsHungDisks(
      long logBytes, int messageCount, int messageBytes, Duration stall) {
    assertPasses(
        ClusterSettings.of(5).withHostCount(3).withArchive(new ClusterSettings.Archive(3, 1 << 30)),
        cluster -> {
          List<SimulatedMember> senders = SharedMemoryScripts.listMembers(cluster, 0, 1, 3, 4);
          setLogBytes(cluster, senders.getFirst(), logBytes);
          senders.forEach(it -> it.send(new byte[10]));
          cluster.runFor(Duration.ofMillis(500));
          cluster.getMembers().forEach(it -> cluster.getFaults().hangDisk(it, stall));
          cluster.getFaults().crash(cluster.getMembers().get(2), true);

          for (int index = 0; index < messageCount; index++) {
            senders.forEach(it -> it.send(new byte[messageBytes]));
            cluster.runFor(Duration.ofMillis(1));
          }
          cluster.runFor(stall);

          assertThat(senders)
              .filteredOn(it -> !it.isRunning())
              .map(it -> it.getApplication().getTermination())
              .isEmpty();
          awaitAcceptance(cluster, senders, messageCount + 1);
        });
  }

  private static void awaitAcceptance(
      Cluster cluster, List<SimulatedMember> senders, long sequence) {
    Scripts.awaitCondition(
        cluster,
        () -> senders.stream().allMatch(it -> it.getAcceptedSequence() == sequence),
        TIMEOUT);
  }

  private static Outcome assertPasses(ClusterSettings settings, Consumer<Cluster> script) {
    Outcome outcome =
        new Simulation(1, settings, Boolean.getBoolean("baton.trace") ? System.out::println : null)
            .run(
                cluster -> {
                  cluster.forbidEvictions();
                  script.accept(cluster);
                });
    assertThat(outcome.violations()).isEmpty();
    return outcome;
  }
}
