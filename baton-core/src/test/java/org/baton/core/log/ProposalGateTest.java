package org.baton.core.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.baton.core.StubContext;
import org.baton.core.block.Lanes;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.baton.spi.service.RunRange;
import org.junit.jupiter.api.Test;

class ProposalGateTest {
  private static final Cut HELD_CUT = new Cut(List.of(new BlockId(2, 1)));

  private long nowNanos;

  @Test
  void stalledLogTakesNoBlocksUntilTheNextDecision() {
    StubContext stubs = new StubContext();
    stubs.provide(Clock.SERVICE, Clock.class, (_, _, _) -> nowNanos);
    ModuleContext context = stubs.createModuleContext();
    Clock clock = context.require(Clock.SERVICE);
    Lanes lanes = StubContext.createStub(Lanes.class, (_, _, _) -> true);
    Replica replica =
        new Replica(
            new Position(Round.firstOf(1), 0),
            1,
            StubContext.createRoster(3),
            clock,
            lanes,
            StubContext.createStub(Replica.Observer.class, (_, _, _) -> null));
    ProposalGate gate =
        new ProposalGate(
            clock,
            new CommandPool(clock),
            StubContext.createStub(SlotExchange.Events.class, (_, _, _) -> null),
            () -> {});
    replica.propose(RunSequence.EMPTY, List.of());
    replica.propose(RunSequence.EMPTY, List.of());
    replica.vote();
    gate.update(replica);
    RunRange run = RunRange.ofRun(HELD_CUT.lastBlocks().getFirst(), 0);
    gate.addRuns(Round.firstOf(1), List.of(new EndorsedRuns(run, true)));

    nowNanos = MILLISECONDS.toNanos(200);
    assertThat(gate.canPropose(replica)).isTrue();

    nowNanos = MILLISECONDS.toNanos(300);
    assertThat(gate.canPropose(replica)).isFalse();
    replica.addVotes(Round.firstOf(1), List.of(new VoteTally.Vote(1, 1, 1)));
    assertThat(gate.propose(replica).getCut()).isEqualTo(HELD_CUT);
  }
}
