package org.baton.protocols;

import java.util.Comparator;
import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Roster;

/** Selections from a roster that several overlays need. */
public final class Rosters {
  private static final int LARGE_VOTER_COUNT = 36;

  private Rosters() {}

  /** Tells whether the group is large enough to spare members with other duties from relaying. */
  public static boolean canSpareRelays(Roster roster) {
    return roster.getVoters().size() >= LARGE_VOTER_COUNT;
  }

  /**
   * Tells whether {@code member} leads, or is a lone member that coordinates or archives. A host of
   * several members has the cores for those duties.
   */
  public static boolean isBusy(Roster roster, Peer member) {
    return roster.getLeader().equals(member)
        || (roster.getWeight(member) <= 1
            && (roster.getCoordinators().contains(member)
                || roster.getArchiveMembers().contains(member)));
  }

  /** Returns the first candidate that is not busy, or else the first candidate. */
  public static Peer chooseWriter(Roster roster, List<Peer> candidates) {
    return candidates.stream()
        .filter(candidate -> !isBusy(roster, candidate))
        .findFirst()
        .orElse(candidates.getFirst());
  }

  /** Returns the eligible members in the order of their positions. */
  public static List<Peer> listEligible(Roster roster) {
    return roster.getVoters().stream()
        .filter(roster::isEligible)
        .sorted(Comparator.comparingInt(roster::getPosition))
        .toList();
  }

  /** Returns {@code members} without the member that has {@code excludedId}. */
  public static List<Peer> exclude(List<Peer> members, long excludedId) {
    return members.stream().filter(member -> member.id() != excludedId).toList();
  }
}
