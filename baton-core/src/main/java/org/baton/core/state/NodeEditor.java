package org.baton.core.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.Peer;

/** A mutable copy of the nodes during a view change. */
final class NodeEditor {
  private final Membership current;
  private final Map<Long, Node> nodes = new HashMap<>();
  private final Map<Long, Long> nodeIdsByMember = new HashMap<>();
  private final List<Peer> votingNodes = new ArrayList<>();
  private final List<Peer> learningNodes = new ArrayList<>();

  NodeEditor(Membership current) {
    this.current = current;
    current.nodes().forEach(this::addNode);
  }

  /** A node ends with its last member. */
  void removeMember(long memberId) {
    Node node = getNodeOf(memberId).removeMember(memberId);
    if (node.listMemberIds().isEmpty()) {
      nodes.remove(node.id());
      MembershipRules.remove(node.voting() ? votingNodes : learningNodes, node.id());
    } else if (node.delegate().id() == memberId) {
      long standbyId = getNodeOf(memberId).listSuccessorIds(memberId).getFirst();
      Peer substitute = current.findMember(standbyId).orElseThrow();
      nodes.put(node.id(), node.withDelegate(substitute, node.term()));
    } else {
      nodes.put(node.id(), node);
    }
  }

  void promoteLearner(long memberId) {
    Node node = getNodeOf(memberId);
    nodes.put(node.id(), node.promoteLearner(memberId));
    if (MembershipRules.remove(learningNodes, node.id()) != null) {
      votingNodes.add(node.toPeer());
    }
  }

  /** Returns false if the joiner's node has ended, whose id must never return. */
  boolean tryAdmit(Joiner joiner) {
    if (!hasNodeFor(joiner)) {
      return false;
    }
    Node node = nodes.get(joiner.nodeId());
    if (node == null) {
      addNode(Node.create(joiner.member()));
    } else {
      nodes.put(node.id(), node.addLearner(joiner.member().id()));
      nodeIdsByMember.put(joiner.member().id(), node.id());
    }
    return true;
  }

  void moveLearner(Joiner joiner) {
    long memberId = joiner.member().id();
    if (getNodeOf(memberId).id() != joiner.nodeId() && hasNodeFor(joiner)) {
      removeMember(memberId);
      tryAdmit(joiner);
    }
  }

  List<Node> build() {
    return OverlayPositions.assignPositions(
        Stream.concat(votingNodes.stream(), learningNodes.stream())
            .map(node -> requireNonNull(nodes.get(node.id())))
            .toList());
  }

  private boolean hasNodeFor(Joiner joiner) {
    return joiner.createsNode() != nodes.containsKey(joiner.nodeId());
  }

  private void addNode(Node node) {
    nodes.put(node.id(), node);
    node.listMemberIds().forEach(memberId -> nodeIdsByMember.put(memberId, node.id()));
    (node.voting() ? votingNodes : learningNodes).add(node.toPeer());
  }

  private Node getNodeOf(long memberId) {
    return requireNonNull(nodes.get(nodeIdsByMember.get(memberId)));
  }
}
