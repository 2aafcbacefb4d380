package org.baton.scenario.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.scenario.TestScenarios.parseEvent;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Target;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The view is 0 to 17, in hosts of three. 4 leads, 18 and 19 are removed, and 6 is paused. */
class TargetSelectorTest {
  private static final List<Integer> VIEW = IntStream.range(0, 18).boxed().toList();

  private static TargetSelector createSelector(long seed) {
    return createSelector(seed, _ -> true);
  }

  private static TargetSelector createSelector(long seed, IntPredicate isEligible) {
    var state =
        new TargetSelector.GroupState(
            VIEW,
            List.of(4, 9, 12),
            List.of(1, 10, 16),
            List.of(0, 4, 8, 9, 12, 17, 18),
            List.of(18, 19),
            List.of(6),
            List.of(7),
            List.of(8, 2),
            List.of(11));
    return new TargetSelector(state, VIEW.reversed(), List.of(13), 3, seed, isEligible, false);
  }

  @Test
  void delegateIsInTheViewAndIsNotTheLeader() {
    assertThat(selectMembers(1, "'target': 'delegate', 'count': 5"))
        .containsExactlyInAnyOrder(0, 8, 9, 12, 17);
  }

  private static List<Integer> selectMembers(long seed, String fields) {
    return createSelector(seed)
        .selectMembers(parseEvent("'action': 'kill', " + fields).selection());
  }

  private static List<List<Integer>> selectSides(long seed, String sides) {
    Event event = parseEvent("'action': 'partition', 'sides': " + sides);
    return createSelector(seed).selectSides(((Action.Partition) event.action()).sides());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          5                                     | [5]
          'leader'                              | [4]
          'swap_initiator'                      | [7]
          'first_activated'                     | [8]
          'state_donor'                         | [11]
          'minority_member'                     | [13]
          'all_removed'                         | [18, 19]
          'busiest_sender', 'count': 2          | [17, 16]
          ['leader', 'coordinators', 1]         | [4, 9, 12, 1]
          'coordinators', 'max_fraction': 0.12  | [4, 9]
          'leader', 'scope': 'host'             | [3, 4, 5]
          """)
  void namedTargetsAreResolved(String target, String expected) {
    assertThat(selectMembers(1, "'target': " + target)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          13 | 'minority_member'                    | matches the target minority_member
          4  | ['random', 'leader']                 | matches the target leader
          5  | 5                                    | matches the target 5
          9  | 'coordinators', 'count': 3           | 3 members of [coordinators] are required, but only 2
          0  | 'random', 'scope': 'host', 'count': 6 | 6 hosts of [random] are required, but only 5
          """)
  void targetThatCannotBeSelectedIsAnError(int stoppedIndex, String target, String message) {
    Event event = parseEvent("'action': 'kill', 'target': " + target);
    TargetSelector selector = createSelector(1, index -> index != stoppedIndex);
    assertThatThrownBy(() -> selector.selectInitiators(event.selection()))
        .isInstanceOf(UnavailableTargetException.class)
        .hasMessageContaining(message);
  }

  @Test
  void sideCannotIncludeAMemberOutsideTheView() {
    assertThatThrownBy(() -> selectSides(1, "[{'count': 2, 'include': 18}, {'remainder': true}]"))
        .hasMessageContaining("matches the target 18");
  }

  @Test
  void archiveTargetsSelectAllOrAMajorityOfTheArchiveMembers() {
    assertThat(selectMembers(1, "'target': 'archive_members'"))
        .containsExactlyInAnyOrder(1, 10, 16);
    assertThat(selectMembers(1, "'target': 'archive_majority'")).hasSize(2).isSubsetOf(1, 10, 16);
    assertThatThrownBy(
            () ->
                createSelector(1, index -> index < 10)
                    .selectMembers(List.of(Target.Role.ARCHIVE_MAJORITY)))
        .hasMessageContaining("2 archive members are required, but only 1");
  }

  @Test
  void randomTargetsAvoidTheLeaderAndPausedMembers() {
    Set<Integer> seen = new HashSet<>();
    for (long seed = 0; seed < 50; seed++) {
      List<Integer> members = selectMembers(seed, "'target': 'random', 'fraction': 0.5");
      assertThat(members).hasSize(9).doesNotHaveDuplicates();
      seen.addAll(members);
      assertThat(selectMembers(seed, "'target': 'random', 'scope': 'host', 'count': 2"))
          .hasSize(6)
          .doesNotContain(3, 4, 5);
      assertThat(selectMembers(seed, "'target': ['leader', 'random'], 'count': 3"))
          .hasSize(3)
          .startsWith(4);
    }
    assertThat(seen).hasSize(16).doesNotContain(4, 6);
  }

  @Test
  void sidesCoverTheViewAndKeepHostsTogether() {
    for (long seed = 0; seed < 50; seed++) {
      var sides = selectSides(seed, "[{'count': 6, 'include': ['leader']}, {'remainder': true}]");
      assertThat(sides.get(0)).hasSize(6).contains(3, 4, 5);
      assertThat(sides.get(0).stream().map(index -> index / 3).distinct()).hasSize(2);
      assertThat(sides.get(1)).hasSize(12).doesNotContainAnyElementsOf(sides.get(0));

      assertThat(selectSides(seed, "[{'fraction': 0.5}, {'remainder': true}]").get(1))
          .hasSize(9)
          .contains(4);
      assertThat(selectSides(seed, "[{'fraction': 0.3}, {'fraction': 0.3}, {'fraction': 0.4}]"))
          .flatMap(side -> side)
          .containsExactlyInAnyOrderElementsOf(VIEW);
    }
  }
}
