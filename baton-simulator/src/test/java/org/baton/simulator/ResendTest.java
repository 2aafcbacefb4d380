package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.baton.api.Peer;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;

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
          SimulatedMember sender =
              cluster.listActive().stream()
                  .filter(it -> it.getStatus().counters().get("blocks_written") == 0)
                  .findFirst()
                  .orElseThrow();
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
}
