package org.baton.protocols.multicast;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.protocols.Rosters;
import org.baton.spi.Roster;

/**
 * The vertices of an overlay. A node is one member, or all members that share memory. Each of a
 * node's lanes is served by another of its members, which spreads the relaying and decompression.
 */
final class Nodes {
  private final Roster roster;

  /** The members that can serve each node with shared memory, by the member that names the node. */
  private final Map<Peer, List<Peer>> servers;

  private Nodes(Roster roster, Map<Peer, List<Peer>> servers) {
    this.roster = roster;
    this.servers = servers;
  }

  static Nodes ofMembers(Roster members) {
    return new Nodes(members, Map.of());
  }

  /** Members stay separate nodes if none that shares their memory is eligible. */
  static Nodes ofHosts(Roster members) {
    Map<Long, List<Peer>> eligibleByHost =
        members.getVoters().stream()
            .filter(voter -> voter.sharedMemoryId() != 0 && members.isEligible(voter))
            .collect(Collectors.groupingBy(Peer::sharedMemoryId));
    if (eligibleByHost.isEmpty()
        || members.getMembers().stream().map(Peer::sharedMemoryId).distinct().count()
            == members.getMembers().size()) {
      return ofMembers(members);
    }
    Map<Long, Peer> namesByHost = new HashMap<>();
    Map<Peer, List<Peer>> servers = new HashMap<>();
    eligibleByHost.forEach(
        (sharedMemoryId, eligible) -> {
          List<Peer> preferred =
              eligible.stream().filter(member -> !Rosters.isBusy(members, member)).toList();
          List<Peer> selected = preferred.isEmpty() ? eligible : preferred;
          namesByHost.put(sharedMemoryId, selected.getFirst());
          servers.put(selected.getFirst(), selected);
        });
    UnaryOperator<Peer> getNode =
        member -> namesByHost.getOrDefault(member.sharedMemoryId(), member);
    Predicate<Peer> namesNode = member -> getNode.apply(member).equals(member);
    List<Peer> voters = members.getVoters().stream().map(getNode).distinct().toList();
    List<Peer> learners =
        members.getMembers().stream()
            .filter(member -> !members.isVoter(member.id()) && namesNode.test(member))
            .toList();
    List<Peer> demoted = voters.stream().filter(voter -> !members.isEligible(voter)).toList();
    Roles roles = new Roles(members.getCoordinators(), demoted);
    return new Nodes(
        new Roster(
            getNode.apply(members.getSelf()), voters, learners, roles, members.getArchiveMembers()),
        servers);
  }

  /** Returns a roster with one member for each node. Its self is this member's node. */
  Roster getRoster() {
    return roster;
  }

  /** Returns the tree of the members that serve the nodes of {@code tree}. */
  StripeTree mapToServers(StripeTree tree, int laneIndex) {
    Map<Peer, List<Peer>> childrenByParent = new LinkedHashMap<>();
    tree.childrenByParent()
        .forEach(
            (parent, children) ->
                childrenByParent.put(
                    getServer(parent, laneIndex),
                    children.stream().map(child -> getServer(child, laneIndex)).toList()));
    return new StripeTree(getServer(tree.root(), laneIndex), childrenByParent);
  }

  private Peer getServer(Peer node, int laneIndex) {
    List<Peer> candidates = servers.get(node);
    return candidates == null ? node : candidates.get(laneIndex % candidates.size());
  }
}
