package org.baton.core.node.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.baton.core.block.Block;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Lanes;
import org.baton.core.service.SlotExchange;
import org.baton.core.slot.EndorsedRuns;
import org.baton.core.slot.RunSequence;
import org.baton.core.slot.Slot;
import org.baton.core.state.Command;
import org.baton.core.timing.GroupClock;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.jspecify.annotations.Nullable;

/** Collects what this member's next slot will contain, and reports when there can be one. */
final class ProposalGate {
  private final CommandPool commands;
  private final OrderingLimit limit;
  private final Lanes lanes;
  private final GroupClock clock;

  private final SlotExchange.Events exchangeEvents;
  private final GroupLog.Events logEvents;
  private final Deque<EndorsedRuns> runs = new ArrayDeque<>();

  private @Nullable Round proposingRound;

  /**
   * The last slot of this round that may end the epoch. Runs wait for its execution: otherwise they
   * would be void, and a node that wrongly stayed in the epoch would deliver them.
   */
  private long epochCommandSlot;

  private boolean wasProposable;
  private boolean wasUrgent;

  ProposalGate(
      CommandPool commands,
      OrderingLimit limit,
      Lanes lanes,
      GroupClock clock,
      SlotExchange.Events exchangeEvents,
      GroupLog.Events logEvents) {

    this.commands = commands;
    this.limit = limit;
    this.lanes = lanes;
    this.clock = clock;
    this.exchangeEvents = exchangeEvents;
    this.logEvents = logEvents;
  }

  void addRuns(Round round, List<EndorsedRuns> endorsedRuns) {
    if (round.equals(proposingRound)) {
      runs.addAll(endorsedRuns);
    }
  }

  /** Notifies of what has changed since the last call. */
  void update(Replica replica) {
    Round round = replica.isProposer() ? replica.getPromisedRound() : null;
    if (!Objects.equals(round, proposingRound)) {
      proposingRound = round;
      runs.clear();
      epochCommandSlot = 0;

      wasProposable = false;
      logEvents.onProposingRound(Optional.ofNullable(round));
    }
    boolean isProposable = canPropose(replica);
    boolean isUrgent = isProposable && (hasRuns(replica) || !commands.isPeriodic());
    if (isProposable && (!wasProposable || (isUrgent && !wasUrgent))) {
      exchangeEvents.onProposable(isUrgent);
    }
    wasProposable = isProposable;
    wasUrgent = isUrgent;
  }

  /** An epoch needs a first slot even without traffic, because that slot announces its view. */
  boolean canPropose(Replica replica) {
    return replica.getPromisedRound().equals(proposingRound)
        && replica.isBelowUndecidedLimit()
        && (!commands.isEmpty()
            || replica.getLog().getLast().round().epoch() < replica.getEpoch()
            || (hasRuns(replica) && limit.getAvailableBytes(replica.getLog()) > 0));
  }

  /** Returns the new slot, or null if there can be none. */
  @Nullable Slot propose(Replica replica) {
    wasProposable = false;
    if (!replica.isProposer() || !canPropose(replica)) {
      return null;
    }
    RunSequence sequence =
        awaitsEpochCommand(replica) ? RunSequence.EMPTY : limit.takeRuns(runs, replica.getLog());
    List<Command> pending = commands.toList();
    // A reading binds all later ones. So a lone clock is read only once an application needs the
    // time, which it does not get at level 1.
    boolean hasTime =
        replica.getRoster().getLevel() >= 2
            && (clock.hasSecondClock()
                || mayHaveMessages(sequence.cut())
                || pending.contains(new Command.Tick()));
    long timeMicros = hasTime ? clock.readMicros() : 0;
    Slot slot = replica.propose(sequence, pending, timeMicros);
    for (Command command : slot.commands()) {
      if (command.mayEndEpoch()) {
        epochCommandSlot = slot.index();
      }
    }
    return slot;
  }

  /** The probes of a trial must not start the group time. They have the sequence 0. */
  private boolean mayHaveMessages(Cut cut) {
    if (clock.hasStarted()) {
      return !cut.lastBlocks().isEmpty();
    }
    for (BlockId last : cut.lastBlocks()) {
      long orderedPosition = lanes.getOrderedPosition(last.writerId());
      for (long sequence = last.sequence(); sequence > orderedPosition; sequence--) {
        Block block = lanes.getBlock(new BlockId(last.writerId(), sequence));
        if (IntStream.range(0, block.getRunCount())
            .anyMatch(it -> block.getFirstSequence(it) > 0)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasRuns(Replica replica) {
    return !runs.isEmpty() && !awaitsEpochCommand(replica);
  }

  private boolean awaitsEpochCommand(Replica replica) {
    return replica.getExecutedIndex() < epochCommandSlot;
  }
}
