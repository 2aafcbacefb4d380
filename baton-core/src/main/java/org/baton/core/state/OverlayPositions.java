package org.baton.core.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.baton.spi.Roster;

/**
 * Assigns each node its {@link Roster#getPosition}. See journal/decisions/multicast-overlays.md.
 */
final class OverlayPositions {
  static final int UNASSIGNED = Integer.MAX_VALUE;

  /** Vacancies unbalance an overlay, so there is at most one for this many nodes. */
  private static final int NODES_PER_VACANCY = 8;

  private OverlayPositions() {}

  /** Moves new nodes, and those beyond the last permitted position, to the lowest vacancies. */
  static List<Node> assignPositions(List<Node> nodes) {
    int nodeCount = nodes.size();
    int limit =
        nodeCount + (Roster.isFullyConnected(nodeCount) ? 0 : nodeCount / NODES_PER_VACANCY);
    BitSet occupied = new BitSet();
    nodes.stream().mapToInt(Node::position).filter(it -> it < limit).forEach(occupied::set);
    List<Node> assigned = new ArrayList<>();
    for (Node node : nodes) {
      int position = node.position() < limit ? node.position() : occupied.nextClearBit(0);
      occupied.set(position);
      assigned.add(node.withPosition(position));
    }
    return List.copyOf(assigned);
  }

  /** Returns the argument of {@link Roster#withPositions}. */
  static List<Long> listIdsByPosition(List<Node> nodes) {
    long[] ids = new long[1 + nodes.stream().mapToInt(Node::position).max().orElseThrow()];
    nodes.forEach(node -> ids[node.position()] = node.id());
    return Arrays.stream(ids).boxed().toList();
  }
}
