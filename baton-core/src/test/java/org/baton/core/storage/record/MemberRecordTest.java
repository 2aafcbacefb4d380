package org.baton.core.storage.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.state.DurableView;
import org.baton.core.state.Lineage;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.ViewRecord;
import org.junit.jupiter.api.Test;

class MemberRecordTest {
  private static final Peer OWNER = new Peer(1, "m1", "host1", "host1:7800");
  private static final Peer OTHER = new Peer(2, "m2", "host2", "host2:7800");
  private static final MemberRecord LEGACY_RECORD =
      new MemberRecord(
          "orders",
          true,
          List.of(OWNER.id()),
          new MemberRecord.Ballot(0, 0),
          createView(OWNER, List.of()),
          Optional.empty(),
          false);

  @Test
  void recordThatListsAFormerVoterVerifiesTheFiles() {
    MemberRecord next = LEGACY_RECORD.withView(List.of(), createView(OTHER, List.of(OWNER)));

    assertThat(next.hasUnverifiedFiles()).isFalse();
  }

  @Test
  void filesStayUnverifiedAfterARecordThatListsNoFormerVoter() {
    ViewRecord unrelated = createView(OTHER, List.of());

    MemberRecord next = LEGACY_RECORD.withView(List.of(), unrelated).withView(List.of(), unrelated);

    assertThat(next.hasUnverifiedFiles()).isTrue();
  }

  private static ViewRecord createView(Peer voter, List<Peer> departed) {
    var view = new DurableView(List.of(voter), List.of(voter), 2, 0, 0, Map.of());
    return new ViewRecord(
        11,
        new ViewRecord.Version(2, 5),
        9,
        List.of(view),
        departed,
        List.of(),
        Lineage.UNRECORDED,
        SoleVoters.NONE);
  }
}
