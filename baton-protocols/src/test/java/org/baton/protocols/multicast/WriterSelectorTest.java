package org.baton.protocols.multicast;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.protocols.TestGroup;
import org.junit.jupiter.api.Test;

class WriterSelectorTest {
  private final List<Peer> writers = TestGroup.create(8).voters();
  private final WriterSelector selector = new WriterSelector(writers);

  /** Sends one run each millisecond for one second, and counts the runs of each writer. */
  private Map<Peer, Long> sendRuns(int startSecond, int runBytes) {
    return IntStream.range(0, 1000)
        .mapToObj(
            millis ->
                selector.selectWriter(runBytes, MILLISECONDS.toNanos(startSecond * 1000L + millis)))
        .collect(Collectors.groupingBy(writer -> writer, Collectors.counting()));
  }

  @Test
  void lightSenderUsesOneWriter() {
    assertThat(sendRuns(0, 2_000)).containsOnlyKeys(writers.getFirst());
  }

  @Test
  void hotSenderSpreadsEvenlyAndReturnsToOneWriter() {
    assertThat(sendRuns(0, 120_000).values())
        .hasSize(8)
        .allMatch(count -> count > 115 && count < 135);
    assertThat(sendRuns(2, 2_000)).containsOnlyKeys(writers.getFirst());
  }
}
