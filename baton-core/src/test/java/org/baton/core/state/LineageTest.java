package org.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.baton.api.Peer;
import org.junit.jupiter.api.Test;

class LineageTest {
  private static final Generation FIRST = new Generation(1, 11);
  private static final Lineage THIRD =
      Lineage.createFirst(11).addGeneration(FIRST, new Generation(3, 33), false, 2);

  @Test
  void containsOnlyItsAncestors() {
    assertThat(THIRD.mayContain(FIRST)).isTrue();
    assertThat(THIRD.mayContain(new Generation(1, 0))).isFalse();
    assertThat(THIRD.mayContain(new Generation(2, 22))).isFalse();
    assertThat(THIRD.mayContain(new Generation(3, 34))).isFalse();
  }

  @Test
  void acceptsTheGenerationsBeforeAnUpgrade() {
    Lineage upgraded =
        Lineage.UNRECORDED.addGeneration(new Generation(3, 0), new Generation(4, 44), false, 2);

    assertThat(upgraded.mayContain(new Generation(1, 0))).isTrue();
    assertThat(upgraded.mayContain(FIRST)).isFalse();
  }

  @Test
  void acceptsTheAncestorsThatItNoLongerLists() {
    Lineage lineage = THIRD;
    for (long number = 3; number < 100; number++) {
      lineage =
          lineage.addGeneration(
              lineage.getGeneration(number), new Generation(number + 1, number), false, 2);
    }

    assertThat(lineage.generations()).doesNotContain(FIRST);
    assertThat(lineage.mayContain(FIRST)).isTrue();
  }

  @Test
  void listsOver32GenerationsAndTheirHoldersFromLevel3() {
    Lineage lineage = THIRD.withHolders(FIRST, List.of(new Peer(1, "first", "host", "host:1")));
    for (long number = 3; number < 2000; number++) {
      boolean listsFirst = number <= 1025;
      assertThat(lineage.contains(FIRST)).isEqualTo(listsFirst);
      assertThat(lineage.mayHaveExpired(FIRST)).isEqualTo(!listsFirst);
      assertThat(lineage.holderAddresses()).hasSize(listsFirst ? 1 : 0);
      lineage =
          lineage.addGeneration(
              lineage.getGeneration(number), new Generation(number + 1, number), false, 3);
    }
  }

  @Test
  void restartAtLevel3DoesNotHideThatAnEarlierForceRecordedNoHolders() {
    var forced = new Generation(5000, 55);
    List<Peer> holders = List.of(new Peer(1, "first", "host", "host:1"));
    for (int level : List.of(2, 3)) {
      Lineage lineage =
          THIRD
              .addGeneration(FIRST, forced, true, level)
              .withHolders(FIRST, level == 3 ? holders : List.of())
              .addGeneration(forced, new Generation(5001, 66), false, 3)
              .withHolders(forced, holders);

      assertThat(lineage.mayOmitHolders()).isEqualTo(level == 2);
    }
  }

  @Test
  void forcedRestartOverridesADivergence() {
    Lineage.Head sibling = new Lineage.Head(new Generation(2, 22), 0, MemberSample.EMPTY);

    assertThat(THIRD.divergesFrom(sibling)).isTrue();
    assertThat(THIRD.addGeneration(FIRST, new Generation(5000, 55), true, 2).divergesFrom(sibling))
        .isFalse();
  }
}
