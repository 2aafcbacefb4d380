package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ResendTest {
  private static final int PAYLOAD_BYTES = 30_000;
  private static final Peer UNKNOWN_PEER = new Peer(1, "unknown", "unknown", "unknown:1");

  /** The other senders keep every lane advancing, so only later runs show the second loss. */
  @Test
  void lostRepetitionIsRepeatedWithoutTheLongTimeout() {
    Scripts.assertPasses(
        12,
        cluster -> {
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setConditions(new NetworkConditions(10_000_000, 0, 125_000_000, 0, 0, 0, false));
          cluster.getWorkload().start(Workload.Settings.steady(1000));
          cluster.runFor(Duration.ofSeconds(2));
          SimulatedMember sender = findNonWriter(cluster);
          var copyCount = new AtomicInteger();
          network.setInterceptor(
              frame ->
                  frame.source().equals(sender.getProcess())
                          && frame.body().length > PAYLOAD_BYTES
                          && copyCount.incrementAndGet() <= 2
                      ? new Frame(
                          frame.source(),
                          UNKNOWN_PEER,
                          frame.priority(),
                          frame.header(),
                          frame.body())
                      : frame);

          long sequence = sender.send(cluster.getWorld().splitRandom().nextBytes(PAYLOAD_BYTES));
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(copyCount).hasValueGreaterThan(2);
          assertThat(sender.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
        });
  }

  /** A stalled pace leaves no share, so each repetition waits until its predecessor is ordered. */
  @Test
  void lostRunsAreRepeatedWithinTheShare() {
    int runCount = 5;
    long delayNanos = 10_000_000;
    Scripts.assertPasses(
        12,
        cluster -> {
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setConditions(new NetworkConditions(delayNanos, 0, 125_000_000, 0, 0, 0, false));
          cluster.getWorkload().start(Workload.Settings.steady(1000));
          cluster.runFor(Duration.ofSeconds(3));
          SimulatedMember sender = findNonWriter(cluster);
          List<Long> copyNanos = new ArrayList<>();
          network.setInterceptor(
              frame ->
                  frame.source().equals(sender.getProcess())
                          && frame.body().length > PAYLOAD_BYTES
                          && ByteBuffer.wrap(frame.body()).getLong(16) == 0
                          && copyNanos.add(cluster.getWorld().getNanos())
                          && copyNanos.size() <= runCount
                      ? new Frame(
                          frame.source(),
                          UNKNOWN_PEER,
                          frame.priority(),
                          frame.header(),
                          frame.body())
                      : frame);
          for (SimulatedMember member : cluster.getMembers()) {
            cluster.getFaults().blockConsumer(member, Duration.ofSeconds(2));
          }
          cluster.runFor(Duration.ofMillis(150));

          for (int index = 0; index < runCount; index++) {
            sender.send(cluster.getWorld().splitRandom().nextBytes(PAYLOAD_BYTES));
            cluster.runFor(Duration.ofMillis(20));
          }
          cluster.runFor(Duration.ofMillis(1500));

          assertThat(copyNanos).hasSize(2 * runCount);
          for (int index = runCount + 1; index < copyNanos.size(); index++) {
            assertThat(copyNanos.get(index) - copyNanos.get(index - 1))
                .isGreaterThan(2 * delayNanos);
          }
        });
  }

  @ParameterizedTest(name = "member {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void largeMessageIsNotRepeatedWhileItIsQueuedOnASlowLink(int senderIndex) {
    Scripts.assertPasses(
        4,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setConditions(new NetworkConditions(1_000_000, 0, 500_000, 0, 0, 0, false));
          SimulatedMember sender = cluster.getMembers().get(senderIndex);
          var copyCount = new AtomicInteger();
          network.setInterceptor(
              frame -> {
                copyCount.addAndGet(frame.body().length / 1_000_000);
                return frame;
              });

          long sequence = sender.send(cluster.getWorld().splitRandom().nextBytes(1_000_000));
          cluster.runFor(Duration.ofSeconds(30));

          // Each of the 12 directed links needs at most one copy.
          assertThat(copyCount).hasValueBetween(3, 12);
          assertThat(sender.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
        });
  }

  @Test
  void smallBlockIsNotRepairedAgainWhileItsCopyIsQueued() {
    Scripts.assertPasses(
        4,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          Map<List<Object>, Integer> copyCounts = new HashMap<>();
          network.setInterceptor(
              frame -> {
                // Runs on the way to their writer have the lane sequence 0.
                if (frame.body().length > 10_000 && ByteBuffer.wrap(frame.body()).getLong(16) > 0) {
                  copyCounts.merge(
                      List.of(
                          frame.source(),
                          frame.destination(),
                          Arrays.hashCode(frame.header()),
                          Arrays.hashCode(frame.body())),
                      1,
                      Integer::sum);
                }
                return frame;
              });

          sendOverSlowLinks(cluster);

          // The first repetition needs no probe.
          assertThat(Collections.max(copyCounts.values())).isLessThanOrEqualTo(2);
        });
  }

  @Test
  void smallRunsAreRepeatedAtMostOnceWhileTheyAreQueued() {
    Scripts.assertPasses(
        4,
        cluster -> {
          cluster.getWorkload().stop();
          sendOverSlowLinks(cluster);

          assertThat(cluster.sumCounter("runs_resent")).isLessThanOrEqualTo(60);
        });
  }

  @Test
  void smallRunsAreNotRepeatedWhileTheyAreQueued() {
    Scripts.assertPasses(
        4,
        cluster -> {
          sendOverSlowLinks(cluster);

          assertThat(cluster.sumCounter("runs_resent")).isZero();
        });
  }

  @ParameterizedTest(name = "member {0}")
  @ValueSource(ints = {1, 2, 3})
  void smallRunsOfAnyMemberAreNotRepeatedWhileTheyAreQueued(int senderIndex) {
    Scripts.assertPasses(
        4,
        cluster -> {
          sendOverSlowLinks(cluster, cluster.getMembers().get(senderIndex));

          // The few runs for a writer that becomes a leaf go to another one.
          assertThat(cluster.sumCounter("runs_resent")).isLessThanOrEqualTo(6);
        });
  }

  @Test
  @KnownIssue(
      value = "H15: the runs for a writer that becomes a leaf go to another one without a probe",
      failure = "expected: 0L but was: \\dL")
  void queuedRunsAreNotRepeatedForANewLeaf() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(12),
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(1000));
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember writer =
              Scripts.listOrdinary(cluster).stream()
                  .max(Comparator.comparing(it -> it.getStatus().counters().get("blocks_written")))
                  .orElseThrow();

          cluster.getWorld().getNetwork().setBulkDelay(writer.getIndex(), 500_000_000);
          cluster.runFor(Duration.ofSeconds(2));
          cluster.getWorld().getNetwork().setBulkDelay(writer.getIndex(), 0);

          assertThat(cluster.sumCounter("runs_resent")).isZero();
        });
  }

  /** As over TCP, the probes wait behind the frame that is lost. The control frames pass. */
  @ParameterizedTest(name = "{0} messages")
  @ValueSource(ints = {1, 50})
  void runsBypassAWriterWhoseBulkConnectionIsStalled(int messageCount) {
    Scripts.assertPasses(
        12,
        cluster -> {
          cluster.forbidEvictions();
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember sender =
              cluster.listActive().stream()
                  .filter(it -> it.getStatus().counters().get("blocks_written") == 0)
                  .findFirst()
                  .orElseThrow();
          var writer = new AtomicReference<Peer>();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame -> {
                if (!frame.source().equals(sender.getProcess())
                    || frame.priority() != Network.Priority.BULK) {
                  return frame;
                }
                writer.compareAndSet(null, frame.destination());
                return frame.destination().equals(writer.get()) ? Scripts.dropFrame(frame) : frame;
              });

          long sequence = sender.getAcceptedSequence() + messageCount;
          for (int index = 0; index < messageCount; index++) {
            sender.send(new byte[5000]);
            cluster.runFor(Duration.ofMillis(10));
          }

          Scripts.awaitCondition(
              cluster, () -> sender.getAcceptedSequence() == sequence, Duration.ofMillis(1500));
          network.setInterceptor(frame -> frame);
        });
  }

  private static SimulatedMember findNonWriter(Cluster cluster) {
    return cluster.listActive().stream()
        .filter(it -> it.getStatus().counters().get("blocks_written") == 0)
        .findFirst()
        .orElseThrow();
  }

  private static void sendOverSlowLinks(Cluster cluster) {
    sendOverSlowLinks(cluster, Scripts.getLeader(cluster));
  }

  private static void sendOverSlowLinks(Cluster cluster, SimulatedMember sender) {
    cluster
        .getWorld()
        .getNetwork()
        .setConditions(new NetworkConditions(1_000_000, 0, 200_000, 0, 0, 0, false));
    var random = cluster.getWorld().splitRandom();
    for (int index = 0; index < 60; index++) {
      sender.send(random.nextBytes(10_000));
      cluster.runFor(Duration.ofMillis(30));
    }
    cluster.runFor(Duration.ofSeconds(30));
  }

  /** Each repeated batch lengthens the timeout, so one timeout for each writer would take long. */
  @Test
  void runsThatAreLostOnEveryWriterAreRepeatedAfterOneTimeout() {
    Scripts.assertPasses(
        12,
        cluster -> {
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setConditions(new NetworkConditions(10_000_000, 0, 125_000_000, 0, 0, 0, false));
          cluster.getWorkload().start(Workload.Settings.steady(1000));
          cluster.runFor(Duration.ofSeconds(2));
          SimulatedMember sender = findNonWriter(cluster);
          network.setInterceptor(
              frame -> frame.body().length > PAYLOAD_BYTES ? Scripts.dropFrame(frame) : frame);
          var random = cluster.getWorld().splitRandom();
          for (int index = 0; index < 24; index++) {
            sender.send(random.nextBytes(PAYLOAD_BYTES));
            cluster.runFor(Duration.ofMillis(2));
          }
          long sequence = sender.send(new byte[8]);
          cluster.runFor(Duration.ofMillis(30));
          network.setInterceptor(frame -> frame);

          Scripts.awaitCondition(
              cluster, () -> sender.getAcceptedSequence() >= sequence, Duration.ofMillis(600));
        });
  }

  /** The other senders keep the lanes of the unreachable writers advancing. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void runsAreRepeatedSoonAfterAnOutageOfTwoLinks(long seed) {
    List<ModuleSpec> modules = List.of(ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "mesh"));
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(5).withModules(modules),
        cluster -> {
          cluster.forbidEvictions();
          Scripts.disableRetransmission(cluster);
          cluster.getWorkload().start(Workload.Settings.steady(200));
          for (int outage = 0; outage < 4; outage++) {
            cluster.runFor(Duration.ofSeconds(4));
            List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
            SimulatedMember sender = ordinary.getFirst();

            for (SimulatedMember peer : List.of(Scripts.getLeader(cluster), ordinary.getLast())) {
              cluster.getFaults().breakLink(sender, peer, false, Duration.ofSeconds(6));
            }
            cluster.runFor(Duration.ofMillis(5990));
            long sequence = sender.send(new byte[100]);

            Scripts.awaitCondition(
                cluster, () -> sender.getAcceptedSequence() >= sequence, Duration.ofSeconds(2));
          }
        });
  }
}
