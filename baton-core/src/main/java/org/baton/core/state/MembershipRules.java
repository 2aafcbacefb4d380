package org.baton.core.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.jspecify.annotations.Nullable;

/** How commands change the {@link Membership}. A command that does not apply changes nothing. */
final class MembershipRules {

  private MembershipRules() {}

  /** {@code lastSequences} gives the last delivered message of a member id. */
  static Membership changeView(
      Membership current, Command.ChangeView change, LongUnaryOperator lastSequences) {
    if (change.epoch() != current.epoch()) {
      return current;
    }
    List<Peer> voters = new ArrayList<>(current.voters());
    List<Peer> learners = new ArrayList<>(current.learners());
    List<Departure> departures = new ArrayList<>(current.departures());
    for (Removal removal : change.removals()) {
      Peer removed = remove(learners, removal.memberId());
      if (removed == null && voters.size() > 1) {
        removed = remove(voters, removal.memberId());
      }
      if (removed != null) {
        long lastSequence = lastSequences.applyAsLong(removed.id());
        departures.add(new Departure(removed, removal.voluntary(), removal.reason(), lastSequence));
      }
    }
    for (long memberId : change.promoted()) {
      Peer promoted = remove(learners, memberId);
      if (promoted != null) {
        voters.add(promoted);
      }
    }
    Set<Peer> known = new HashSet<>(voters);
    known.addAll(learners);
    departures.forEach(departure -> known.add(departure.member()));
    for (Peer joiner : change.admitted()) {
      if (voters.size() + learners.size() < Membership.MAX_MEMBERS && known.add(joiner)) {
        learners.add(joiner);
      }
    }
    if (voters.equals(current.voters()) && learners.equals(current.learners())) {
      return current;
    }
    int forgottenCount = Math.max(departures.size() - Membership.MAX_DEPARTURES, 0);
    return new Membership(
        current.epoch() + 1,
        List.copyOf(voters),
        List.copyOf(learners),
        assignRoles(voters, current.roles().coordinators(), listIds(current.roles().demoted())),
        List.copyOf(departures.subList(forgottenCount, departures.size())));
  }

  static Membership changeRoles(Membership current, Command.ChangeRoles change) {
    List<Peer> coordinators = current.roles().coordinators();
    if (change.epoch() != current.epoch()
        || !listIds(coordinators).contains(change.coordinatorId())) {
      return current;
    }
    Set<Long> demotedIds = listIds(current.roles().demoted());
    change.restored().forEach(demotedIds::remove);
    demotedIds.addAll(change.demoted());
    return replaceRoles(current, assignRoles(current.voters(), coordinators, demotedIds));
  }

  static Membership demoteLeader(Membership current) {
    long leaderId = current.roles().leader().id();
    return changeRoles(
        current, new Command.ChangeRoles(current.epoch(), leaderId, List.of(leaderId), List.of()));
  }

  static Membership recover(Membership current, Command.Recover recovery) {
    Set<Long> demotedIds = listIds(current.roles().demoted());
    demotedIds.addAll(recovery.demoted());
    demotedIds.remove(recovery.leaderId());
    List<Peer> preferred =
        Stream.concat(
                current.voters().stream().filter(voter -> voter.id() == recovery.leaderId()),
                current.roles().coordinators().stream())
            .toList();
    return replaceRoles(current, assignRoles(current.voters(), preferred, demotedIds));
  }

  /** Keeps {@code preferred} as the coordinators where possible, and spreads them over hosts. */
  private static Roles assignRoles(List<Peer> voters, List<Peer> preferred, Set<Long> demotedIds) {
    Set<Peer> candidates = new LinkedHashSet<>(preferred);
    candidates.retainAll(new HashSet<>(voters));
    candidates.addAll(voters);
    Peer lastResort = candidates.iterator().next();
    candidates.removeIf(candidate -> demotedIds.contains(candidate.id()));
    if (candidates.isEmpty()) {
      candidates.add(lastResort);
    }
    Set<Peer> coordinators = new LinkedHashSet<>();
    Set<String> hosts = new HashSet<>();
    for (Peer candidate : candidates) {
      if (coordinators.size() < Membership.COORDINATOR_COUNT && hosts.add(candidate.host())) {
        coordinators.add(candidate);
      }
    }
    for (Peer candidate : candidates) {
      if (coordinators.size() < Membership.COORDINATOR_COUNT) {
        coordinators.add(candidate);
      }
    }
    List<Peer> demoted = voters.stream().filter(voter -> !candidates.contains(voter)).toList();
    return new Roles(List.copyOf(coordinators), demoted);
  }

  private static Membership replaceRoles(Membership current, Roles roles) {
    if (roles.equals(current.roles())) {
      return current;
    }
    return new Membership(
        current.epoch(), current.voters(), current.learners(), roles, current.departures());
  }

  /** The last member takes the removed member's rank, so that overlays barely change. */
  private static @Nullable Peer remove(List<Peer> members, long memberId) {
    for (int rank = 0; rank < members.size(); rank++) {
      if (members.get(rank).id() == memberId) {
        Collections.swap(members, rank, members.size() - 1);
        return members.removeLast();
      }
    }
    return null;
  }

  private static Set<Long> listIds(List<Peer> members) {
    return members.stream().map(Peer::id).collect(Collectors.toCollection(HashSet::new));
  }
}
