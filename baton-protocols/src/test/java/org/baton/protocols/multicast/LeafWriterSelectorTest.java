package org.baton.protocols.multicast;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.protocols.TestGroup;
import org.junit.jupiter.api.Test;

/** The sender is no writer. As an eligible one of six nodes, it may send 3.3 MB/s to one writer. */
class LeafWriterSelectorTest {
  private static final TestGroup GROUP = TestGroup.create(6);
  private static final List<Peer> WRITERS = GROUP.voters().subList(0, 5);
  private static final Peer SENDER = GROUP.voters().getLast();

  @Test
  void leafSpreadsARateThatAnEligibleNodeSendsToOneWriter() {
    assertThat(countRunsByWriter(GROUP, 2_000)).hasSize(1);
    assertThat(countRunsByWriter(GROUP.demote(SENDER), 2_000).values())
        .hasSize(WRITERS.size())
        .allSatisfy(runCount -> assertThat(runCount).isBetween(180, 220));
  }

  @Test
  void quietLeafUsesOneWriter() {
    assertThat(countRunsByWriter(GROUP.demote(SENDER), 100)).hasSize(1);
  }

  /** Sends one run of {@code runBytes} each millisecond for one second. */
  private static Map<Peer, Integer> countRunsByWriter(TestGroup group, int runBytes) {
    var selector = new WriterSelector(group.createRoster(SENDER), WRITERS);
    Map<Peer, Integer> runCounts = new HashMap<>();
    for (int millis = 0; millis < 1000; millis++) {
      runCounts.merge(
          selector.selectWriter(runBytes, false, MILLISECONDS.toNanos(millis)), 1, Integer::sum);
    }
    return runCounts;
  }
}
