package org.baton.scenario.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.format.Target;
import org.baton.scenario.workload.Seeds;

/**
 * Resolves an event's targets and partition sides to member indexes. A pure function, which throws
 * {@link UnavailableTargetException} if too few members match.
 */
final class TargetSelector {
  /** The group at one instant, as lists of member indexes. {@code view} holds only live members. */
  record GroupState(
      List<Integer> view,
      List<Integer> coordinators,
      List<Integer> archiveMembers,
      List<Integer> delegates,
      List<Integer> removed,
      List<Integer> paused,
      List<Integer> swapInitiators,
      List<Integer> activated,
      List<Integer> stateDonors) {}

  private final GroupState state;
  private final List<Integer> senderRanking;
  private final List<Integer> minority;
  private final int membersPerHost;
  private final long seed;
  private final IntPredicate isEligible;
  private final boolean isControlRun;

  /**
   * Creates a selector for one occurrence of an event.
   *
   * @param senderRanking the view, from the busiest sender on
   * @param minority the members outside the largest side of the last partition
   * @param isEligible tells whether the action can apply to a member index
   */
  TargetSelector(
      GroupState state,
      List<Integer> senderRanking,
      List<Integer> minority,
      int membersPerHost,
      long seed,
      IntPredicate isEligible,
      boolean isControlRun) {
    this.state = state;
    this.senderRanking = senderRanking;
    this.minority = minority;
    this.membersPerHost = membersPerHost;
    this.seed = seed;
    this.isEligible = isEligible;
    this.isControlRun = isControlRun;
  }

  /** Returns an upper bound on the number of member indexes, those of joiners included. */
  static int countIndexes(Scenario scenario) {
    int count = scenario.members();
    for (Event event : scenario.events()) {
      if (event.action() instanceof Action.Join) {
        for (int i = 0; i < event.repeat().count() && count < Short.MAX_VALUE; i++) {
          count += countJoiners(event.selection(), scenario, count);
        }
      }
    }
    return count;
  }

  /** Returns how many members a join event adds to a view of {@code viewSize}. */
  static int countJoiners(Event.Selection selection, Scenario scenario, int viewSize) {
    int count = findRequestedCount(selection, viewSize).orElse(1);
    int hostFactor = selection.scope() == Event.Scope.HOST ? scenario.membersPerHost() : 1;
    return Math.min(count * hostFactor, computeLimit(selection, viewSize));
  }

  /** Returns a selector whose random choices are independent of this one's. */
  TargetSelector withNextSeed() {
    return deriveSelector(seed + 1, isEligible);
  }

  private TargetSelector deriveSelector(long newSeed, IntPredicate newEligibility) {
    return new TargetSelector(
        state, senderRanking, minority, membersPerHost, newSeed, newEligibility, isControlRun);
  }

