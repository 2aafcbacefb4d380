package org.baton.api;

import java.util.List;

/**
 * The members that have, or are excluded from, special duties.
 *
 * @param coordinators the leader, then its standbys. Each is the delegate of its node
 * @param demoted the members of nodes that were recently silent or slow, and relay nothing
 */
public record Roles(List<Peer> coordinators, List<Peer> demoted) {
  public Roles {
    coordinators = List.copyOf(coordinators);
    demoted = List.copyOf(demoted);
  }

  public Peer leader() {
    return coordinators.getFirst();
  }
}
