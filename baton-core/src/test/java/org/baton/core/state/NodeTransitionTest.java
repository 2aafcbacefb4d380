package org.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.platform.Release;
import org.baton.spi.Roster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starts with the voters 1 and 2 in node 1, and the voter 3 in node 3. */
class NodeTransitionTest {
  private GroupState state =
      GroupState.found(
          createPeer(1),
          Arrays.stream(ModuleKind.values()).map(kind -> ModuleSpec.of(kind, "module")).toList());

  @BeforeEach
  void formGroup() {
    admit(2, 1);
    admit(3, 3);
    apply(new Command.ChangeView(state.getEpoch(), List.of(), List.of(2L, 3L), List.of()));
  }

  @Test
  void rosterHasOneWeightedPeerPerNode() {
    Roster roster = state.createRoster(createPeer(1));

    assertThat(roster.getVoters()).extracting(Peer::id).containsExactly(1L, 3L);
    assertThat(roster.getVoters()).extracting(roster::getWeight).containsExactly(2, 1);
  }

  @Test
  void nodeKeepsItsIdAndItsRoleAfterItsCreatorDeparts() {
    evict(1);

    assertThat(state.membership().getNodeRoles().leader().id()).isEqualTo(1);
    assertThat(state.membership().roles().leader().id()).isEqualTo(2);
  }

  @Test
  void nodeWithOnlyLearnersLeftKeepsItsLaneAndHasNoWeight() {
    admit(4, 3);
    evict(3);
    Roster roster = state.createRoster(createPeer(3));

    assertThat(roster.isVoter(3)).isTrue();
    assertThat(roster.getWeight(createPeer(3))).isZero();
  }

  @Test
  void nodeThatHasEndedAdmitsNobody() {
    evict(3);
    admit(4, 3);

    assertThat(state.membership().learners()).isEmpty();
    assertThat(state.membership().findNode(3)).isEmpty();
  }

  @Test
  void learnerMovesToAnotherNodeButVoterDoesNot() {
    admit(4, 3);
    admit(4, 4);
    admit(2, 3);

    assertThat(state.membership().nodes())
        .extracting(Node::listMemberIds)
        .containsExactly(List.of(1L, 2L), List.of(3L), List.of(4L));
  }

  @Test
  void onlyALaterTermOfAMemberOfTheNodeChangesItsDelegate() {
    long epoch = state.getEpoch();

    apply(new Command.RecordDelegate(1, 3, 2));
    apply(new Command.RecordDelegate(1, 2, 1));
    apply(new Command.RecordDelegate(1, 4, 3));

    assertThat(state.membership().roles().leader().id()).isEqualTo(2);
    assertThat(state.getEpoch()).isEqualTo(epoch);
  }

  private void admit(long memberId, long nodeId) {
    apply(
        new Command.ChangeView(
            state.getEpoch(),
            List.of(new Joiner(createPeer(memberId), nodeId, Release.CURRENT)),
            List.of(),
            List.of()));
  }

  private void evict(long memberId) {
    apply(
        new Command.ChangeView(
            state.getEpoch(),
            List.of(),
            List.of(),
            List.of(new Removal(memberId, false, "silent"))));
  }

  private void apply(Command command) {
    state = Transition.apply(state, List.of(command), 0, _ -> 0).state();
  }

  private static Peer createPeer(long id) {
    return new Peer(id, "m" + id, "host", "host:" + id);
  }
}
