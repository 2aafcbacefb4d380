package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;

class CongestionTest {
  private static void useDistantLossyLinks(Cluster cluster) {
    long delayNanos = MILLISECONDS.toNanos(20);
    cluster
        .getWorld()
        .getNetwork()
        .setConditions(new NetworkConditions(delayNanos, 0, 125_000_000, 0, 0, 0, false));
  }

  /** The senders offer about twice what the network carries. */
  @Test
  void overloadRepeatsAlmostNoRuns() {
    Scripts.assertPasses(
        8,
        cluster -> {
          NetworkConditions clean = NetworkConditions.CLEAN;
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setConditions(
              new NetworkConditions(
                  clean.delayNanos(), clean.jitterNanos(), 2_000_000, 0, 0, 0, true));
          cluster.getWorkload().start(new Workload.Settings(300, 20, 1, 2000, 0, 0));

          cluster.runFor(Duration.ofSeconds(8));

          assertThat(cluster.sumCounter("runs_resent")).isLessThan(50);
          network.setConditions(clean);
        });
  }

  /** The lane still advances, so only the later runs show that one was lost. */
  @Test
  void overtakenRunIsRepeatedWithoutTheLongTimeout() {
    Scripts.assertPasses(
        12,
        cluster -> {
          useDistantLossyLinks(cluster);
          cluster.getWorkload().start(Workload.Settings.steady(1000));
          cluster.runFor(Duration.ofSeconds(2));
          List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
          SimulatedMember sender =
              ordinary.stream()
                  .filter(it -> it.getStatus().counters().getOrDefault("blocks_written", 0L) == 0)
                  .toList()
                  .getLast();
          for (SimulatedMember other : ordinary) {
            if (!other.equals(sender)) {
              cluster.getFaults().breakLink(sender, other, true, Duration.ofMillis(60));
            }
          }
          long sequence = sender.send(new byte[8]);
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(cluster.sumCounter("runs_resent")).isPositive();
          assertThat(sender.getAcceptedSequence()).isGreaterThan(sequence + 10);
        });
  }

  @Test
  void runsLostInAnOutageAreRepeatedSoonAfterIt() {
    Scripts.assertPasses(
        8,
        cluster -> {
          useDistantLossyLinks(cluster);
          cluster.runFor(Duration.ofSeconds(3));
          List<SimulatedMember> members = cluster.listActive();
          cluster.getFaults().partition(members.subList(0, 4), false, Duration.ofSeconds(5));
          List<Long> sequences = members.stream().map(member -> member.send(new byte[8])).toList();
          cluster.runFor(Duration.ofSeconds(5));
          cluster.getWorkload().start(Workload.Settings.steady(1000));

          cluster.runFor(Duration.ofSeconds(2));

          assertThat(members)
              .zipSatisfy(
                  sequences,
                  (member, sequence) ->
                      assertThat(member.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence));
        });
  }
}
