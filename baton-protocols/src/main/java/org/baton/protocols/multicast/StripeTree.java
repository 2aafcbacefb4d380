package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.spi.Roster;

/** The spanning tree of one lane. Its root is the lane's writer. */
record StripeTree(Peer root, Map<Peer, List<Peer>> childrenByParent) {

  /** Returns a heap in which {@code relays} have equally many children. The first is the root. */
  static StripeTree createBalanced(Roster roster, List<Peer> relays) {
    List<Peer> heap =
        Stream.concat(relays.stream(), roster.getMembers().stream()).distinct().toList();
    int fanOut = Math.ceilDiv(heap.size() - 1, relays.size());
    Map<Peer, List<Peer>> childrenByParent = new LinkedHashMap<>();
    for (int index = 1; index < heap.size(); index++) {
      Peer parent = heap.get((index - 1) / fanOut);
      childrenByParent.computeIfAbsent(parent, _ -> new ArrayList<>()).add(heap.get(index));
    }
    return new StripeTree(relays.getFirst(), childrenByParent);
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
