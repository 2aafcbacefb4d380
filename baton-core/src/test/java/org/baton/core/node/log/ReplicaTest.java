package org.baton.core.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.core.service.Lanes;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.Position;
import org.baton.core.slot.RunSequence;
import org.baton.core.slot.StateHashes;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Round;
import org.junit.jupiter.api.Test;

class ReplicaTest {
  private static final Round ROUND = Round.firstOf(1);

  private static final List<Peer> VOTERS =
      IntStream.rangeClosed(1, 3).mapToObj(id -> new Peer(id, "m", "h", "h:" + id)).toList();

  private long nowNanos;
  private final Replica replica =
      new Replica(
          new Position(ROUND, 0),
          1,
          new Roster(VOTERS.getFirst(), VOTERS, List.of(), new Roles(VOTERS, List.of())),
          createStub(Clock.class, () -> nowNanos),
          createStub(Lanes.class, () -> true),
          new StateHashes(),
          createStub(Replica.Observer.class, () -> 1));

  @Test
  void voteOfAnEarlierRoundCompletesNoQuorum() {
    Round laterRound = new Round(1, 1, 0, 1);
    List<VoteTally.Vote> votes = List.of(new VoteTally.Vote(1, 1, 1));
    replica.promise(laterRound);
    replica.propose(RunSequence.EMPTY, List.of(), 0);
    replica.vote();

    replica.addVotes(ROUND, votes);
    assertThat(replica.getLog().getDecidedIndex()).isZero();
    replica.addVotes(laterRound, votes);
    assertThat(replica.getLog().getDecidedIndex()).isOne();
  }

  @Test
  void skipKeepsThePromiseOfALaterRound() {
    Round laterRound = new Round(1, 1, 0, 2);
    replica.promise(laterRound);

    replica.skipTo(
        new Position(ROUND, 5),
        EpochStart.found(
            VOTERS.getFirst(),
            MemberConfig.builder("group", "h:1").memoryOnly().disableSecurity().build().modules()),
        replica.getRoster());

    assertThat(replica.getExecutedIndex()).isEqualTo(5);
    assertThat(replica.getPromisedRound()).isEqualTo(laterRound);
  }

  private static <T> T createStub(Class<T> type, Supplier<Object> result) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> method.getReturnType() == boolean.class ? true : result.get()));
  }
}
