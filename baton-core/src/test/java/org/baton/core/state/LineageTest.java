package org.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LineageTest {
  private static final Generation FIRST = new Generation(1, 11);
  private static final Lineage THIRD =
      Lineage.createFirst(11).addGeneration(FIRST, new Generation(3, 33), false);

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
        Lineage.UNRECORDED.addGeneration(new Generation(3, 0), new Generation(4, 44), false);

    assertThat(upgraded.mayContain(new Generation(1, 0))).isTrue();
    assertThat(upgraded.mayContain(FIRST)).isFalse();
  }

  @Test
  void acceptsTheAncestorsThatItNoLongerLists() {
    Lineage lineage = THIRD;
    for (long number = 3; number < 100; number++) {
      lineage =
          lineage.addGeneration(
              lineage.getGeneration(number), new Generation(number + 1, number), false);
    }

    assertThat(lineage.generations()).doesNotContain(FIRST);
    assertThat(lineage.mayContain(FIRST)).isTrue();
  }

  @Test
  void forcedRestartOverridesADivergence() {
    Lineage.Head sibling = new Lineage.Head(new Generation(2, 22), 0, MemberSample.EMPTY);

    assertThat(THIRD.divergesFrom(sibling)).isTrue();
    assertThat(THIRD.addGeneration(FIRST, new Generation(5000, 55), true).divergesFrom(sibling))
        .isFalse();
  }
}
