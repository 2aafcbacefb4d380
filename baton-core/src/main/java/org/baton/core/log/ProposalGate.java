package org.baton.core.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.block.Lanes;
import org.baton.core.state.Command;
import org.baton.spi.ContractViolation;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.baton.spi.service.Timer;
import org.baton.spi.service.TotalOrder;
import org.baton.spi.service.Turn;
import org.jspecify.annotations.Nullable;

/** Offers this member's turns to the order module, and checks the proposals that it makes. */
final class ProposalGate {
  /** A member that loses the turn gets no further checkpoint to end its suspension. */
  private static final long SUSPENSION_EXPIRY_NANOS = MILLISECONDS.toNanos(500);

  private final TotalOrder order;
  private final Lanes lanes;
  private final CommandPool commands;
  private final Clock clock;
  private final Timer timer;
  private final long intervalNanos;

  private long earliestOfferNanos;
  private long suspensionEndNanos;
  private Turn offeredTurn = new Turn(Round.firstOf(0), 0);
  private Turn usedTurn = offeredTurn;
  private long usedByModuleId;

  /** A turn is offered no sooner than {@code interval} after the previous slot. */
  ProposalGate(
      ModuleContext context,
      Lanes lanes,
      CommandPool commands,
      Duration interval,
      Supplier<Replica> replica) {
    this.clock = context.require(Clock.SERVICE);
    this.timer = new Timer(context, () -> offerTurn(replica.get()));
    this.intervalNanos = interval.toNanos();
    this.order = context.require(TotalOrder.SERVICE);
    this.lanes = lanes;
    this.commands = commands;
  }

  void recordSlot() {
    earliestOfferNanos = clock.getNanos() + intervalNanos;
  }

  void recordSubmittedCheckpoint(Command.Checkpoint checkpoint) {
    suspensionEndNanos = checkpoint.suspendsCuts() ? clock.getNanos() + SUSPENSION_EXPIRY_NANOS : 0;
  }

  /** An epoch needs a first slot even without traffic, because that slot announces its view. */
  void offerTurn(Replica replica) {
    Turn turn = replica.findTurn();
    if (turn == null || turn.equals(offeredTurn)) {
      return;
    }
    if (clock.getNanos() < earliestOfferNanos) {
      // An alarm that is a whole interval ahead could be as much late.
      timer.scheduleIfIdle(Math.min(earliestOfferNanos - clock.getNanos(), intervalNanos / 2));
    } else if (!commands.isEmpty()
        || replica.getLog().getLast().round().epoch() < replica.getEpoch()
        || !getAvailableCut(replica).lastBlocks().isEmpty()) {
      offeredTurn = turn;
      order.order(turn);
    }
  }

  /**
   * A stalled log takes no further blocks. A recovery adopts its undecided slots, and is decided
   * only when a majority holds all their blocks. See journal/eviction.md.
   */
  Cut getAvailableCut(Replica replica) {
    boolean isStalled =
        replica.getLog().getLastIndex() > replica.getLog().getDecidedIndex()
            && clock.getNanos() - replica.getLastProgressNanos() > GroupLog.STALL_NANOS;
    if (isStalled || clock.getNanos() < suspensionEndNanos) {
      return Cut.EMPTY;
    }
    List<BlockId> lastBlocks = new ArrayList<>();
    for (BlockId last : lanes.getHeldCut().lastBlocks()) {
      if (last.sequence() > replica.getLog().getCutPosition(last.writerId())) {
        lastBlocks.add(last);
      }
    }
    return new Cut(lastBlocks);
  }

  /** Tells whether a turn that was offered is still unused in the promised round. */
  boolean isOpen(Replica replica, Turn turn) {
    return turn.equals(offeredTurn) && turn.equals(replica.findTurn());
  }

  /** Returns the new slot, or null if the turn has lapsed. */
  @Nullable Slot propose(Replica replica, Turn turn, Cut cut, Peer next, long moduleId) {
    if (turn.equals(usedTurn) && moduleId == usedByModuleId) {
      throw new ContractViolation("it proposed slot " + turn.slotIndex() + " twice");
    }
    if (new Position(turn.round(), turn.slotIndex())
        .isAfter(new Position(offeredTurn.round(), offeredTurn.slotIndex()))) {
      throw new ContractViolation("it proposed slot " + turn.slotIndex() + " without the turn");
    }
    if (!isOpen(replica, turn)) {
      return null;
    }
    Roster roster = replica.getRoster();
    if (!roster.isVoter(next.id())) {
      throw new ContractViolation("it passed the turn to " + next + ", which is not a voter");
    }
    if (!lanes.holds(cut)
        || cut.lastBlocks().size() > roster.getVoters().size()
        || !cut.lastBlocks().stream().allMatch(last -> roster.isVoter(last.writerId()))) {
      throw new ContractViolation("it cut blocks that this member does not hold");
    }
    usedTurn = turn;
    usedByModuleId = moduleId;
    // A retiring instance may not know that its choice has been demoted.
    Peer successor = roster.isEligible(next) ? next : roster.getLeader();
    return replica.propose(successor.id(), cut, commands.toList());
  }
}
