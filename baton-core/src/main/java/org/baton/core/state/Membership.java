package org.baton.core.state;

import java.util.List;
import java.util.Optional;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Roles;

/**
 * Who is in the group.
 *
 * @param epoch increases whenever {@code voters} or {@code learners} change
 * @param voters the view that applications see
 * @param learners joiners that receive the log but do not vote until they have a snapshot
 * @param departures the most recent removals, oldest first
 */
public record Membership(
    long epoch, List<Peer> voters, List<Peer> learners, Roles roles, List<Departure> departures) {
  public static final int MAX_MEMBERS = 4096;
  public static final int COORDINATOR_COUNT = 3;
  static final int MAX_DEPARTURES = 2048;

  static Membership found(Peer founder, long epoch, List<Departure> departures) {
    List<Peer> members = List.of(founder);
    List<Departure> recent =
        departures.subList(Math.max(departures.size() - MAX_DEPARTURES, 0), departures.size());
    return new Membership(
        epoch, members, List.of(), new Roles(members, List.of()), List.copyOf(recent));
  }

  public Optional<Departure> findDeparture(long memberId) {
    return departures.stream().filter(departure -> departure.member().id() == memberId).findAny();
  }
}
