package org.baton.core.node.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.spi.Roster;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.Round;
import org.junit.jupiter.api.Test;

class VoteTallyTest {
  private static final List<Peer> NODES =
      IntStream.rangeClosed(1, 3).mapToObj(id -> new Peer(id, "m", "h", "h:" + id)).toList();

  private final VoteTally tally = createTally();

  @Test
  void majorityCountsMembersAndNotNodes() {
    tally.addAll(List.of(new VoteTally.Vote(1, 1, 5), new VoteTally.Vote(2, 1, 5)));
    assertThat(tally.getMajorityIndex()).isZero();

    tally.add(new VoteTally.Vote(0, 4, 9));
    assertThat(tally.getMajorityIndex()).isEqualTo(9);
  }

  @Test
  void repeatedCountsOfOneNodeDoNotAddUp() {
    tally.addAll(
        List.of(
            new VoteTally.Vote(0, 2, 5), new VoteTally.Vote(0, 3, 5), new VoteTally.Vote(0, 2, 6)));

    assertThat(tally.getMajorityIndex()).isZero();
  }

  @Test
  void relayedVotesKeepTheCountOfEachSlot() {
    tally.addAll(List.of(new VoteTally.Vote(0, 1, 7), new VoteTally.Vote(0, 3, 5)));
    VoteTally proposerTally = createTally();

    proposerTally.addAll(tally.listVotesAfter(0));
    proposerTally.add(new VoteTally.Vote(1, 1, 7));

    assertThat(proposerTally.getMajorityIndex()).isEqualTo(5);
  }

  @Test
  void countAboveTheWeightOfItsNodeIsMalformed() {
    assertThatThrownBy(() -> tally.add(new VoteTally.Vote(1, 2, 5)))
        .isInstanceOf(MalformedMessageException.class);
  }

  private static VoteTally createTally() {
    var roster =
        new Roster(
            NODES.getFirst(),
            NODES,
            List.of(),
            new Roles(NODES, List.of()),
            List.of(),
            List.of(5, 1, 1));
    return new VoteTally(Round.firstOf(1), roster);
  }
}
