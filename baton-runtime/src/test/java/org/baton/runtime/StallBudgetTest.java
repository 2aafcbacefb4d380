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
}
