package org.baton.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.cost.Host;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Eight hosts carry 100,000 messages/s, a third of their links. Host 0 has the leader. */
final class SlowHostTest {
  private static final Host.Capacity HOST = new Host.Capacity(8, 1, 40e6, 300e6);
  private static final int MESSAGES_PER_SECOND = 100_000;
  private static final Pattern LOAD_LINE =
      Pattern.compile("LOAD delivered (\\d+),.* blocks_written (\\d+), blocks_repaired (\\d+)");

  @Test
  @Tag("search")
  @KnownIssue(
      value = "O10: the leader is replaced too late for a quiet p99 of 200 ms",
      failure = "Expecting empty but was: \\[(quiet_sender_latency: [^,]*(, )?)+\\]")
  void othersKeepTheirRateBesideALeaderWithACappedLink() {
    assertThat(listCappedLeaderViolations()).isEmpty();
    othersKeepTheirRateAndLittleIsRepaired(0, Incident.Resource.LINK, 0.2);
  }

  @Test
  @Tag("search")
  void leaderWithACappedLinkBreaksNoInvariant() {
    assertThat(listCappedLeaderViolations()).allMatch(OverloadResults::isSpeedMiss);
  }

  @Test
  @Tag("search")
  void overloadSeed120BreaksNoInvariant() {
    assertThat(listSeed120Violations()).allMatch(OverloadResults::isSpeedMiss);
  }

  @Test
  @Tag("search")
  @KnownIssue(
      value = "O10: this seed misses its goodput, and its quiet sender's latency",
      failure =
          "Expecting empty but was: \\[((goodput: with a backlog, |quiet_sender_latency: )[^,]*(, )?)+\\]")
  void overloadSeed120Passes() {
    assertThat(listSeed120Violations()).isEmpty();
  }

  private static List<Violation> listSeed120Violations() {
    return OverloadResults.listViolations(120, OverloadSettings.draw(120, 0, 0));
  }

  private static List<Violation> listCappedLeaderViolations() {
    OverloadSettings settings = createSettings(0, Incident.Resource.LINK, 0.2);
    return Stream.of(1, 2, 3)
        .flatMap(seed -> OverloadResults.listViolations(seed, settings).stream())
        .toList();
  }

  private static OverloadSettings createSettings(
      int hostIndex, Incident.Resource resource, double fraction) {
    var fault = new Incident.SlowHost(2000, 3000, hostIndex, resource, fraction);
    return new OverloadSettings(
        8, Collections.nCopies(8, HOST), false, MESSAGES_PER_SECOND, List.of(fault));
  }

  @ParameterizedTest
  @CsvSource({"5, LINK, 0.2", "5, CPU, 0.02", "0, STOLEN_CPU, 0.1"})
  void othersKeepTheirRateAndLittleIsRepaired(
      int hostIndex, Incident.Resource resource, double fraction) {
    OverloadSettings settings = createSettings(hostIndex, resource, fraction);
    List<MatchResult> seconds = new ArrayList<>();

    Outcome outcome =
        OverloadRun.runSeed(
            1, settings, line -> LOAD_LINE.matcher(line).results().forEach(seconds::add));

    assertThat(outcome.violations()).isEmpty();
    // The slow host's own senders may have to wait.
    assertThat(seconds.subList(3, 6))
        .allSatisfy(
            second -> {
              assertThat(Integer.parseInt(second.group(1)))
                  .isGreaterThan(MESSAGES_PER_SECOND * 8 / 10);
              assertThat(Integer.parseInt(second.group(3)))
                  .isLessThan(Integer.parseInt(second.group(2)) / 10);
            });
  }
}
