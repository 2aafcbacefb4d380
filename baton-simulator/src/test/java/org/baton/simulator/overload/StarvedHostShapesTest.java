package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Up to a third of the hosts are starved. Host 0 has the leader. */
@Tag("search")
final class StarvedHostShapesTest {
  @ParameterizedTest
  @CsvSource({"0.05, 5", "0.05, 0", "0.05, 0 1", "0.12, 0 3", "0.3, 0", "0.3, 2 4", "0.6, 0 1"})
  void evictsNobodyAndKeepsEveryInvariant(double cpuFraction, String hostIndexes) {
    StarvedHostRun run =
        StarvedHostRun.starveHosts(
            cpuFraction, Stream.of(hostIndexes.split(" ")).mapToInt(Integer::parseInt).toArray());

    assertThat(run.departures()).isEmpty();
    assertThat(run.violations()).allMatch(OverloadResults::isSpeedMiss);
  }
}
