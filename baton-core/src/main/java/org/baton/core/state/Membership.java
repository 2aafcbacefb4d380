package org.baton.core.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Roles;

/**
 * Who is in the group.
 *
 * @param epoch increases whenever {@code voters} or {@code learners} change
 * @param voters the view that applications see
 * @param learners joiners that receive the log but do not vote until they have a snapshot
 * @param roles the delegates of the coordinating nodes, and the members of the demoted ones
 * @param departures the most recent removals, oldest first
 * @param nodes the voting nodes, then the others
 */
public record Membership(
    long epoch,
    List<Peer> voters,
    List<Peer> learners,
    Roles roles,
    List<Departure> departures,
    List<Node> nodes) {
  public static final int MAX_MEMBERS = 4096;
  public static final int COORDINATOR_COUNT = 3;
  static final int MAX_DEPARTURES = 2048;

  static Membership found(Peer founder, long epoch, List<Departure> departures) {
    List<Peer> members = List.of(founder);
    List<Departure> recent =
        departures.subList(Math.max(departures.size() - MAX_DEPARTURES, 0), departures.size());
    return new Membership(
        epoch,
        members,
        List.of(),
        new Roles(members, List.of()),
        List.copyOf(recent),
        List.of(Node.create(founder).promoteLearner(founder.id()).withPosition(0)));
  }

  Membership startNextEpoch() {
    return new Membership(epoch + 1, voters, learners, roles, departures, nodes);
  }

  /** Tells whether no departure has expired since the founding. */
  public boolean listsAllDepartures() {
    return departures.size() < MAX_DEPARTURES;
  }

  /** Returns the voters, then the learners. */
  public List<Peer> listMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean contains(Peer member) {
    return voters.contains(member) || learners.contains(member);
  }

  /** Tells whether {@code memberId} is a member, or has a departure that is retained. */
  public boolean listsMemberOrDeparture(long memberId) {
    return findMember(memberId).isPresent() || findDeparture(memberId).isPresent();
  }

  public Optional<Peer> findMember(long memberId) {
    return findPeer(voters, memberId).or(() -> findPeer(learners, memberId));
  }

  private static Optional<Peer> findPeer(List<Peer> peers, long memberId) {
    for (Peer peer : peers) {
      if (peer.id() == memberId) {
        return Optional.of(peer);
      }
    }
    return Optional.empty();
  }

  public Optional<Node> findNode(long nodeId) {
    return nodes.stream().filter(node -> node.id() == nodeId).findAny();
  }

  public Optional<Node> findNodeOf(long memberId) {
    return nodes.stream().filter(node -> node.contains(memberId)).findAny();
  }

  /** Returns the distinct nodes of {@code members} in their order, skipping departed members. */
  public List<Peer> listNodesOf(List<Peer> members) {
    Map<Long, Node> nodesByMemberId = new HashMap<>();
    nodes.forEach(node -> node.listMemberIds().forEach(id -> nodesByMemberId.put(id, node)));
    return members.stream()
        .flatMap(member -> Stream.ofNullable(nodesByMemberId.get(member.id())))
        .map(Node::toPeer)
        .distinct()
        .toList();
  }

  public Roles getNodeRoles() {
    return new Roles(listNodesOf(roles.coordinators()), listNodesOf(roles.demoted()));
  }

  /** Tells whether {@code other} differs in delegates at most, which no module may notice. */
  public boolean hasSameRoster(Membership other) {
    return equals(other) || (epoch == other.epoch && getNodeRoles().equals(other.getNodeRoles()));
  }

  /** Returns the removals of those of {@code memberIds} whose departures are retained. */
  public List<Removal> listRemovals(List<Long> memberIds) {
    return memberIds.stream()
        .flatMap(memberId -> findDeparture(memberId).stream())
        .map(it -> new Removal(it.member().id(), it.voluntary(), it.reason()))
        .toList();
  }

  /** Returns the departures from addresses that no member uses now, oldest first. */
  public List<Departure> listUnreplacedDepartures() {
    Set<String> addresses = Set.copyOf(listMembers().stream().map(Peer::address).toList());
    return departures.stream().filter(it -> !addresses.contains(it.member().address())).toList();
  }

  public Optional<Departure> findDeparture(long memberId) {
    return departures.stream().filter(departure -> departure.member().id() == memberId).findAny();
  }
}
