package org.baton.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.node.health.MemberHealth;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusTablesTest {
  @Test
  void abbreviatesALargeGroupToItsLeaderAndItsWorstMembers() {
    var members = IntStream.range(0, 400).mapToObj(StatusTablesTest::createSummary).toList();

    List<String> lines = new StatusTables(3).formatMembers(members, List.of());

    assertThat(lines)
        .map(line -> line.split("[# ]", 2)[0])
        .containsExactly("", "MEMBER", "m7", "m3", "m399", "and");
    assertThat(lines.getLast()).startsWith("and 397 more");
  }

  @ParameterizedTest
  @CsvSource({"host, drained", "other, demoted"})
  void namesTheCauseOfADemotion(String drainedHost, String expectedRole) {
    var summary =
        new Diagnostics.MemberSummary(
            createSummary(0).member(), Diagnostics.Role.DEMOTED, Optional.empty(), false);

    assertThat(new StatusTables(1).formatMembers(List.of(summary), List.of(drainedHost)).getLast())
        .contains(expectedRole);
  }

  @ParameterizedTest
  @CsvSource({
    "true, it left, left",
    "false, its process has exited, evicted",
    "false, the group restarted as generation 2, stopped"
  })
  void namesTheTypeOfADeparture(boolean isVoluntary, String reason, String expectedType) {
    var departure = new Departure(createSummary(0).member(), isVoluntary, reason, 0);

    assertThat(StatusTables.describeDeparture(departure).get(1)).isEqualTo(expectedType);
  }

  /** The lag in milliseconds equals {@code index}. */
  private static Diagnostics.MemberSummary createSummary(int index) {
    var state = index == 3 ? MemberHealth.State.UNRESPONSIVE : MemberHealth.State.HEALTHY;
    return new Diagnostics.MemberSummary(
        new Peer(index + 1L, "m" + index, "host", "host:" + index),
        index == 7 ? Diagnostics.Role.LEADER : Diagnostics.Role.VOTER,
        Optional.of(new MemberHealth(state, index, 0, 0, 0, Optional.empty(), false)),
        false);
  }
}
