package org.baton.spi.service;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.spi.Roster;
import org.baton.spi.codec.MalformedMessageException;

/**
 * A block's path through an overlay. Members learn of new roles at different times, so a route has
 * the roles under which it started, and all members that relay it derive the same overlay.
 *
 * @param attempt 0 at first, and higher each time that the block is rerouted
 * @param originRank the member at which the route starts
 * @param index any value that the relays need, such as the index of a tree
 */
public record BlockRoute(int attempt, int originRank, int index, RoleRanks roles) {

  public BlockRoute {
    requireNonNull(roles, "roles");
  }

  /** Creates a route for an overlay that does not change. */
  public static BlockRoute ofIndex(int index) {
    return new BlockRoute(0, 0, index, new RoleRanks(List.of(), List.of(), List.of()));
  }

  /** Returns the origin. {@code roster} must have the members with which the route started. */
  public Peer getOrigin(Roster roster) {
    return getVoter(roster, originRank);
  }

  private static Peer getVoter(Roster roster, int rank) {
    if (rank < 0 || rank >= roster.getVoters().size()) {
      throw new MalformedMessageException("rank " + rank + " of a route is no voter");
    }
    return roster.getMembers().get(rank);
  }

  /** The roles of a roster, in a few bytes. */
  public record RoleRanks(
      List<Integer> coordinators, List<Integer> demoted, List<Integer> archives) {
    public RoleRanks {
      coordinators = copyRanks(coordinators);
      demoted = copyRanks(demoted);
      archives = copyRanks(archives);
    }

    /** Unlike {@link List#copyOf}, this checks the class of each element. */
    private static List<Integer> copyRanks(List<Integer> ranks) {
      return List.of(ranks.toArray(Integer[]::new));
    }

    public static RoleRanks of(Roster roster) {
      return new RoleRanks(
          listRanks(roster, roster.getCoordinators()),
          listRanks(roster, roster.getDemotedMembers()),
          listRanks(roster, roster.getArchiveMembers()));
    }

    /** Returns {@code roster} with these roles. */
    public Roster applyTo(Roster roster) {
      Roles roles = new Roles(listVoters(roster, coordinators), listVoters(roster, demoted));
      if (coordinators.isEmpty() || demoted.contains(coordinators.getFirst())) {
        throw new MalformedMessageException(this + " has no eligible leader");
      }
      return roster.withRoles(roles, listVoters(roster, archives));
    }

    public int getRankCount() {
      return coordinators.size() + demoted.size() + archives.size();
    }

    private static List<Integer> listRanks(Roster roster, List<Peer> members) {
      return members.stream().map(Peer::id).filter(roster::isVoter).map(roster::getRank).toList();
    }

    private static List<Peer> listVoters(Roster roster, List<Integer> ranks) {
      return ranks.stream().map(rank -> getVoter(roster, rank)).toList();
    }
  }
}
