package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallBudgetTest {
  private final StallBudget budget = new StallBudget();

  @ParameterizedTest
  @CsvSource({"5, true", "20, false"})
  void onlyFrequentStallsExhaustTheBudget(int ticksPerStall, boolean expectedExhausted) {
    boolean exhausted = false;
    for (int tickIndex = 0; tickIndex < 1000; tickIndex++) {
      budget.recordTick();
      exhausted |= budget.chargeStall("module", tickIndex % ticksPerStall == 0 ? 1 : 0);
    }

    assertThat(exhausted).isEqualTo(expectedExhausted);
  }

  @Test
  void eachModuleHasItsOwnBudget() {
    assertThat(budget.chargeStall("first", 9)).isFalse();
    assertThat(budget.chargeStall("second", 9)).isFalse();
    assertThat(budget.chargeStall("first", 1)).isTrue();
  }

  @Test
  void abandonmentReducesTheBudgetOfEveryModuleTemporarily() {
    var reduced = new StallBudget();
    int fullTickCount = stallUntilAbandoned(reduced, "order");

    assertThat(stallUntilAbandoned(reduced, "order")).isEqualTo(2);
    assertThat(stallUntilAbandoned(reduced, "detector")).isEqualTo(2);
    for (int i = 0; i < StallBudget.REDUCED_PERIOD_TICKS; i++) {
      reduced.recordTick();
    }
    assertThat(stallUntilAbandoned(reduced, "multicast")).isEqualTo(fullTickCount);
  }

  /** Returns the number of ticks. */
  private static int stallUntilAbandoned(StallBudget target, String moduleName) {
    int tickCount = 0;
    do {
      target.recordTick();
      tickCount++;
    } while (!target.chargeStall(moduleName, 1));
    target.recordAbandonment();
    return tickCount;
  }
}
