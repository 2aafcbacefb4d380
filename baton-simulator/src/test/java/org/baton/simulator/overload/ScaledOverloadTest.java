package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.cost.Host;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Overload runs with a tenth of the usual bandwidth and load, which makes them short. */
final class ScaledOverloadTest {
  private static final int MEMBERS_PER_HOST = 3;
  private static final int MESSAGES_PER_SECOND = 30_000;
  private static final int SLOW_HOST_SEED_COUNT = 9;
  private static final int CRASH_SEED_COUNT = 20;
  private static final Incident BURST = new Incident.Burst(2000, 3000, 200_000);
  private static final Incident SWAP =
      new Incident.Swap(3000, ModuleSpec.of(ModuleKind.TOTAL_ORDER, "rotating-sequencer"));
  private static final Incident SILENT_CRASH = new Incident.Crash(4500, 10, true);
  private static final Incident SLOW_HOST =
      new Incident.SlowHost(2000, 4000, 4, Incident.Resource.LINK, 0.1);

  private static List<Violation> listViolations(int hostCount, Incident... incidents) {
    return OverloadResults.listViolations(1, createSettings(hostCount, incidents));
  }

  private static OverloadSettings createSettings(int hostCount, Incident... incidents) {
    return new OverloadSettings(
        MEMBERS_PER_HOST * hostCount,
        Collections.nCopies(hostCount, new Host.Capacity(8, 1, 12e6, 30e6)),
        true,
        MESSAGES_PER_SECOND,
        List.of(incidents));
  }

  @Test
  void burstWithASwapAndASilentCrashMissesAtMostItsGoodput() {
    assertThat(listViolations(6, BURST, SWAP, SILENT_CRASH))
        .extracting(Violation::check)
        .isSubsetOf("goodput");
  }

  /** About a third of the seeds miss the limit, and any change of timing selects others. */
  @Test
  @Tag("search")
  @KnownIssue(
      value = "O46: the goodput is below 70% once few senders have a backlog",
      failure =
          "Expecting empty but was: \\[goodput: with a backlog, "
              + "the median member delivered [56]\\d% of its best rate\\]")
  void burstWithASwapAndASilentCrashKeepsItsGoodput() {
    OverloadSettings settings = createSettings(6, BURST, SWAP, SILENT_CRASH);
    for (int seed = 1; seed <= CRASH_SEED_COUNT; seed++) {
      assertThat(
              OverloadResults.listViolations(seed, settings).stream()
                  .filter(it -> it.check().equals("goodput"))
                  .toList())
          .isEmpty();
    }
  }

  @Test
  @Tag("search")
  @KnownIssue(
      value = "O46: the goodput is 50 to 69% after a slow link has recovered",
      failure =
          "Expecting empty but was: \\[(goodput: with a backlog, "
              + "the median member delivered [56]\\d% of its best rate(, )?)+\\]")
  void burstBesideASlowHostKeepsItsGoodput() {
    assertThat(
            listSlowHostViolations().stream().filter(it -> it.check().equals("goodput")).toList())
        .isEmpty();
  }

  @Test
  @Tag("search")
  void burstBesideASlowHostBreaksNoInvariantAndLeavesNoGap() {
    assertThat(listSlowHostViolations())
        .extracting(Violation::check)
        .isSubsetOf("quiet_sender_latency", "goodput");
  }

  @Test
  @Tag("search")
  @KnownIssue(
      value =
          "O10: some seeds fall below 70% while the host catches up, or exceed a quiet p99 of 200 ms",
      failure =
          "Expecting empty but was: "
              + "\\[((quiet_sender_latency: [^,]*|"
              + "goodput: with a backlog, [^,]*)(, )?)+\\]")
  void burstBesideASlowHostMeetsItsSpeedTargets() {
    assertThat(listSlowHostViolations()).isEmpty();
  }

  private static List<Violation> listSlowHostViolations() {
    OverloadSettings settings = createSettings(6, BURST, SLOW_HOST);
    return IntStream.rangeClosed(1, SLOW_HOST_SEED_COUNT)
        .boxed()
        .flatMap(seed -> OverloadResults.listViolations(seed, settings).stream())
        .toList();
  }

  /** The isolated hosts include the leader's. */
  @Test
  void majorityRefusesNoSendInAPartitionDuringABurst() {
    assertThat(listViolations(5, BURST, new Incident.Partition(3000, 5000, 2)))
        .allMatch(OverloadResults::isSpeedMiss);
  }

  @Test
  void oneOfThreeHostsHasTooLittleBandwidth() {
    assertThat(
            listViolations(3, new Incident.SlowHost(2000, 6000, 2, Incident.Resource.LINK, 0.23)))
        .isEmpty();
  }
}
