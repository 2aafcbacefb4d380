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
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {8, 400})
class WriterSelectorTest {
  private final List<Peer> writers;
  private final WriterSelector selector;
  private final int voterCount;

  WriterSelectorTest(int voterCount) {
    this.voterCount = voterCount;
    TestGroup group = TestGroup.create(voterCount);
    writers = group.voters().subList(0, 8);
    selector = new WriterSelector(group.createRoster(writers.get(5)), writers);
  }

  /** Sends one run each millisecond for one second, and counts the runs of each writer. */
  private Map<Peer, Long> sendRuns(int startSecond, int runBytes) {
    return sendRuns(startSecond, runBytes, true);
  }

  private Map<Peer, Long> sendRuns(int startSecond, int runBytes, boolean hasOwnBacklog) {
    return IntStream.range(0, 1000)
        .mapToObj(
            millis ->
                selector.selectWriter(
                    runBytes, hasOwnBacklog, MILLISECONDS.toNanos(startSecond * 1000L + millis)))
        .collect(Collectors.groupingBy(writer -> writer, Collectors.counting()));
  }

  @Test
  void lightSenderUsesOneWriter() {
    assertThat(sendRuns(0, 2_000)).containsOnlyKeys(writers.get(5));
  }

  @Test
  void hotSenderSpreadsEvenlyAndReturnsToOneWriter() {
    assertThat(sendRuns(0, 120_000).values())
        .hasSize(8)
        .allMatch(count -> count > 115 && count < 135);
    assertThat(sendRuns(2, 2_000)).containsOnlyKeys(writers.get(5));
  }

  @Test
  void hotWriterOfASmallGroupUsesItsOwnLaneUntilThatHasABacklog() {
    assertThat(sendRuns(0, 120_000, false)).hasSize(voterCount == 8 ? 1 : 8);
    assertThat(sendRuns(1, 120_000, true)).hasSize(8);
    assertThat(sendRuns(2, 120_000, false)).as("just after the backlog").hasSize(8);
    assertThat(sendRuns(3, 120_000, false)).hasSize(voterCount == 8 ? 1 : 8);
  }

  @Test
  void overdueOwnLaneIsAvoidedWithoutABacklog() {
    selector.avoidWriter(writers.get(5), 0);

    assertThat(sendRuns(0, 2_000, false)).doesNotContainKey(writers.get(5));
  }

  @Test
  void overdueWriterIsAvoidedForOneSecond() {
    selector.avoidWriter(writers.get(5), 0);

    assertThat(sendRuns(0, 2_000)).doesNotContainKey(writers.get(5));
    assertThat(sendRuns(1, 2_000)).containsOnlyKeys(writers.get(5));
  }
}
