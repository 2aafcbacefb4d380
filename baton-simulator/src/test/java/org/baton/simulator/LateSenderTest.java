package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/**
 * How soon the other nodes deliver the messages of a node that gets its blocks 3 s late, and its
 * control frames up to 500 ms late. All times are virtual.
 */
final class LateSenderTest {
  private static final int HOST_COUNT = 4;
  private static final int MEMBER_COUNT = 3 * HOST_COUNT;
  private static final int PAYLOAD_BYTES = 5000;
  private static final int LOAD_MILLIS = 4500;

  /** A group in which the leader sends 5 MB/s, and the last member of the late node sends too. */
  private static final class LateGroup {
    final Cluster cluster;
    final SimulatedMember sender;
    final List<SimulatedMember> lateMembers;
    final Random random = new Random(1);
    int senderPayloadBytes = PAYLOAD_BYTES;
    int refusalCount;
    int deliveredCount;
    long maxLatencyNanos;

    LateGroup(Cluster cluster) {
      this.cluster = cluster;
      int hostIndex =
          Scripts.listOrdinary(cluster).stream()
              .map(it -> it.getIndex() % HOST_COUNT)
              .filter(
                  host ->
                      cluster.listCoordinators().stream()
                          .noneMatch(it -> it.getIndex() % HOST_COUNT == host))
              .findFirst()
              .orElseThrow();
      lateMembers =
          cluster.getMembers().stream()
              .filter(it -> it.getIndex() % HOST_COUNT == hostIndex)
              .toList();
      sender = lateMembers.getLast();
    }

    /** Returns once the node has lagged for 2 s, and measures the latency from then on. */
    void startLoad(int sendIntervalMillis, int controlDelayMillis) {
      cluster.forbidEvictions();
      cluster.getWorkload().stop();
      SimulatedMember leader = Scripts.getLeader(cluster);
      for (int millis = 0; millis < LOAD_MILLIS; millis++) {
        cluster.schedule(MILLISECONDS.toNanos(millis), () -> leader.send(new byte[PAYLOAD_BYTES]));
        if (millis % sendIntervalMillis == 0) {
          cluster.schedule(MILLISECONDS.toNanos(millis), this::sendMessage);
        }
      }
      leader
          .getApplication()
          .setMessageObserver(
              message -> {
                if (message.sender().equals(sender.getSelf())) {
                  long sentNanos = message.payload().getLong(message.payload().position());
                  maxLatencyNanos =
                      Math.max(maxLatencyNanos, cluster.getWorld().getNanos() - sentNanos);
                  deliveredCount++;
                }
              });
      cluster.runFor(Duration.ofMillis(500));
      setDelays(3000, controlDelayMillis);
      cluster.runFor(Duration.ofSeconds(2));
      maxLatencyNanos = 0;
    }

    private void sendMessage() {
      byte[] payload = new byte[senderPayloadBytes];
      random.nextBytes(payload);
      ByteBuffer.wrap(payload).putLong(cluster.getWorld().getNanos());
      refusalCount += sender.send(payload) < 0 ? 1 : 0;
    }

    /** Applies {@code function} to the frames in which the late node sends its runs. */
    void interceptRuns(UnaryOperator<Frame> function) {
      cluster
          .getWorld()
          .getNetwork()
          .setInterceptor(
              frame ->
                  frame.priority() == Network.Priority.BULK
                          && frame.body().length > PAYLOAD_BYTES
                          && lateMembers.stream()
                              .anyMatch(it -> it.getProcess().equals(frame.source()))
                      ? function.apply(frame)
                      : frame);
    }

    private void setDelays(int bulkMillis, int controlMillis) {
      SimulatedNetwork network = cluster.getWorld().getNetwork();
      for (SimulatedMember late : lateMembers) {
        network.setBulkDelay(late.getIndex(), MILLISECONDS.toNanos(bulkMillis));
        for (SimulatedMember source : cluster.getMembers()) {
          network.setLinkDelay(
              source.getIndex(), late.getIndex(), MILLISECONDS.toNanos(controlMillis));
        }
      }
    }

