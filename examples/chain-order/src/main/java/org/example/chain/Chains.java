package org.example.chain;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Splits the members into chains of consecutive ranks. Every member computes the same chains from
 * the roster. A coordinator, a learner or a demoted member is a chain by itself, so that no other
 * member depends on it.
 */
final class Chains {
  private final List<Peer> heads = new ArrayList<>();
  private @Nullable Peer successor;

  Chains(Roster roster, int chainLength) {
    Peer predecessor = null;
    List<Peer> members = roster.getMembers();
    for (int rank = 0; rank < members.size(); rank++) {
      Peer member = members.get(rank);
      if (rank % chainLength == 0) {
        predecessor = null;
      }
      boolean isChained = roster.isEligible(member) && !roster.getCoordinators().contains(member);
      if (!isChained || predecessor == null) {
        heads.add(member);
      } else if (predecessor.equals(roster.getSelf())) {
        successor = member;
      }
      if (isChained) {
        predecessor = member;
      }
    }
  }

  /** Returns the first member of each chain. */
  List<Peer> getHeads() {
    return heads;
  }

  /** Returns the member after this one in its chain, or null at the tail. */
  @Nullable Peer getSuccessor() {
    return successor;
  }
}
