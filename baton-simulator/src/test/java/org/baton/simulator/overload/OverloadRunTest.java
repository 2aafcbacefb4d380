package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.cost.Host;
import org.junit.jupiter.api.Test;

/** Tests the runs and their checks, with cases whose result is the same under any flow control. */
final class OverloadRunTest {
  private static Outcome runSmallGroup(Incident... incidents) {
    return OverloadRun.runSeed(
        1,
        new OverloadSettings(
            6,
            Collections.nCopies(3, Host.Capacity.withSpeed(1)),
            true,
            10_000,
            List.of(incidents)),
        null);
  }

  @Test
  void burstWithinTheCapacityPassesAndReplaysExactly() {
    var burst = new Incident.Burst(2000, 500, 100_000);
    Outcome outcome = runSmallGroup(burst);
    assertThat(outcome.violations()).isEmpty();
    assertThat(outcome.totals().get("checks", "total_order") * OpenLoopLoad.BATCH_SIZE / 6)
        .as("deliveries per member")
        .isBetween(110_000L, 130_000L);
    assertThat(runSmallGroup(burst).traceHash()).isEqualTo(outcome.traceHash());
  }

  @Test
  void majorityWithoutBandwidthFailsBothChecks() {
    Outcome outcome =
        runSmallGroup(
            new Incident.SlowHost(4000, 4000, 1, Incident.Resource.LINK, 0.0001),
            new Incident.SlowHost(4000, 4000, 2, Incident.Resource.LINK, 0.0001));
    assertThat(outcome.violations())
        .extracting(Violation::check)
        .contains("delivery_gap", "goodput");
  }

  @Test
  void seedsDrawEverySeverityAndLeaveAHealthyMajority() {
    List<OverloadSettings> seeds =
        LongStream.range(0, 500)
            .mapToObj(seed -> OverloadSettings.draw(seed, seed % 2 == 0 ? 0 : 400, 0))
            .toList();
    assertThat(seeds)
        .allMatch(
            it ->
                2 * IntStream.range(0, it.memberCount()).filter(it::isHealthy).count()
                    > it.memberCount());
    for (Incident.Resource resource : Incident.Resource.values()) {
      assertThat(
              seeds.stream()
                  .flatMap(it -> it.incidents().stream())
                  .flatMap(
                      it ->
                          it instanceof Incident.SlowHost slow && slow.resource() == resource
                              ? Stream.of(slow.fraction())
                              : Stream.empty()))
          .anyMatch(fraction -> fraction < 0.03)
          .anyMatch(fraction -> fraction > 0.8);
    }
  }
}