  /** Returns the members that submit concurrent swap requests: the targets, then all others. */
  List<Integer> selectInitiators(Event.Selection selection) {
    return Stream.of(
            selectMembers(selection),
            listCandidates(Target.Role.RANDOM, false),
            listCandidates(Target.Role.LEADER, false))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  List<Integer> selectMembers(List<Target> targets) {
    OptionalDouble none = OptionalDouble.empty();
    return selectMembers(
        new Event.Selection(targets, OptionalInt.empty(), none, none, Event.Scope.MEMBER));
  }

  /** Each target yields its usual members first. A count then extends or truncates their union. */
  List<Integer> selectMembers(Event.Selection selection) {
    boolean wholeHosts = selection.scope() == Event.Scope.HOST;
    Set<Integer> selected = new LinkedHashSet<>();
    for (Target target : selection.targets()) {
      Stream<Integer> candidates = listCandidates(target, wholeHosts).stream();
      if (target == Target.Role.RANDOM) {
        candidates = candidates.filter(index -> !selected.contains(index));
      }
      List<Integer> matches = candidates.limit(getDefaultCount(target)).toList();
      if (matches.isEmpty() && target != Target.Role.ALL_REMOVED) {
        throw new UnavailableTargetException("no eligible member matches the target " + target);
      }
      if (target == Target.Role.ARCHIVE_MAJORITY) {
        requireCount(matches, getDefaultCount(target), "archive members");
      }
      selected.addAll(matches);
    }
    OptionalInt count = findRequestedCount(selection, state.view().size());
    if (count.isPresent()) {
      selection.targets().forEach(target -> selected.addAll(listCandidates(target, wholeHosts)));
    }
    // A count is of hosts, and a fraction is of members.
    List<Integer> units =
        selected.stream().map(index -> wholeHosts ? getHost(index) : index).distinct().toList();
    if (count.isPresent()) {
      int unitCount =
          wholeHosts && selection.count().isEmpty()
              ? Math.ceilDiv(count.getAsInt(), membersPerHost)
              : count.getAsInt();
      requireCount(
          units, unitCount, (wholeHosts ? "hosts of " : "members of ") + selection.targets());
      units = units.subList(0, unitCount);
    }
    Stream<Integer> members =
        wholeHosts
            ? units.stream().flatMap(host -> listMembersOfHost(host).stream())
            : units.stream();
    return members.limit(computeLimit(selection, state.view().size())).toList();
  }

  /**
   * Divides the view. Members of one host stay together where the sizes allow, and the leader goes
   * to the remainder unless a side includes it.
   */
  List<List<Integer>> selectSides(List<Action.Side> sides) {
    List<Integer> free = new ArrayList<>(shuffle(state.view()));
    List<List<Integer>> result = new ArrayList<>();
    for (Action.Side side : sides) {
      List<Integer> members =
          new ArrayList<>(deriveSelector(seed, free::contains).selectMembers(side.include()));
      free.removeAll(members);
      result.add(members);
    }
    for (int i = 0; i < sides.size(); i++) {
      List<Integer> members = result.get(i);
      Action.Side side = sides.get(i);
      long size = side.count().orElse(scaleCount(side.fraction().orElse(0), state.view().size()));
      free.sort(
          Comparator.comparing((Integer index) -> !sharesHost(index, members))
              .thenComparing(index -> sharesHost(index, listLeader()))
              .thenComparingLong(index -> Seeds.derive(seed, getHost(index)))
              .thenComparing(index -> listLeader().contains(index)));
      while (members.size() < size && !free.isEmpty()) {
        members.add(free.removeFirst());
      }
    }
    // Fractions that add up to 1 leave nobody out, however they round.
    boolean coversView = sides.stream().mapToDouble(s -> s.fraction().orElse(0)).sum() > 0.98;
    IntStream.range(0, sides.size())
        .filter(i -> sides.get(i).remainder() || (coversView && i == sides.size() - 1))
        .findFirst()
        .ifPresent(i -> result.get(i).addAll(free));
    return result;
  }

  private static void requireCount(List<Integer> matches, int count, String description) {
    if (matches.size() < count) {
      throw new UnavailableTargetException(
          "%d %s are required, but only %d are eligible"
              .formatted(count, description, matches.size()));
    }
  }

  /** Returns how many members {@code target} stands for without a count, at most. */
  private int getDefaultCount(Target target) {
    return switch (target) {
      case Target.Role.ALL,
          Target.Role.ALL_REMOVED,
          Target.Role.COORDINATORS,
          Target.Role.ARCHIVE_MEMBERS ->
          Integer.MAX_VALUE;
      case Target.Role.ARCHIVE_MAJORITY -> state.archiveMembers().size() / 2 + 1;
      default -> 1;
    };
  }

  private List<Integer> listCandidates(Target target, boolean wholeHosts) {
    return listMatches(target, wholeHosts).stream().filter(isEligible::test).toList();
  }

  /** Returns every member that {@code target} can stand for, the best first. */
  private List<Integer> listMatches(Target target, boolean wholeHosts) {
    return switch (target) {
      case Target.Index(int index) -> List.of(index);
      case Target.Role.RANDOM -> listRandomMembers(wholeHosts);
      case Target.Role.LEADER -> listLeader();
      case Target.Role.DELEGATE ->
          listRandomMembers(wholeHosts).stream().filter(state.delegates()::contains).toList();
      case Target.Role.BUSIEST_SENDER -> senderRanking;
      case Target.Role.STATE_DONOR -> state.stateDonors();
      case Target.Role.MINORITY_MEMBER -> shuffle(minority);
      case Target.Role.COORDINATORS -> state.coordinators();
      case Target.Role.ARCHIVE_MEMBERS, Target.Role.ARCHIVE_MAJORITY ->
          shuffle(state.archiveMembers());
      case Target.Role.ALL -> shuffle(state.view());
      case Target.Role.ALL_REMOVED -> state.removed();
      // A control run has no swaps, but must lose as many members as the run with them.
      case Target.Role.SWAP_INITIATOR ->
          isControlRun ? listRandomMembers(wholeHosts) : state.swapInitiators();
      case Target.Role.FIRST_ACTIVATED ->
          isControlRun ? listRandomMembers(wholeHosts) : state.activated();
    };
  }

  /** Never includes the leader. Paused members come last. */
  private List<Integer> listRandomMembers(boolean wholeHosts) {
    List<Integer> leader = listLeader();
    return shuffle(state.view()).stream()
        .filter(index -> wholeHosts ? !sharesHost(index, leader) : !leader.contains(index))
        .sorted(Comparator.comparing(state.paused()::contains))
        .toList();
  }

  private List<Integer> listLeader() {
    return state.coordinators().stream().limit(1).toList();
  }

  private List<Integer> listMembersOfHost(int host) {
    return Stream.concat(state.view().stream(), state.removed().stream())
        .filter(index -> getHost(index) == host && isEligible.test(index))
        .toList();
  }

  private boolean sharesHost(int index, List<Integer> others) {
    return others.stream().anyMatch(other -> getHost(other) == getHost(index));
  }

  private int getHost(int index) {
    return index / membersPerHost;
  }

  /** The order of two indexes depends only on the seed, not on the rest of the list. */
  private List<Integer> shuffle(List<Integer> indexes) {
    return indexes.stream()
        .sorted(Comparator.comparingLong(index -> Seeds.derive(seed, index)))
        .toList();
  }

  private static OptionalInt findRequestedCount(Event.Selection selection, int viewSize) {
    return selection.fraction().isPresent()
        ? OptionalInt.of(scaleCount(selection.fraction().getAsDouble(), viewSize))
        : selection.count();
  }

  private static int scaleCount(double fraction, int viewSize) {
    return fraction == 0 ? 0 : (int) Math.max(1, Math.round(fraction * viewSize));
  }

  private static int computeLimit(Event.Selection selection, int viewSize) {
    return selection.maxFraction().isPresent()
        ? (int) (selection.maxFraction().getAsDouble() * viewSize + 1e-9)
        : Integer.MAX_VALUE;
  }
}
