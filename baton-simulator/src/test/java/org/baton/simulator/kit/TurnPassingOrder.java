package org.baton.simulator.kit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.baton.spi.service.TotalOrder;
import org.baton.spi.service.Turn;
import org.baton.spi.service.VoteLog;
import org.jspecify.annotations.Nullable;

/**
 * An order module of SPI 1, in which the turn circulates among the eligible voters that are not
 * coordinators, if there are any. Once its member has run for {@code hold_onset_ms}, it holds each
 * turn for {@code hold_ms}.
 */
public final class TurnPassingOrder implements ProtocolModule, VoteLog.Events {
  public static final String NAME = "turn-passing";

  public static final ModuleFactory FACTORY =
      new ModuleFactory() {
        @Override
        public ModuleDescription describe() {
          return new ModuleDescription(ModuleKind.TOTAL_ORDER, NAME, 32);
        }

        @Override
        public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
          return new TurnPassingOrder(context, roster, parameters);
        }
      };

  private static final long MIN_HOLD_NANOS = MILLISECONDS.toNanos(1);

  private final Peer self;
  private final Peer successor;
  private final List<Peer> others;
  private final long holdNanos;
  private final long onsetNanos;
  private final Clock clock;
  private final VoteLog log;
  private final Listener<VoteLog.Relay> relay;
  private final Timer holdTimer;
  private @Nullable Turn turn;
  private Peer lastProposer;

  private TurnPassingOrder(ModuleContext context, Roster roster, Parameters parameters) {
    this.self = roster.getSelf();
    List<Peer> ring =
        roster.getVoters().stream()
            .filter(voter -> roster.isEligible(voter) && !roster.getCoordinators().contains(voter))
            .toList();
    this.successor =
        ring.isEmpty() ? roster.getLeader() : ring.get((ring.indexOf(self) + 1) % ring.size());
    this.others = roster.getMembers().stream().filter(member -> !member.equals(self)).toList();
    this.holdNanos = MILLISECONDS.toNanos(parameters.getInt("hold_ms", 0, 0, Integer.MAX_VALUE));
    this.onsetNanos = MILLISECONDS.toNanos(parameters.getInt("hold_onset_ms", 0, 0, 60_000));
    this.lastProposer = self;
    this.clock = context.require(Clock.SERVICE);
    this.log = context.require(VoteLog.SERVICE);
    this.relay = context.listen(VoteLog.SERVICE, this::onSlot);
    this.holdTimer = new Timer(context, this::proposeSlot);
    context.subscribe(VoteLog.SERVICE, this);
    context.provide(TotalOrder.SERVICE, this::holdTurn);
  }

  private void holdTurn(Turn offeredTurn) {
    turn = offeredTurn;
    holdTimer.schedule(
        clock.getNanos() < onsetNanos ? MIN_HOLD_NANOS : Math.max(holdNanos, MIN_HOLD_NANOS));
  }

  private void proposeSlot() {
    log.propose(requireNonNull(turn), log.getAvailableCut(), successor, relay);
  }

  private void onSlot(long slotIndex, Peer proposer, Peer source) {
    lastProposer = proposer;
    if (source.equals(self)) {
      log.sendSlot(slotIndex, others, relay);
    }
    onVotes();
  }

  @Override
  public void onVotes() {
    log.sendVotes(List.of(lastProposer));
  }

  @Override
  public void onDecided(long slotIndex) {
    if (lastProposer.equals(self)) {
      log.sendDecision(others);
    }
  }
}
