package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.protocols.Rosters;
import org.baton.spi.Roster;

/**
 * The spanning tree of one lane, whose interior members all come from one column of the rank grid.
 *
 * <p>The column forms a heap, and each of its members serves the rest of its row. A member whose
 * natural parent is demoted or full attaches to the next relay with capacity. A roster change
 * therefore moves little more than the children of the members that it affects.
 */
final class StripeTree {
  private static final int MIN_FAN_OUT = 4;

  /** A writer then has so many senders that it leaves the fan-out to its only child. */
  private static final int MIN_RELAYS_FOR_SEPARATE_WRITER = 16;

  private final Peer writer;
  private final List<Peer> column;
  private final int maxChildCount;

  /** The children of each relay that is already attached. */
  private final Map<Peer, List<Peer>> children = new HashMap<>();

  /**
   * @param column the voters whose rank modulo {@code width} is equal, in rank order
   * @param candidates the members of {@code column} that may have children; not empty
   */
  StripeTree(Roster roster, int width, List<Peer> column, List<Peer> candidates) {
    this.writer = Rosters.chooseWriter(roster, candidates);
    List<Peer> relays =
        candidates.size() < MIN_RELAYS_FOR_SEPARATE_WRITER
            ? candidates
            : Rosters.exclude(candidates, writer.id());
    List<Peer> members = roster.getMembers();
    int fanOut = Math.max(width, MIN_FAN_OUT);
    this.maxChildCount = Math.max(fanOut, Math.ceilDiv(members.size() - 1, relays.size()) + 1);
    this.column = new ArrayList<>(column);
    Collections.swap(this.column, 0, column.indexOf(Rosters.chooseWriter(roster, relays)));

    children.put(this.column.getFirst(), new ArrayList<>());
    Set<Peer> relaySet = new HashSet<>(relays);
    for (int row = 1; row < column.size(); row++) {
      Peer member = this.column.get(row);
      if (relaySet.contains(member)) {
        attachFrom((row - 1) / fanOut, member);
        children.put(member, new ArrayList<>());
      }
    }

    // Leaves with a natural parent go first, so that displaced leaves cannot displace them.
    List<Integer> displacedRanks = new ArrayList<>();
    for (int rank = 0; rank < members.size(); rank++) {
      Peer member = members.get(rank);
      if (!member.equals(writer)
          && !relaySet.contains(member)
          && !tryAttach(rank / width, member)) {
        displacedRanks.add(rank);
      }
    }
    for (int rank : displacedRanks) {
      attachFrom(rank + 1, members.get(rank));
    }
    children.putIfAbsent(writer, List.of(this.column.getFirst()));
  }

  /** Returns the lane's writer. */
  Peer getRoot() {
    return writer;
  }

  List<Peer> getChildren(Peer parent) {
    return List.copyOf(children.getOrDefault(parent, List.of()));
  }

  /** Terminates because the attached relays always have more capacity than children. */
  private void attachFrom(int firstRow, Peer child) {
    int row = firstRow;
    while (!tryAttach(row % column.size(), child)) {
      row++;
    }
  }

  private boolean tryAttach(int row, Peer child) {
    List<Peer> siblings = row < column.size() ? children.get(column.get(row)) : null;
    return siblings != null && siblings.size() < maxChildCount && siblings.add(child);
  }
}
