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
    int fullTickCount = stallUntilAbandoned("order");

    assertThat(stallUntilAbandoned("order")).isEqualTo(2);
    assertThat(stallUntilAbandoned("detector")).isEqualTo(2);
    for (int i = 0; i < StallBudget.REDUCED_PERIOD_TICKS; i++) {
      budget.recordTick();
    }
    assertThat(stallUntilAbandoned("multicast")).isEqualTo(fullTickCount);
  }

  @Test
  void stallsOfAllModulesTogetherReduceTheBudget() {
    assertThat(budget.chargeLongHandler("order", 9)).isFalse();

    assertThat(stallUntilAbandoned("detector")).isEqualTo(2);
  }

  @Test
  void handlersThatBlockBrieflyKeepTheFullBudget() {
    budget.recordAbandonment();

    assertThat(budget.chargeStall("detector", 9)).isFalse();
  }

  /** Returns the number of ticks. */
  private int stallUntilAbandoned(String moduleName) {
    int tickCount = 0;
    do {
      budget.recordTick();
      tickCount++;
    } while (!budget.chargeLongHandler(moduleName, 1));
    budget.recordAbandonment();
    return tickCount;
  }
}
