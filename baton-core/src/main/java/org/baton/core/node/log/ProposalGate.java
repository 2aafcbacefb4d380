package org.baton.core.node.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.baton.core.service.GroupLog;
import org.baton.core.service.SlotExchange;
import org.baton.core.slot.EndorsedRuns;
import org.baton.core.slot.RunSequence;
import org.baton.core.slot.Slot;
import org.baton.core.state.Command;
import org.baton.core.timing.GroupClock;
import org.baton.spi.service.Round;
import org.jspecify.annotations.Nullable;

/** Collects what this member's next slot will contain, and reports when there can be one. */
final class ProposalGate {
  private final CommandPool commands;
  private final OrderingLimit limit;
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
      GroupClock clock,
      SlotExchange.Events exchangeEvents,
      GroupLog.Events logEvents) {

    this.commands = commands;
    this.limit = limit;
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
    boolean needsTime =
        !sequence.cut().lastBlocks().isEmpty() || pending.contains(new Command.Tick());
    // A reading binds all later ones. So a lone clock is read only once an application needs the
    // time, which it does not get at level 1.
    boolean hasTime = replica.getRoster().getLevel() >= 2 && (needsTime || clock.hasSecondClock());
    long timeMicros = hasTime ? clock.readMicros() : 0;
    Slot slot = replica.propose(sequence, pending, timeMicros);
    for (Command command : slot.commands()) {
      if (command.mayEndEpoch()) {
        epochCommandSlot = slot.index();
      }
    }
    return slot;
  }

  private boolean hasRuns(Replica replica) {
    return !runs.isEmpty() && !awaitsEpochCommand(replica);
  }

  private boolean awaitsEpochCommand(Replica replica) {
    return replica.getExecutedIndex() < epochCommandSlot;
  }
}
