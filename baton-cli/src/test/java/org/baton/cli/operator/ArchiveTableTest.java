package org.baton.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.ArchiveMember;
import org.baton.api.ArchiveMember.State;
import org.baton.api.ArchiveStatus;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.api.View;
import org.baton.api.ZoneStatus;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.node.health.GroupLatency;
import org.baton.core.state.GroupSettings;
import org.baton.core.state.UpgradeStatus;
import org.baton.runtime.admin.MemberReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ArchiveTableTest {
  private static final Peer MEMBER = new Peer(1, "gateway", "host", "host:7800", 0);

  @ParameterizedTest
  @CsvSource({
    "SYNCED, synced, false",
    "NO_SNAPSHOT, no snapshot, false",
    "STALLED, stalled, true",
    "FAILED, failed, true"
  })
  void showsEachStateAndFailsUnlessTheArchiveSyncs(State state, String text, boolean fails) {
    MemberReport report = createReport(new ArchiveMember(MEMBER, state, 7, false), true);

    assertThat(ArchiveTable.formatTable(report.status()).getLast())
        .matches("gateway#\\w+ +" + text + " +7 +no");
    assertThat(report.findFailure().isPresent()).isEqualTo(fails);
  }

  /** Release 0.4.0 reports its last states. */
  @Test
  void showsNoStateWithoutAMajority() {
    MemberReport report = createReport(new ArchiveMember(MEMBER, State.SYNCED, 7, true), false);

    assertThat(ArchiveTable.formatTable(report.status()).getLast())
        .matches("gateway#\\w+ +unknown +7 +no");
    assertThat(report.findFailure()).get().asString().contains("refuses sends");
  }

  private static MemberReport createReport(ArchiveMember state, boolean hasMajority) {
    var status =
        new MemberStatus(
            new View(1, 0, List.of(MEMBER)),
            new Roles(List.of(MEMBER), List.of()),
            List.of(),
            hasMajority,
            9,
            List.of(),
            List.of(),
            new ArchiveStatus(
                1, List.of(MEMBER), 9, Optional.empty(), Optional.empty(), List.of(state)),
            Map.of());
    var diagnostics =
        new Diagnostics(
            Optional.empty(),
            List.of(),
            List.of(),
            Optional.empty(),
            List.of(),
            List.of(),
            Optional.empty(),
            List.of(),
            GroupLatency.UNKNOWN);
    return new MemberReport(
        MEMBER,
        "test",
        status,
        diagnostics,
        UpgradeStatus.UNKNOWN,
        GroupSettings.NONE,
        ZoneStatus.NONE);
  }
}
