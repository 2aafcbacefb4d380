package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.baton.api.Peer;
import org.baton.protocols.Rosters;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Builds a tree whose interior members all come from one column of the grid of positions.
 *
 * <p>The column forms a heap, and each of its members serves the rest of its row. A member whose
 * natural parent is absent, ineligible or full attaches to another relay with capacity. A roster
 * change therefore moves little more than the children of the members that it affects.
 */
final class ColumnTreeBuilder {
  private static final int MIN_FAN_OUT = 4;

  /** A writer then has so many senders that it leaves the fan-out to its only child. */
  private static final int MIN_RELAYS_FOR_SEPARATE_WRITER = 16;

  /** The rows before this one have the coordinators and writers, and so end the heap. */
  private static final int FIRST_HEAP_ROW = 2;

  private final Roster roster;
  private final int width;
  private final int fanOut;
  private final int maxChildCount;
  private final Peer writer;
  private final List<Peer> relays;
  private final @Nullable Peer[] heap;

  /** The children of each relay that is already attached. */
  private final Map<Peer, List<Peer>> children = new LinkedHashMap<>();

  /** {@code candidates} are the members of the column that may have children; at least one. */
  ColumnTreeBuilder(Roster roster, int width, List<Peer> candidates) {
    this.roster = roster;
    this.width = width;
    this.writer = Rosters.chooseWriter(roster, candidates);
    this.relays =
        candidates.size() < MIN_RELAYS_FOR_SEPARATE_WRITER
            ? candidates
            : Rosters.exclude(candidates, writer.id());
    this.fanOut = Math.max(width, MIN_FAN_OUT);
    this.maxChildCount =
        Math.max(fanOut, Math.ceilDiv(roster.getMembers().size() - 1, relays.size()) + 1);
    this.heap = new Peer[Math.ceilDiv(roster.getPositionCount(), width)];
  }

  StripeTree build() {
    Peer topRelay = Rosters.chooseWriter(roster, relays);
    relays.forEach(relay -> heap[getHeapIndex(relay)] = relay);
    Collections.swap(Arrays.asList(heap), 0, getHeapIndex(topRelay));
    children.put(topRelay, new ArrayList<>());
    attachRelays();
    attachLeaves();
    children.putIfAbsent(writer, List.of(topRelay));
    return new StripeTree(writer, children);
  }

  private void attachRelays() {
    for (int index = 1; index < heap.length; index++) {
      Peer relay = heap[index];
      if (relay != null) {
        int parentIndex = (index - 1) / fanOut;
        if (!tryAttach(parentIndex, relay)) {
          // Siblings go to different relays, so that none of those gets many new links.
          attachFrom(parentIndex + 1 + (index - 1) % fanOut, relay);
        }
        children.put(relay, new ArrayList<>());
      }
    }
  }

  /** Leaves with a natural parent go first, so that displaced leaves cannot displace them. */
  private void attachLeaves() {
    List<Peer> displaced = new ArrayList<>();
    for (int position = 0; position < roster.getPositionCount(); position++) {
      Peer member = roster.findMemberAt(position);
      if (member != null
          && !member.equals(writer)
          && !children.containsKey(member)
          && !tryAttach(getHeapIndex(member), member)) {
        displaced.add(member);
      }
    }
    int column = roster.getPosition(writer) % width;
    for (Peer member : displaced) {
      // Searches that start at neighboring relays would all shift when one of their members leaves.
      attachFrom(new SplittableRandom(member.id() + column).nextInt(heap.length), member);
    }
  }

  /** Terminates because the attached relays always have more capacity than children. */
  private void attachFrom(int firstIndex, Peer child) {
    int index = firstIndex;
    while (!tryAttach(index % heap.length, child)) {
      index++;
    }
  }

  private boolean tryAttach(int index, Peer child) {
    List<Peer> siblings = children.get(heap[index]);
    return siblings != null && siblings.size() < maxChildCount && siblings.add(child);
  }

  private int getHeapIndex(Peer member) {
    return Math.floorMod(roster.getPosition(member) / width - FIRST_HEAP_ROW, heap.length);
  }
}
