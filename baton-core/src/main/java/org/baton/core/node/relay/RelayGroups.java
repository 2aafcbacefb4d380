package org.baton.core.node.relay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.spi.Roster;

/**
 * The log's overlay: groups of consecutive positions, each reached through a relay. Coordinators,
 * all nodes of a small roster, and groups without an eligible node are reached directly.
 */
public final class RelayGroups {
  static final int DEFAULT_GROUP_SIZE = 16;

  /** Up to this many nodes, one more hop costs more than the proposer's extra messages. */
  private static final int MAX_DIRECT_MEMBER_COUNT = 40;

  /** Up to this many nodes, a link from each to the coordinators costs less than a second hop. */
  public static final int MAX_COORDINATOR_LINK_COUNT = 128;

  /** A group's relay and its successor keep links to the coordinators. */
  private static final int CONNECTED_RELAY_COUNT = 2;

  private final Roster roster;
  private final List<List<Peer>> groups;
  private final List<Peer> relays;
  private final List<Peer> directMembers;
  private final List<Peer> proposerChildren;
  private final List<Peer> neighbors;

  RelayGroups(Roster roster, int groupSize) {
    this.roster = roster;
    this.groups = listGroups(roster, groupSize);
    List<Peer> selectedRelays = new ArrayList<>();
    List<Peer> direct = new ArrayList<>(roster.getCoordinators());
    for (List<Peer> group : groups) {
      if (roster.getMembers().size() > MAX_DIRECT_MEMBER_COUNT
          && group.size() > 1
          && roster.isEligible(group.getFirst())) {
        selectedRelays.add(group.getFirst());
      } else {
        direct.addAll(group);
      }
    }
    this.relays = List.copyOf(selectedRelays);
    this.directMembers = excludeSelf(direct);
    this.proposerChildren = Stream.concat(directMembers.stream(), relays.stream()).toList();
    // The proposer may know before this node does that it is no longer a coordinator.
    this.neighbors = excludeSelf(groups.get(roster.getPosition(roster.getSelf()) / groupSize));
  }

  /**
   * Returns the groups, none empty, without the coordinators. Each is in the order of its relays.
   */
  public static List<List<Peer>> listGroups(Roster roster) {
    return listGroups(roster, DEFAULT_GROUP_SIZE).stream().filter(it -> !it.isEmpty()).toList();
  }

  /** High positions come first, because the multicast modules take writers from the low ones. */
  private static List<List<Peer>> listGroups(Roster roster, int groupSize) {
    return roster.splitIntoRows(groupSize).stream()
        .map(
            row ->
                row.reversed().stream()
                    .filter(member -> !roster.getCoordinators().contains(member))
                    .sorted(Comparator.comparing(member -> !roster.isEligible(member)))
                    .toList())
        .toList();
  }

  List<Peer> getRelays() {
    return relays;
  }

  /** Returns the other nodes that belong to no relay's group. */
  List<Peer> getDirectMembers() {
    return directMembers;
  }

  /** Returns the direct members and the relays. */
  List<Peer> getProposerChildren() {
    return proposerChildren;
  }

  /** Returns the nodes to which this node forwards a slot if the proposer requests that. */
  List<Peer> getNeighbors() {
    return neighbors;
  }

  /** Returns the links that this node needs now, or after one relay or the leader is replaced. */
  List<Peer> listStandbyPeers() {
    List<Peer> coordinatorPeers = listCoordinatorPeers(roster, groups);
    if (roster.getCoordinators().contains(roster.getSelf())) {
      return coordinatorPeers;
    }
    return coordinatorPeers.contains(roster.getSelf())
        ? Stream.concat(roster.getCoordinators().stream(), neighbors.stream()).toList()
        : neighbors;
  }

  /** Returns the coordinators, and the nodes that keep links to them. */
  public static List<Peer> listCoordinatorPeers(Roster roster) {
    return listCoordinatorPeers(roster, listGroups(roster));
  }

  private static List<Peer> listCoordinatorPeers(Roster roster, List<List<Peer>> groups) {
    List<Peer> peers = new ArrayList<>(roster.getCoordinators());
    boolean isSmall = roster.getMembers().size() <= MAX_COORDINATOR_LINK_COUNT;
    for (List<Peer> group : groups) {
      group.stream().limit(isSmall ? group.size() : CONNECTED_RELAY_COUNT).forEach(peers::add);
    }
    return peers;
  }

  private List<Peer> excludeSelf(List<Peer> members) {
    return members.stream().filter(member -> !member.equals(roster.getSelf())).toList();
  }
}
