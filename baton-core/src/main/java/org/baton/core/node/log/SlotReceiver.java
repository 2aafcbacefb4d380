package org.baton.core.node.log;

import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.service.SlotExchange;
import org.baton.core.slot.Slot;

/** Merges pushed and pulled slots into the log, in whichever order they arrive. */
final class SlotReceiver {
  private static final int MAX_EARLY_PUSHES = 1024;

  /** A slot that arrived before its predecessor. */
  private record EarlyPush(Peer source, LogMessage.Push push) {}

  private final SlotExchange.Events events;
  private final Supplier<Replica> replica;
  private final Election election;
  private final LogRepair repair;
  private final Consumer<Peer> gapHandler;
  private final TreeMap<Long, EarlyPush> earlyPushes = new TreeMap<>();

  /** {@code gapHandler} receives each source that has slots which this log lacks. */
  SlotReceiver(
      SlotExchange.Events events,
      Supplier<Replica> replica,
      Election election,
      LogRepair repair,
      Consumer<Peer> gapHandler) {
    this.events = events;
    this.replica = replica;
    this.election = election;
    this.repair = repair;
    this.gapHandler = gapHandler;
  }

  void discardEarlyPushes() {
    earlyPushes.clear();
  }

  void onPush(Peer source, LogMessage.Push push) {
    if (!mergePush(source, push)) {
      earlyPushes.put(push.slot().index(), new EarlyPush(source, push));
      if (earlyPushes.size() > MAX_EARLY_PUSHES) {
        earlyPushes.pollFirstEntry();
      }
      gapHandler.accept(source);
    }
    mergeEarlyPushes();
  }

  /** Returns false if the slot must wait for its predecessor. */
  private boolean mergePush(Peer source, LogMessage.Push push) {
    Slot slot = push.slot();
    SlotLog log = replica.get().getLog();
    if (slot.index() > log.getDecidedIndex() && !log.contains(slot.getPreviousPosition())) {
      replica.get().learnDecision(push.decision());
      return !slot.getPosition().isAfter(log.getLast());
    }
    replica.get().merge(new LogMessage.Chain(List.of(slot), push.decision(), slot.getPosition()));
    if (log.find(slot.index()) != null
        && log.contains(slot.getPosition())
        && log.markRelayed(slot.index())) {
      repair.recordPush();
      events.onSlot(slot.index(), source, push.isRelayRequested());
    }
    return true;
  }

  void mergeEarlyPushes() {
    Iterator<EarlyPush> pushes = earlyPushes.values().iterator();
    while (pushes.hasNext()) {
      EarlyPush early = pushes.next();
      if (early.push().slot().index() > replica.get().getLog().getLastIndex() + 1) {
        return;
      }
      if (mergePush(early.source(), early.push())) {
        pushes.remove();
      }
    }
  }

  void onChain(Peer source, LogMessage.Chain chain) {
    Replica state = replica.get();
    Slot lastSent = chain.slots().getLast();
    boolean wasKnown = state.getLog().contains(lastSent.getPosition());
    state.merge(chain);
    mergeEarlyPushes();
    boolean isElection =
        source.id() == state.getPromisedRound().ownerId() && state.isElectionPending();
    if (isElection) {
      election.onOwnerChain();
    }
    if (!state.getLog().contains(lastSent.getPosition())) {
      if (isElection && chain.slots().getFirst().index() > state.getLog().getDecidedIndex() + 1) {
        repair.catchUpFrom(source);
      } else if (lastSent.index() > state.getLog().getDecidedIndex()) {
        gapHandler.accept(source);
      }
    } else if (chain.last().isAfter(state.getLog().getLast())) {
      repair.request(source, lastSent.index() + 1);
    } else if (!wasKnown) {
      repair.recordAnswer(source);
      if (!isElection && source.equals(state.getExpectedProposer())) {
        // The proposer may be waiting for this vote, and would ask again only with its next slot.
        events.onSlot(lastSent.index(), source, false);
      }
    }
  }
}
