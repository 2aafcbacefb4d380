package org.baton.scenario.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.baton.scenario.TestScenarios.parseScenario;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.baton.scenario.format.ScenarioReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrivalProcessTest {
  private static final long SECOND = 1_000_000_000;
  private static final String ZIPF =
      "'senders': {'distribution': 'zipf', 'exponent': 1.0, 'reshuffle_every_s': 10}";

  private static Workload createWorkload(String fields) {
    return new Workload(parseScenario(fields), Optional.empty());
  }

  private static BitSet createView() {
    var view = new BitSet();
    view.set(0, 20);
    return view;
  }

  private static List<Long> listArrivals(Workload workload, int index, BitSet view, int seconds) {
    ArrivalProcess process = workload.createArrivals(index, 0, 1);
    List<Long> times = new ArrayList<>();
    while (process.getTimeNanos() < seconds * SECOND) {
      if (process.advance(view)) {
        times.add(process.getTimeNanos());
      }
    }
    return times;
  }

  private static List<Long> listGroupArrivals(Workload workload, BitSet view, int seconds) {
    return IntStream.range(0, 20)
        .boxed()
        .flatMap(index -> listArrivals(workload, index, view, seconds).stream())
        .toList();
  }

  @Test
  void seedDeterminesTheSchedule() {
    List<Long> first = listArrivals(createWorkload("'seed': 1"), 3, createView(), 2);
    assertThat(first).isNotEmpty().isSorted();
    assertThat(listArrivals(createWorkload("'seed': 1"), 3, createView(), 2)).isEqualTo(first);
    assertThat(listArrivals(createWorkload("'seed': 2"), 3, createView(), 2)).isNotEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"uniform", "single", "zipf"})
  void shareOfRemovedSenderGoesToTheOthers(String distribution) {
    Workload workload = createWorkload("'senders': {'distribution': '" + distribution + "'}");
    BitSet view = createView();
    assertThat(listGroupArrivals(workload, view, 10).size()).isBetween(98_500, 101_500);
    int busiest = workload.rankSenders(view, 0).getFirst();
    view.clear(busiest);
    assertThat(listArrivals(workload, busiest, view, 10)).isEmpty();
    assertThat(listGroupArrivals(workload, view, 10).size()).isBetween(98_500, 101_500);
  }

  @Test
  void zipfSharesFollowTheRankingAndAreReshuffled() {
    Workload workload = createWorkload(ZIPF);
    List<Integer> ranking = workload.rankSenders(createView(), 0);
    double harmonicNumber = 3.5977;
    for (int rank : new int[] {1, 2, 10}) {
      assertThat((double) listArrivals(workload, ranking.get(rank - 1), createView(), 10).size())
          .isCloseTo(100_000 / harmonicNumber / rank, withinPercentage(6));
    }
    assertThat(workload.rankSenders(createView(), 10 * SECOND - 1)).isEqualTo(ranking);
    assertThat(workload.rankSenders(createView(), 10 * SECOND)).isNotEqualTo(ranking);
  }

  @Test
  void rateChangesAtEachSegment() {
    String json =
        """
        {"members": 20, "duration_s": 9, "rate": [{"at_s": 1.05, "messages_per_s": 20000},
                                                  {"at_s": 2.05, "messages_per_s": 0}]}""";
    var workload =
        new Workload(ScenarioReader.parse("test", json.getBytes(UTF_8)), Optional.empty());
    assertThat(listGroupArrivals(workload, createView(), 4))
        .hasSizeBetween(19_400, 20_600)
        .allMatch(time -> time >= 1_050_000_000 && time <= 2_050_000_000);
  }

  @Test
  void microburstsAreSynchronizedAndKeepTheMeanRate() {
    Workload workload =
        createWorkload(
            """
            'arrivals': {'distribution': 'microburst', 'burst_multiplier': 10,
                         'burst_duration_ms': 10, 'mean_burst_interval_ms': 100}""");
    List<Long> times = listGroupArrivals(workload, createView(), 60);
    assertThat((double) times.size()).isCloseTo(600_000, withinPercentage(6));
    // In a burst the group sends 52.6 messages per millisecond, and otherwise 5.3.
    Map<Long, Long> countByMillisecond =
        times.stream().collect(Collectors.groupingBy(t -> t / 1_000_000, Collectors.counting()));
    long burstMilliseconds = countByMillisecond.values().stream().filter(n -> n > 29).count();
    assertThat((double) burstMilliseconds).isCloseTo(6000, withinPercentage(15));
  }
}
