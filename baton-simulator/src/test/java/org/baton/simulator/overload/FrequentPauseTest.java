package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.cost.Host;
import org.baton.simulator.platform.SeededRandom;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every member is paused for half of the time, as under a busy hypervisor. */
@Tag("search")
final class FrequentPauseTest {
  private static final int MEMBER_COUNT = 8;
  private static final int MEAN_PAUSE_MILLIS = 40;

  private static List<String> failedChecks;

  @BeforeAll
  static void runGroup() {
    var random = new SeededRandom(1);
    List<Incident> pauses = new ArrayList<>();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      int startMillis = OverloadSettings.WARM_UP_MILLIS + 1000;
      while (startMillis < 9000) {
        int durationMillis = 1 + (int) random.nextExponential(MEAN_PAUSE_MILLIS);
        pauses.add(new Incident.Pause(startMillis, durationMillis, index));
        startMillis += durationMillis + 1 + (int) random.nextExponential(MEAN_PAUSE_MILLIS);
      }
    }
    var hosts = Collections.nCopies(MEMBER_COUNT, new Host.Capacity(2, 1, 400e6, 300e6));
    var settings = new OverloadSettings(MEMBER_COUNT, hosts, true, 300_000, pauses);
    failedChecks =
        OverloadRun.runSeed(1, settings, null).violations().stream().map(Violation::check).toList();
  }

  @Test
  void keepsEveryInvariantAndEvictsNobody() {
    assertThat(failedChecks).isSubsetOf("goodput", "delivery_gap", "quiet_sender_latency");
  }

  @Test
  @KnownIssue(
      value = "O10: pauses that exceed the target delay shrink the window",
      failure = "Expecting empty but was: \\[(\"(quiet_sender_latency|goodput)\"(, )?)+\\]")
  void meetsTheSpeedTargets() {
    assertThat(failedChecks).isEmpty();
  }
}
