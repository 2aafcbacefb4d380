package org.baton.core.stack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandlerTimeBudgetTest {
  private static final List<String> MODULE_NAMES = List.of("order", "multicast", "detector");

  private final HandlerTimeBudget budget = new HandlerTimeBudget();
  private final List<String> blamedNames = new ArrayList<>();
  private long nowNanos;

  @Test
  void equallySlowModulesAllFail() {
    for (int i = 0; i < 4; i++) {
      MODULE_NAMES.forEach(name -> runHandler(name, 150));
    }

    assertThat(blamedNames).containsExactlyInAnyOrderElementsOf(MODULE_NAMES);
  }

  @Test
  void sparesAFastModuleAndAFallbackOfTheSameName() {
    for (int i = 0; i < 3; i++) {
      runHandler("order", 500);
      runHandler("detector", 20);
    }
    runHandler("order", 1);

    assertThat(blamedNames).containsExactly("order");
  }

  @Test
  void otherTimeResetsTheExcessAndTheShares() {
    for (int i = 0; i < 100; i++) {
      runHandler("detector", 400);
      nowNanos += MILLISECONDS.toNanos(400);
    }
    for (int i = 0; i < 3; i++) {
      runHandler("order", 500);
    }
    runHandler("detector", 1);

    assertThat(blamedNames).containsExactly("order");
  }

  private void runHandler(String moduleName, long durationMillis) {
    budget.beginHandler(nowNanos);
    nowNanos += MILLISECONDS.toNanos(durationMillis);
    if (budget.endHandler(moduleName, nowNanos)) {
      blamedNames.add(moduleName);
    }
  }
}
