package org.baton.simulator.kit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;

/**
 * An order module whose leader outputs nothing until the turn has returned. The turn rotates among
 * the eligible voters that are not coordinators, if there are any. Once its member has run for
 * {@code hold_onset_ms}, it holds each turn for {@code hold_ms}. New roles need a new instance.
 */
public final class TurnPassingOrder implements ProtocolModule, Agreement {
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

  record Turn(boolean isReturned) {}

  private final Roster roster;
  private final List<Peer> ring;
  private final long holdNanos;
  private final long onsetNanos;
  private final Clock clock;
  private final Agreement.Events output;
  private final Channel<Turn> channel;
  private final Timer holdTimer;
  private final List<RunRange> pendingRuns = new ArrayList<>();
  private int turnCount;

  private TurnPassingOrder(ModuleContext context, Roster roster, Parameters parameters) {
    this.roster = roster;
    List<Peer> ordinaryVoters =
        roster.getVoters().stream()
            .filter(voter -> roster.isEligible(voter) && !roster.getCoordinators().contains(voter))
            .toList();
    this.ring = ordinaryVoters.isEmpty() ? List.of(roster.getLeader()) : ordinaryVoters;
    this.holdNanos = MILLISECONDS.toNanos(parameters.getInt("hold_ms", 0, 0, Integer.MAX_VALUE));
    this.onsetNanos = MILLISECONDS.toNanos(parameters.getInt("hold_onset_ms", 0, 0, 60_000));
    this.clock = context.require(Clock.SERVICE);
    this.output = context.getNotifier(Agreement.SERVICE);
    this.channel = new Channel<>(context, Turn.class, (_, turn) -> onTurn(turn));
    this.holdTimer = new Timer(context, () -> channel.send(roster.getLeader(), new Turn(true)));
    context.provide(Agreement.SERVICE, this);
  }

  @Override
  public void offerBlock(BlockHeader block) {
    if (roster.getLeader().equals(roster.getSelf())) {
      if (pendingRuns.isEmpty()) {
        channel.send(ring.get(turnCount++ % ring.size()), new Turn(false));
      }
      pendingRuns.add(RunRange.ofBlock(block.getId()));
    }
  }

  @Override
  public void updateRoles(Roster newRoster) {
    output.onRestartRequired();
  }

  private void onTurn(Turn turn) {
    if (turn.isReturned()) {
      output.onAgreed(pendingRuns);
      pendingRuns.clear();
    } else {
      holdTimer.schedule(
          clock.getNanos() < onsetNanos ? MIN_HOLD_NANOS : Math.max(holdNanos, MIN_HOLD_NANOS));
    }
  }
}
