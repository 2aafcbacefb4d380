package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.spi.Roster;

/** The spanning tree of one lane. Its root is the lane's writer. */
record StripeTree(Peer root, Map<Peer, List<Peer>> childrenByParent) {

  /**
   * Returns trees whose edges are dealt equally to {@code relays}, so that one relay fewer costs
   * only its own share of the capacity. The first relays are the roots, and the last get the least.
   */
  static List<StripeTree> createBalanced(Roster roster, List<Peer> relays, int maxTreeCount) {
    int treeCount = Math.min(maxTreeCount, relays.size());
    int edgesPerTree = roster.getMembers().size() - 1;
    int quota = Math.ceilDiv(treeCount * edgesPerTree, relays.size());
    List<StripeTree> trees = new ArrayList<>();
    int dealtCount = treeCount * quota;
    for (Peer root : relays.subList(0, treeCount)) {
      List<Peer> parents = new ArrayList<>(Collections.nCopies(quota, root));
      while (parents.size() < edgesPerTree) {
        parents.add(relays.get(dealtCount++ / quota));
      }
      trees.add(createFromParents(roster, root, parents));
    }
    return trees;
  }

  /** {@code parents} has the source of each edge, in breadth-first order. */
  private static StripeTree createFromParents(Roster roster, Peer root, List<Peer> parents) {
    List<Peer> children =
        Stream.concat(parents.stream(), roster.getMembers().stream()).distinct().skip(1).toList();
    Map<Peer, List<Peer>> childrenByParent = new LinkedHashMap<>();
    for (int index = 0; index < parents.size(); index++) {
      childrenByParent
          .computeIfAbsent(parents.get(index), _ -> new ArrayList<>())
          .add(children.get(index));
    }
    return new StripeTree(root, childrenByParent);
  }

  List<Peer> getChildren(Peer parent) {
    return childrenByParent.getOrDefault(parent, List.of());
  }

  Optional<Peer> findParent(Peer child) {
    return childrenByParent.keySet().stream()
        .filter(parent -> getChildren(parent).contains(child))
        .findAny();
  }
}
