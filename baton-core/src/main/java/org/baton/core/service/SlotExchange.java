package org.baton.core.service;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Service;
import org.baton.spi.service.Cut;

/**
 * The side of the replicated log that moves slots, votes and decisions between members.
 *
 * <p>A member votes for a slot once it holds all slots up to it and their blocks, so a vote covers
 * all earlier slots. Whatever a route loses is repaired, slowly, by pull.
 */
public interface SlotExchange {
  Service<SlotExchange, Service.None, Events> SERVICE =
      Service.of(SlotExchange.class, Service.None.class, Events.class);

  /** Appends a slot with the submitted runs and commands, if this member still can. */
  void propose();

  /** Sends a slot, and this member's latest decision. */
  void sendSlot(long slotIndex, List<Peer> destinations, boolean isRelayRequested);

  /** Sends the collected votes for undecided slots, to each destination that lacks some. */
  void sendVotes(List<Peer> destinations);

  /** Sends the latest decision to each destination to which it has not been sent. */
  void sendDecision(List<Peer> destinations);

  long getLastIndex();

  long getDecidedIndex();

  /** Returns the last slot up to which this node holds all blocks. */
  long getHeldIndex();

  /** Returns the cut of a slot that is in the log and not executed. */
  Cut getCut(long slotIndex);

  /** Returns the last slot for which {@code voter} is known to have voted in this round, or 0. */
  long getVote(Peer voter);

  /** The notifications. */
  interface Events {
    /**
     * This member is the proposer, and has something to propose. It expects a {@link #propose}.
     *
     * @param isUrgent false if the slot would only have periodic commands
     */
    default void onProposable(boolean isUrgent) {}

    /**
     * This member proposed a slot, in which case it is the {@code source}, or was first sent it.
     */
    void onSlot(long slotIndex, Peer source, boolean isRelayRequested);

    /** This member voted, or received votes that were new to it. */
    default void onVotes() {}

    /** This member voted for the slots up to {@code slotIndex}. Precedes {@link #onVotes}. */
    default void onOwnVote(long slotIndex) {}

    default void onDecided(long slotIndex) {}

    /** A new round or epoch has started. Earlier votes are void, and slot indexes may repeat. */
    default void onRoundOpened() {}
  }
}
