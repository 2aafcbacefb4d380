package org.baton.core.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.core.StubContext;
import org.baton.core.block.Lanes;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.junit.jupiter.api.Test;

class ProposalGateTest {
  private static final Cut HELD_CUT = new Cut(List.of(new BlockId(2, 1)));

  private long nowNanos;

  @Test
  void stalledLogOffersNoBlocksUntilTheNextDecision() {
    StubContext stubs = new StubContext();
    stubs.provide(Clock.SERVICE, Clock.class, (_, _, _) -> nowNanos);
    ModuleContext context = stubs.createModuleContext();
    Clock clock = context.require(Clock.SERVICE);
    Lanes lanes =
        StubContext.createStub(
            Lanes.class, (_, method, _) -> method.getName().equals("getHeldCut") ? HELD_CUT : true);
    Replica replica =
        new Replica(
            new Position(Round.firstOf(1), 0),
            1,
            StubContext.createRoster(3),
            clock,
            lanes,
            StubContext.createStub(Replica.Observer.class, (_, _, _) -> null));
    ProposalGate gate =
        new ProposalGate(context, lanes, new CommandPool(clock), Duration.ZERO, () -> replica);
    replica.propose(1, Cut.EMPTY, List.of());
    replica.propose(1, Cut.EMPTY, List.of());
    replica.vote();

    nowNanos = MILLISECONDS.toNanos(200);
    assertThat(gate.getAvailableCut(replica)).isEqualTo(HELD_CUT);
    nowNanos = MILLISECONDS.toNanos(300);
    assertThat(gate.getAvailableCut(replica)).isEqualTo(Cut.EMPTY);
    replica.addVotes(Round.firstOf(1), List.of(new VoteTally.Vote(1, 1)));
    assertThat(gate.getAvailableCut(replica)).isEqualTo(HELD_CUT);
  }
}
