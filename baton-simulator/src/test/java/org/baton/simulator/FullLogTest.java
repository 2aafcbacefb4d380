package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.Scripts.setLogBytes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
   * The log is freed from its start, where the blocks are that wait for the disks. The crashed node
   * keeps them from becoming stable.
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
    assertOutlastsUnorderedBlock(1536 << 10, false);
  }

  /** The small log stands for one of which stopped members pin the rest. */
  @Test
  void logWithoutSpaceForALargeBlockStallsNoSender() {
    assertOutlastsUnorderedBlock(448 << 10, true);
  }

  @Test
  @KnownIssue(
      value = "H81: stopped members pin the log, and the directory has no space to extend it",
      failure = "timeout of PT15S for: condition")
  void logWithoutSpaceInAFullDirectoryStallsNoSender() {
    assertOutlastsUnorderedBlock(448 << 10, false);
  }

  @Test
  void nodeThatRefusesASlotForASecondLogsWhyAndVotesOnceItsDirectoryHasSpace() {
    List<String> warnings = new ArrayList<>();
    Consumer<String> traceOutput =
        line -> {
          if (line.contains("has had no space for")) {
            warnings.add(line);
          }
        };
    Outcome outcome =
        new Simulation(1, ClusterSettings.of(3).withHostCount(2), traceOutput)
            .run(
                cluster -> {
                  SimulatedMember sender = cluster.getMembers().get(1);
                  setLogBytes(cluster, cluster.getMembers().getFirst(), 448 << 10);
                  sender.send(new byte[800_000]);
                  cluster.runFor(Duration.ofMillis(900));
                  assertThat(warnings).isEmpty();
                  cluster.runFor(Duration.ofMillis(400));
                  assertThat(warnings)
                      .singleElement()
                      .asString()
                      .contains("shared memory directory");

                  // Too little for a quarter of the log beside twice the block.
                  SharedMemoryScripts.getFirstNode(cluster).setSpareBytes(1_650_000);
                  awaitAcceptance(cluster, List.of(sender), 1);
                });

    assertThat(outcome.violations()).isEmpty();
  }

  /**
   * The leader orders by a report from before the log's shortage. Nothing becomes durable until the
   * archives are replaced, which needs the vote of the node with that log.
   */
  @ParameterizedTest(name = "compressible {0}")
  @ValueSource(booleans = {false, true})
  void nodeWhoseLogIsFullOfUndurableSlotsVotesForNewArchives(boolean isCompressible) {
    assertPasses(
        ClusterSettings.of(10)
            .withHostCount(5)
            .withArchive(new ClusterSettings.Archive(3, 1 << 30)),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(1));
          List<SimulatedMember> archives =
              cluster.getMembers().stream().filter(SimulatedMember::isArchiveMember).toList();
          List<SimulatedMember> crashed = listHostMembers(cluster, archives.subList(0, 2));
          List<SimulatedMember> others = new ArrayList<>(cluster.getMembers());
          others.removeAll(listHostMembers(cluster, archives));
          others.removeAll(listHostMembers(cluster, List.of(Scripts.getLeader(cluster))));
          List<SimulatedMember> fullHost = listHostMembers(cluster, others.subList(0, 1));
          List<SimulatedMember> survivors =
              cluster.getMembers().stream().filter(it -> !crashed.contains(it)).toList();
          SimulatedMember sender =
              survivors.stream().filter(it -> !fullHost.contains(it)).findFirst().orElseThrow();
          crashed.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMinutes(1)));
          cluster.getFaults().partition(fullHost, false, Duration.ofMillis(200));
          fullHost.forEach(it -> setLogBytes(cluster, it, 1 << 20));
          var random = new Random(1);
          for (int index = 0; index < 40; index++) {
            byte[] prefix = new byte[isCompressible ? 10_000 : 50_000];
            random.nextBytes(prefix);
            sender.send(Arrays.copyOf(prefix, 50_000));
            cluster.runFor(Duration.ofMillis(4));
          }
          crashed.forEach(it -> cluster.getFaults().crash(it, true));

          Scripts.awaitCondition(
              cluster,
              () -> survivors.stream().allMatch(it -> it.getApplication().getLastIndex() == 40),
              TIMEOUT);
          assertThat(cluster.sumCounter("node_memory_shortages")).isPositive();
          assertThat(cluster.sumCounter("stream_gaps")).isZero();
        });
  }

  /** Each opening appends all names to the log, between the slots that the members pin. */
  @Test
  void openingsOfNamesBesideHungDisksFillNoLog() {
    assertPasses(
        ClusterSettings.of(6).withHostCount(3).withArchive(new ClusterSettings.Archive(3, 1 << 30)),
        cluster -> {
          SimulatedMember sender = cluster.getMembers().getLast();
          cluster.getMembers().forEach(it -> setLogBytes(cluster, it, 2 << 20));
          IntStream.range(0, 600)
              .mapToObj(index -> sender.openSender("%064d".formatted(index)))
              .toList()
              .forEach(cluster::await);
          cluster.runFor(Duration.ofSeconds(1));
          cluster
              .getMembers()
              .forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofSeconds(2)));

          for (int index = 0; index < 150; index++) {
            SimulatedMember next = cluster.getMembers().get(index % 6);
            var _ = next.openSender("%064d".formatted(index));
            next.send(new byte[10]);
            cluster.runFor(Duration.ofMillis(5));
          }

          Scripts.awaitCondition(
              cluster,
              () ->
                  cluster.getMembers().stream()
                      .allMatch(it -> it.getApplication().getLastIndex() == 150),
              TIMEOUT);
          assertThat(cluster.sumCounter("node_log_overruns")).isPositive();
          assertThat(cluster.sumCounter("stream_gaps")).isZero();
        });
  }

  private static List<SimulatedMember> listHostMembers(
      Cluster cluster, List<SimulatedMember> members) {
    List<String> hosts = members.stream().map(it -> it.getSelf().host()).toList();
    return cluster.getMembers().stream().filter(it -> hosts.contains(it.getSelf().host())).toList();
  }

  private static void assertOutlastsUnorderedBlock(long logBytes, boolean isExtensible) {
    assertPasses(
        ClusterSettings.of(5).withHostCount(3),
        cluster -> {
          if (isExtensible) {
            cluster.getWorld().allowLogExtensions();
          }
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
