package org.baton.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.baton.api.ArchiveMember;
import org.baton.api.ArchiveMember.State;
import org.baton.api.ArchiveStatus;
import org.baton.api.Peer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ArchiveTableTest {
  @ParameterizedTest
  @CsvSource({
    "SYNCED, synced, false",
    "NO_SNAPSHOT, no snapshot, false",
    "STALLED, stalled, true",
    "FAILED, failed, true"
  })
  void showsEachStateAndFailsUnlessTheArchiveSyncs(State state, String text, boolean fails) {
    Peer member = new Peer(1, "gateway", "host", "host:7800", 0);
    ArchiveStatus archive =
        new ArchiveStatus(
            1,
            List.of(member),
            9,
            Optional.empty(),
            Optional.empty(),
            List.of(new ArchiveMember(member, state, 7, false)));

    assertThat(ArchiveTable.formatTable(archive).getLast())
        .matches("gateway#\\w+ +" + text + " +7 +no");
    assertThat(ArchiveTable.findFailure(archive).isPresent()).isEqualTo(fails);
  }
}
