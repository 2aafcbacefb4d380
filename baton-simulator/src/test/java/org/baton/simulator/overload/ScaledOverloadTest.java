package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.cost.Host;
import org.junit.jupiter.api.Test;

/** Overload runs with a tenth of the usual bandwidth and load, which makes them short. */
final class ScaledOverloadTest {
  private static final int MEMBERS_PER_HOST = 3;
  private static final int MESSAGES_PER_SECOND = 30_000;
  private static final Incident BURST = new Incident.Burst(2000, 3000, 200_000);

  private static List<Violation> listViolations(int hostCount, Incident... incidents) {
    var settings =
        new OverloadSettings(
            MEMBERS_PER_HOST * hostCount,
            Collections.nCopies(hostCount, new Host.Capacity(8, 1, 12e6, 30e6)),
            true,
            MESSAGES_PER_SECOND,
            List.of(incidents));
    return OverloadRun.runSeed(1, settings, null).violations();
  }

  @Test
  void burstWithASwapAndASilentCrash() {
    assertThat(
            listViolations(
                6,
                BURST,
                new Incident.Swap(
                    3000, ModuleSpec.of(ModuleKind.TOTAL_ORDER, "rotating-sequencer")),
                new Incident.Crash(4500, 10, true)))
        .isEmpty();
  }

  /** The quiet sender's p99 is about 220 ms here, which misses its limit. */
  @Test
  void burstBesideASlowHostKeepsItsGoodput() {
    assertThat(
            listViolations(
                6, BURST, new Incident.SlowHost(2000, 4000, 4, Incident.Resource.LINK, 0.1)))
        .extracting(Violation::check)
        .isSubsetOf("quiet_sender_latency");
  }

  @Test
  void oneOfThreeHostsHasTooLittleBandwidth() {
    assertThat(
            listViolations(3, new Incident.SlowHost(2000, 6000, 2, Incident.Resource.LINK, 0.23)))
        .isEmpty();
  }
}
