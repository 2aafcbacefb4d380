package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Host;
import org.junit.jupiter.api.Test;

/** One of three hosts has too slow a link for 12 s, and about 1.6 MB/s queue for it at a writer. */
final class SlowLinkQueueTest {
  private static final Pattern LOAD_LINE = Pattern.compile("node_skips (\\d+),.* (\\d+) MB queued");

  private record Second(int skipCount, int queuedMegabytes) {}

  @Test
  void queueIsBoundedAndIsDiscardedWhenItsNodeSkips() {
    var settings =
        new OverloadSettings(
            3,
            Collections.nCopies(3, new Host.Capacity(8, 1, 12e6, 30e6)),
            true,
            30_000,
            List.of(new Incident.SlowHost(2000, 12_000, 2, Incident.Resource.LINK, 0.1)));
    List<Second> seconds = new ArrayList<>();

    Outcome outcome =
        OverloadRun.runSeed(
            1,
            settings,
            CostModel.Memory.FREE,
            line ->
                LOAD_LINE
                    .matcher(line)
                    .results()
                    .map(
                        it ->
                            new Second(
                                Integer.parseInt(it.group(1)), Integer.parseInt(it.group(2))))
                    .forEach(seconds::add),
            cluster -> {
              cluster.forbidEvictions();
              cluster.getWorld().setMaxRepairTailBytes(24 << 20);
            });

    assertThat(outcome.violations()).allMatch(OverloadResults::isSpeedMiss);
    assertThat(seconds).allMatch(it -> it.queuedMegabytes() < 12);
    assertThat(seconds.stream().filter(it -> it.skipCount() > 0).findFirst())
        .hasValueSatisfying(it -> assertThat(it.queuedMegabytes()).isLessThan(5));
  }
}
