package org.example.chain;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;
import org.baton.spi.service.TotalOrder;
import org.baton.spi.service.Turn;
import org.baton.spi.service.VoteLog;
import org.jspecify.annotations.Nullable;

/**
 * Orders slots along short chains. The leader sends a slot to the head of each chain. Each member
 * passes on the slot, and then the votes of the chain so far, and the tail returns them to the
 * leader. No member but the leader has more than two links.
 *
 * <p>There is no code for agreement, recovery, membership or swaps: the stack provides those. A
 * paused member delays the rest of its chain until the stack demotes it.
 */
final class ChainOrder implements ProtocolModule, TotalOrder, VoteLog.Events {
  /** A slot that is undecided for this long gets a successor, whose votes cover it too. */
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);

  private final Roster roster;
  private final Chains chains;
  private final VoteLog log;
  private final Listener<VoteLog.Relay> relay;
  private final Timer retryTimer;

  private @Nullable Turn pendingTurn;
  private Peer leader;
  private long lastSlotIndex;
  private List<Peer> slotDestinations = List.of();
  private List<Peer> voteDestinations = List.of();

  /** The member whose votes this member awaits before it passes them on, or self at a head. */
  private Peer predecessor;

  ChainOrder(ModuleContext context, Roster roster, Chains chains) {
    this.roster = roster;
    this.chains = chains;
    this.leader = roster.getLeader();
    this.predecessor = roster.getSelf();
    this.log = context.require(VoteLog.SERVICE);
    this.relay = context.listen(VoteLog.SERVICE, this::onSlot);
    this.retryTimer = new Timer(context, this::proposeSlot);
    context.subscribe(VoteLog.SERVICE, this);
    context.provide(TotalOrder.SERVICE, this);
  }

  /** One slot is undecided at a time, so the cuts grow with the load. */
  @Override
  public void order(Turn turn) {
    pendingTurn = turn;
    if (log.getDecidedIndex() == log.getLastIndex()) {
      proposeSlot();
    } else {
      retryTimer.schedule(RETRY_NANOS);
    }
  }

  private void proposeSlot() {
    if (pendingTurn != null && log.isOpen(pendingTurn)) {
      log.propose(pendingTurn, log.getAvailableCut(), leader, relay);
    }
    pendingTurn = null;
    retryTimer.cancel();
  }

  private void onSlot(long slotIndex, Peer proposer, Peer source) {
    Peer self = roster.getSelf();
    Peer successor = chains.getSuccessor();
    List<Peer> destinations = new ArrayList<>();
    if (source.equals(self)) {
      destinations.addAll(chains.getHeads());
      destinations.remove(self);
    }
    if (successor != null) {
      destinations.add(successor);
    }
    log.sendSlot(slotIndex, destinations, relay);

    lastSlotIndex = slotIndex;
    slotDestinations = destinations;
    predecessor = source.equals(proposer) ? self : source;
    voteDestinations = List.of(successor != null ? successor : proposer);
    onVotes();
  }

  /** The index check keeps a retiring instance silent about the slots of its replacement. */
  @Override
  public void onVotes() {
    long chainVote = Math.min(log.getVote(roster.getSelf()), log.getVote(predecessor));
    if (chainVote >= lastSlotIndex && log.getDecidedIndex() < lastSlotIndex) {
      log.sendVotes(voteDestinations);
    }
  }

  @Override
  public void onDecided(long slotIndex) {
    log.sendDecision(slotDestinations);
    if (slotIndex >= lastSlotIndex) {
      slotDestinations = List.of();
    }
    if (slotIndex == log.getLastIndex()) {
      proposeSlot();
    }
  }

  /** A round follows a failure, often the leader's, so its owner keeps the turn. */
  @Override
  public void onRoundOpened(Peer owner) {
    leader = owner;
  }
}
