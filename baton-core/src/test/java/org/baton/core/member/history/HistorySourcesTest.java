package org.baton.core.member.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Lineage;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.ViewRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistorySourcesTest {
  private static final Peer FORMER_ARCHIVE = new Peer(1, "former", "host", "host:1");

  @ParameterizedTest
  @CsvSource({"former, host:1, 0", "other, host:1, 1", "former, host:2, 1"})
  void holderIsAbsentUnlessAMemberHasItsNameAndAddress(
      String name, String address, int expectedCount) {
    MemberConfig config =
        MemberConfig.builder("group", address).memoryOnly().disableSecurity().build();
    GroupState founded = GroupState.found(new Peer(2, name, "host", address), config.modules());
    var record =
        new ViewRecord(
            1,
            new ViewRecord.Version(1, 1),
            1,
            List.of(),
            List.of(),
            List.of(FORMER_ARCHIVE),
            Lineage.UNRECORDED,
            SoleVoters.NONE);
    var state =
        new GroupState(
            founded.membership(),
            founded.deployment(),
            Optional.of(Durability.createProvisional(3, Optional.empty(), record)));

    assertThat(HistorySources.listAbsentHolders(state)).hasSize(expectedCount);
  }
}
