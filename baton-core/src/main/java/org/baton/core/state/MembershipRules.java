package org.baton.core.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.jspecify.annotations.Nullable;

/** How commands change the {@link Membership}. A command that does not apply changes nothing. */
final class MembershipRules {

  private MembershipRules() {}

  /** {@code lastSequences} gives the last delivered message of a member id. */
  static Membership changeView(
      Membership current, Command.ChangeView change, LongUnaryOperator lastSequences) {
    if (change.epoch() != current.epoch()) {
      return current;
    }
    List<Peer> voters = new ArrayList<>(current.voters());
    List<Peer> learners = new ArrayList<>(current.learners());
    List<Departure> departures = new ArrayList<>(current.departures());
    NodeEditor nodes = new NodeEditor(current);
    for (Removal removal : change.removals()) {
      Peer removed = remove(learners, removal.memberId());
      if (removed == null && voters.size() > 1) {
        removed = remove(voters, removal.memberId());
      }
      if (removed != null) {
        nodes.removeMember(removed.id());
        long lastSequence = lastSequences.applyAsLong(removed.id());
        departures.add(new Departure(removed, removal.voluntary(), removal.reason(), lastSequence));
      }
    }
    for (long memberId : change.promoted()) {
      Peer promoted = remove(learners, memberId);
      if (promoted != null) {
        voters.add(promoted);
        nodes.promoteLearner(memberId);
      }
    }
    Set<Peer> known = new HashSet<>(voters);
    known.addAll(learners);
    departures.forEach(departure -> known.add(departure.member()));
    for (Joiner joiner : change.admitted()) {
      if (learners.contains(joiner.member())) {
        nodes.moveLearner(joiner);
      } else if (voters.size() + learners.size() < Membership.MAX_MEMBERS
          && known.add(joiner.member())
          && nodes.tryAdmit(joiner)) {
        learners.add(joiner.member());
      }
    }
    if (nodes.build().equals(current.nodes())) {
      return current;
    }
    int forgottenCount = Math.max(departures.size() - Membership.MAX_DEPARTURES, 0);
    Membership next =
        new Membership(
            current.epoch() + 1,
            List.copyOf(voters),
            List.copyOf(learners),
            current.roles(),
            List.copyOf(departures.subList(forgottenCount, departures.size())),
            nodes.build());
    Roles roles = current.getNodeRoles();
    return assignRoles(next, roles.coordinators(), listIds(roles.demoted()));
  }

  static Membership changeRoles(Membership current, Command.ChangeRoles change) {
    Roles roles = current.getNodeRoles();
    if (change.epoch() != current.epoch()
        || !listIds(roles.coordinators()).contains(change.coordinatorId())) {
      return current;
    }
    Set<Long> demotedIds = listIds(roles.demoted());
    change.restored().forEach(demotedIds::remove);
    demotedIds.addAll(change.demoted());
    return assignRoles(current, roles.coordinators(), demotedIds);
  }

  static Membership demoteLeader(Membership current) {
    long leaderId = current.getNodeRoles().leader().id();
    return changeRoles(
        current, new Command.ChangeRoles(current.epoch(), leaderId, List.of(leaderId), List.of()));
  }

  static Membership recover(Membership current, Command.Recover recovery) {
    Roles roles = current.getNodeRoles();
    Set<Long> demotedIds = listIds(roles.demoted());
    demotedIds.addAll(recovery.demoted());
    demotedIds.remove(recovery.leaderId());
    List<Peer> preferred =
        Stream.concat(
                current.findNode(recovery.leaderId()).map(Node::toPeer).stream(),
                roles.coordinators().stream())
            .toList();
    return assignRoles(current, preferred, demotedIds);
  }

  static Membership recordDelegate(Membership current, Command.RecordDelegate takeover) {
    Node node = current.findNode(takeover.nodeId()).orElse(null);
    if (node == null || takeover.term() <= node.term() || !node.contains(takeover.memberId())) {
      return current;
    }
    Peer delegate = current.findMember(takeover.memberId()).orElseThrow();
    return replaceNode(current, node.withDelegate(delegate, takeover.term()));
  }

  static Membership recordZone(Membership current, Command.RecordZone change) {
    return current
        .findNode(change.nodeId())
        .filter(node -> change.term() >= node.term())
        .map(node -> replaceNode(current, node.withZone(change.zone())))
        .orElse(current);
  }

  private static Membership replaceNode(Membership current, Node node) {
    List<Node> nodes =
        current.nodes().stream().map(it -> it.id() == node.id() ? node : it).toList();
    Roles roles = current.getNodeRoles();
    return assignRoles(
        copyWith(current, current.roles(), nodes), roles.coordinators(), listIds(roles.demoted()));
  }

  /** Keeps the {@code preferred} nodes as coordinators, as far as hosts and zones allow. */
  private static Membership assignRoles(
      Membership current, List<Peer> preferred, Set<Long> demotedIds) {
    Map<Peer, Peer> delegates = new LinkedHashMap<>();
    current.nodes().stream()
        .filter(Node::voting)
        .forEach(node -> delegates.put(node.toPeer(), node.delegate()));
    Set<Peer> candidates = new LinkedHashSet<>(preferred);
    candidates.retainAll(delegates.keySet());
    candidates.addAll(delegates.keySet());
    Peer lastResort = candidates.iterator().next();
    candidates.removeIf(candidate -> demotedIds.contains(candidate.id()));
    if (candidates.isEmpty()) {
      candidates.add(lastResort);
    }
    Set<Long> demotedMemberIds = new HashSet<>();
    for (Node node : current.nodes()) {
      if (node.voting() && !candidates.contains(node.toPeer())) {
        demotedMemberIds.add(node.delegate().id());
        demotedMemberIds.addAll(node.voterIds());
      }
    }
    Roles roles =
        new Roles(
            new Zones(current)
                .spreadMembers(candidates.stream().map(delegates::get).toList()).stream()
                    .limit(Membership.COORDINATOR_COUNT)
                    .toList(),
            current.listMembers().stream()
                .filter(member -> demotedMemberIds.contains(member.id()))
                .toList());
    return roles.equals(current.roles()) ? current : copyWith(current, roles, current.nodes());
  }

  private static Membership copyWith(Membership current, Roles roles, List<Node> nodes) {
    return new Membership(
        current.epoch(), current.voters(), current.learners(), roles, current.departures(), nodes);
  }

  /** The last member takes the removed member's rank, so that overlays barely change. */
  static @Nullable Peer remove(List<Peer> members, long memberId) {
    for (int rank = 0; rank < members.size(); rank++) {
      if (members.get(rank).id() == memberId) {
        Collections.swap(members, rank, members.size() - 1);
        return members.removeLast();
      }
    }
    return null;
  }

  private static Set<Long> listIds(List<Peer> members) {
    return members.stream().map(Peer::id).collect(Collectors.toCollection(HashSet::new));
  }
}
