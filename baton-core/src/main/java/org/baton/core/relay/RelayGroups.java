package org.baton.core.relay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.spi.Roster;

/**
 * The log's overlay: groups of consecutive ranks, each reached through a relay. Coordinators, all
 * members of a small roster, and groups without an eligible member are reached directly.
 */
final class RelayGroups {
  /** Up to this many members, one more hop costs more than the proposer's extra messages. */
  private static final int MAX_DIRECT_MEMBER_COUNT = 40;

  private final Map<Peer, List<Peer>> childrenByRelay = new LinkedHashMap<>();
  private final List<Peer> relays;
  private final List<Peer> directMembers;
  private List<Peer> neighbors = List.of();

  RelayGroups(Roster roster, int groupSize) {
    List<Peer> coordinators = roster.getCoordinators();
    List<Peer> direct = new ArrayList<>(coordinators);
    int memberCount = roster.getMembers().size();
    for (int firstRank = 0; firstRank < memberCount; firstRank += groupSize) {
      List<Peer> group =
          new ArrayList<>(
              roster.getMembers().subList(firstRank, Math.min(firstRank + groupSize, memberCount)));
      // The proposer may know before this member does that it is no longer a coordinator.
      boolean isOwnGroup = group.contains(roster.getSelf());
      group.removeAll(coordinators);
      if (isOwnGroup) {
        neighbors = exclude(group, roster.getSelf());
      }
      // High ranks are preferred, because the multicast modules take writers from the low ranks.
      Optional<Peer> relay = group.reversed().stream().filter(roster::isEligible).findFirst();
      if (memberCount <= MAX_DIRECT_MEMBER_COUNT || relay.isEmpty() || group.size() == 1) {
        direct.addAll(group);
      } else {
        childrenByRelay.put(relay.get(), exclude(group, relay.get()));
      }
    }
    this.relays = List.copyOf(childrenByRelay.keySet());
    this.directMembers = exclude(direct, roster.getSelf());
  }

  List<Peer> getRelays() {
    return relays;
  }

  /** Returns the rest of the group of {@code relay}. */
  List<Peer> getChildren(Peer relay) {
    return requireNonNull(childrenByRelay.get(relay));
  }

  /** Returns the other members that belong to no relay's group. */
  List<Peer> getDirectMembers() {
    return directMembers;
  }

  /** Returns the members to which this member forwards a slot if the proposer requests that. */
  List<Peer> getNeighbors() {
    return neighbors;
  }

  private static List<Peer> exclude(List<Peer> members, Peer excluded) {
    return members.stream().filter(member -> !member.equals(excluded)).toList();
  }
}
