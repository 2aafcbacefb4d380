package org.baton.protocols.order;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.protocols.Rosters;
import org.baton.spi.Parameters;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The lower level of an order overlay: groups of consecutive ranks, each reached through a relay.
 * Coordinators, all members of a small roster, and groups without an eligible member are reached
 * directly.
 */
final class RelayGroups {
  /** Up to this many members, one more hop costs more than the proposer's extra messages. */
  private static final int MAX_DIRECT_MEMBER_COUNT = 40;

  /**
   * @param relays the eligible members, in order of preference
   * @param members all members, including the relays
   */
  record Group(List<Peer> relays, List<Peer> members) {
    /** Returns the relay with this preference index, wrapping around. */
    Peer getRelay(int index) {
      return relays.get(index % relays.size());
    }
  }

  private final List<Group> groups = new ArrayList<>();
  private final List<Peer> directMembers = new ArrayList<>();
  private @Nullable Group ownGroup;

  RelayGroups(Roster roster, Parameters parameters) {
    this(roster, parameters.getInt("group_size", 16, 2, 64));
  }

  RelayGroups(Roster roster, int groupSize) {
    List<Peer> coordinators = roster.getCoordinators();
    boolean isSmall = roster.getMembers().size() <= MAX_DIRECT_MEMBER_COUNT;
    directMembers.addAll(coordinators);
    for (List<Peer> row : Rosters.splitIntoRows(roster, groupSize)) {
      List<Peer> members = row.stream().filter(member -> !coordinators.contains(member)).toList();
      // High ranks are preferred, because the multicast modules take writers from the low ranks.
      List<Peer> relays = members.reversed().stream().filter(roster::isEligible).toList();
      if (isSmall || relays.isEmpty() || members.size() == 1) {
        directMembers.addAll(members);
      } else {
        groups.add(new Group(relays, members));
        if (members.contains(roster.getSelf())) {
          ownGroup = groups.getLast();
        }
      }
    }
    directMembers.remove(roster.getSelf());
  }

  List<Group> getGroups() {
    return groups;
  }

  /** Returns this member's group, or null if it is reached directly. */
  @Nullable Group getOwnGroup() {
    return ownGroup;
  }

  /** Returns the other members that are reached directly, and the given relays of each group. */
  List<Peer> getFirstHops(int... relayIndexes) {
    Set<Peer> firstHops = new LinkedHashSet<>(directMembers);
    for (int relayIndex : relayIndexes) {
      groups.forEach(group -> firstHops.add(group.getRelay(relayIndex)));
    }
    return List.copyOf(firstHops);
  }
}
