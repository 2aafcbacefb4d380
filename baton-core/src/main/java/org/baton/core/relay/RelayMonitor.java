package org.baton.core.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.log.SlotExchange;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Tells a proposer which groups to bypass: those whose relay has neither voted for a slot nor
 * acknowledged it in time.
 */
final class RelayMonitor {

  /** Receives the members that must now be served directly, from {@code firstSlotIndex} on. */
  interface BypassHandler {
    void onBypass(List<Peer> members, long firstSlotIndex);
  }

  private record Proposal(long slotIndex, long sentNanos) {}

  private final Supplier<RelayGroups> groups;
  private final RelayTimeout timeout;
  private final BypassHandler handler;
  private final SlotExchange log;
  private final Clock clock;
  private final Timer timer;
  private final Deque<Proposal> uncheckedProposals = new ArrayDeque<>();
  private final Set<Peer> lateRelays = new HashSet<>();
  private final Map<Peer, Long> acknowledgedIndexes = new HashMap<>();
  private List<Peer> bypassedMembers = List.of();

  RelayMonitor(ModuleContext context, Supplier<RelayGroups> groups, BypassHandler handler) {
    this.groups = groups;

    this.handler = handler;
    this.log = context.require(SlotExchange.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.timeout = new RelayTimeout(clock);
    this.timer = new Timer(context, this::checkOldestProposal);
  }

  /** The groups have changed. A new relay counts as late for the slots that it was not sent. */
  void configure(LogSettings settings, Roster roster) {
    timeout.configure(settings, roster);
    lateRelays.clear();
    bypassedMembers = List.of();
  }

  /** Returns the members behind the relays that were late at the last check. */
  List<Peer> getBypassedMembers() {
    return bypassedMembers;
  }

  void recordProposal(long slotIndex) {
    if (!groups.get().getRelays().isEmpty()) {
      timeout.recordSlot(slotIndex);
      uncheckedProposals.add(new Proposal(slotIndex, clock.getNanos()));
      timer.scheduleIfIdle(timeout.getNanos());
    }
  }

  void recordAcknowledgement(Peer relay, long slotIndex) {
    acknowledgedIndexes.merge(relay, slotIndex, Math::max);
  }

  void recordDecision(long slotIndex) {
    timeout.recordDecision(slotIndex);
  }

  /** Forgets the proposals of an earlier round. */
  void reset() {
    uncheckedProposals.clear();
    acknowledgedIndexes.clear();
    timer.cancel();
  }

  private void checkOldestProposal() {
    long slotIndex = uncheckedProposals.remove().slotIndex();
    List<Peer> allMembers = new ArrayList<>();
    List<Peer> newMembers = new ArrayList<>();
    for (Peer relay : groups.get().getRelays()) {
      if (Math.max(log.getVote(relay), acknowledgedIndexes.getOrDefault(relay, 0L)) >= slotIndex) {
        lateRelays.remove(relay);
        continue;
      }
      List<Peer> members = groups.get().getChildren(relay);
      allMembers.addAll(members);
      if (lateRelays.add(relay)) {
        newMembers.addAll(members);
      }
    }
    bypassedMembers = allMembers;
    if (!newMembers.isEmpty()) {
      handler.onBypass(newMembers, slotIndex);
    }
    if (!uncheckedProposals.isEmpty()) {
      timer.schedule(
          uncheckedProposals.element().sentNanos() + timeout.getNanos() - clock.getNanos());
    }
  }
}
