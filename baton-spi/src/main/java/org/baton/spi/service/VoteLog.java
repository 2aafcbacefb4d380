package org.baton.spi.service;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.Service;

/**
 * The private log of one {@link TotalOrder} instance. The stack orders blocks as these slots cut
 * them.
 *
 * <p>A member votes for a slot, automatically, when it receives it. A vote covers all earlier
 * slots. A member that has collected the votes of a majority knows that the slot is decided.
 */
public interface VoteLog {
  Service<VoteLog, Relay, Events> SERVICE = Service.of(VoteLog.class, Relay.class, Events.class);

  /**
   * Appends a slot with {@code cut} and the stack's pending commands, and replies to {@code
   * listener} on this member.
   *
   * <p>It is a contract violation to use a turn twice, to use one that was never offered, to cut a
   * block that is not available, or to pass the turn to a member that is not a voter.
   */
  void propose(Turn turn, Cut cut, Peer nextProposer, Listener<Relay> listener);

  /**
   * Sends a slot, and this member's latest decision. Each destination replies to {@code listener}
   * the first time that the slot is sent to it.
   */
  void sendSlot(long slotIndex, List<Peer> destinations, Listener<Relay> listener);

  /** Sends the collected votes for undecided slots, to each destination that lacks some. */
  void sendVotes(List<Peer> destinations);

  /** Sends the latest decision to each destination to which it has not been sent. */
  void sendDecision(List<Peer> destinations);

  /**
   * Requests a new instance, whose first turn is the leader's. Only the leader's request counts.
   */
  void openRound();

  /** Returns the largest cut that this member can propose. */
  Cut getAvailableCut();

  /** Tells whether this member can still use {@code turn}. */
  boolean isOpen(Turn turn);

  /** Returns the member that has the turn after the last slot of this member's log. */
  Peer getNextProposer();

  long getLastIndex();

  long getDecidedIndex();

  /** Returns the last slot for which {@code voter} is known to have voted in this round, or 0. */
  long getVote(Peer voter);

  /** The replies. */
  interface Relay {
    /** {@code source} is the member that sent the slot, or self for this member's proposal. */
    void onSlot(long slotIndex, Peer proposer, Peer source);
  }

  /** The notifications. */
  interface Events {
    /** This member voted, or received votes that were new to it. */
    default void onVotes() {}

    /** The decided index advanced, by a majority of votes or by another member's decision. */
    default void onDecided(long slotIndex) {}

    /** Never called, because a new round gets a new instance. */
    default void onRoundOpened(Peer owner) {}
  }
}