    /** Runs until the load has ended, and the node has caught up. */
    Duration measureMaxLatency() {
      cluster.runFor(Duration.ofMillis(LOAD_MILLIS - 2500));
      setDelays(0, 0);
      cluster.runFor(Duration.ofMillis(3500));
      assertThat(deliveredCount).isPositive();
      assertThat(refusalCount).as("refusals").isZero();
      return Duration.ofNanos(maxLatencyNanos);
    }
  }

  private static void runGroup(int sendBufferBytes, Consumer<LateGroup> script) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(MEMBER_COUNT)
            .withHostCount(HOST_COUNT)
            .withBuffers(sendBufferBytes, 1 << 30),
        cluster -> script.accept(new LateGroup(cluster)));
  }

  /** A release takes several target delays, in which the sender needs four allowances. */
  @Test
  void busySenderDoesNotWaitForCredit() {
    runGroup(
        32 << 20,
        group -> {
          group.startLoad(4, 500);

          assertThat(group.measureMaxLatency()).isLessThan(Duration.ofMillis(50));
        });
  }

  @Test
  void senderBelowHalfOfTheAllowanceDoesNotWaitForCredit() {
    runGroup(
        32 << 20,
        group -> {
          group.startLoad(16, 300);

          assertThat(group.measureMaxLatency()).isLessThan(Duration.ofMillis(50));
        });
  }

  /** The buffer holds the messages of under a second. */
  @Test
  void orderedMessagesLeaveTheSendBuffer() {
    runGroup(
        2 << 20,
        group -> {
          group.startLoad(2, 150);

          assertThat(group.measureMaxLatency()).isLessThan(Duration.ofMillis(50));
        });
  }

  /** The node has executed none of the 5 MB that it has sent in the last 2 s. */
  @Test
  void successorRepeatsNoOrderedRunAndGetsCreditBeforeItExecutes() {
    runGroup(
        32 << 20,
        group -> {
          Cluster cluster = group.cluster;
          group.startLoad(2, 150);
          long[] byteCount = {0};
          group.interceptRuns(
              frame -> {
                byteCount[0] += frame.getByteCount();
                return frame;
              });

          cluster.listDelegates().stream()
              .filter(group.lateMembers::contains)
              .forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(500)));

          assertThat(group.measureMaxLatency()).isLessThan(Duration.ofMillis(200));
          assertThat(cluster.sumCounter("takeovers")).isPositive();
          assertThat(byteCount[0])
              .as("bytes, of 5 MB that are new")
              .isBetween(4_900_000L, 6_500_000L);
        });
  }

  /** Each message is a run, and up to four are sent during a turn of the delegate. */
  @Test
  void starvedDelegateTakesSeveralRunsOfASenderInATurn() {
    runGroup(
        32 << 20,
        group -> {
          Cluster cluster = group.cluster;
          for (SimulatedMember member : group.lateMembers) {
            if (cluster.listDelegates().contains(member)) {
              member.getProcess().exhaustTurnBudget();
              cluster
                  .getFaults()
                  .starve(member, Duration.ofMillis(40), Duration.ofMillis(LOAD_MILLIS));
            }
          }
          group.senderPayloadBytes = 70_000;
          group.startLoad(10, 0);

          assertThat(group.measureMaxLatency()).isLessThan(Duration.ofMillis(200));
        });
  }

  @Test
  void lostRunIsRepeatedBeforeItsNodeExecutesTheLaterSlots() {
    runGroup(
        32 << 20,
        group -> {
          group.startLoad(2, 150);
          int[] frameCount = {0};

          group.interceptRuns(frame -> frameCount[0]++ < 3 ? Scripts.dropFrame(frame) : frame);

          assertThat(group.measureMaxLatency()).isLessThan(Duration.ofMillis(1200));
          assertThat(frameCount[0]).isGreaterThan(3);
        });
  }
}
