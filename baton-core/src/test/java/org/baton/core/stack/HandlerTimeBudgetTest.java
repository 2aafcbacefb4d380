package org.baton.core.stack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.baton.core.stack.HandlerTimeBudget.Account;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandlerTimeBudgetTest {
  private final HandlerTimeBudget budget = new HandlerTimeBudget(0);
  private final Account order = new Account();
  private final Account detector = new Account();
  private final Set<Account> failedAccounts = new HashSet<>();
  private long nowNanos;

  @Test
  void equallySlowModulesAllFail() {
    List<Account> accounts = List.of(order, detector, new Account());
    for (int i = 0; i < 11; i++) {
      accounts.forEach(account -> runHandler(account, 150));
    }

    assertThat(failedAccounts).containsExactlyInAnyOrderElementsOf(accounts);
  }

  @Test
  void sparesAFastModuleThatEndsEachStall() {
    for (int i = 0; i < 100; i++) {
      runHandler(order, 95);
      runHandler(detector, 20);
    }

    assertThat(failedAccounts).containsExactly(order);
    assertThat(budget.isDelayedByOthers(detector)).isTrue();
    assertThat(budget.isDelayedByOthers(order)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 0, true", "90, 90, false", "200, 1000, true", "200, 4000, false"})
  void onlyFrequentStallsExhaustAnAccount(long handlerMillis, long gapMillis, boolean fails) {
    for (int i = 0; i < 2000; i++) {
      runHandler(order, handlerMillis);
      waitUntilResumed();
      nowNanos += MILLISECONDS.toNanos(gapMillis);
    }

    assertThat(failedAccounts.contains(order)).isEqualTo(fails);
  }

  @Test
  void twoPausesInsideHandlersFailNoModule() {
    runHandler(order, 60_000);
    runHandler(order, 60_000);

    assertThat(failedAccounts).isEmpty();
    assertThat(budget.takeHandlerNanos()).isEqualTo(2 * HandlerTimeBudget.MAX_HANDLER_NANOS);
  }

  @Test
  void pauseDoesNotEndASuspension() {
    runHandler(order, 500);
    budget.recordOtherTime(nowNanos + SECONDS.toNanos(1));

    assertThat(budget.isSuspended()).isTrue();
  }

  private void runHandler(Account account, long durationMillis) {
    waitUntilResumed();
    budget.recordOtherTime(nowNanos);
    nowNanos += MILLISECONDS.toNanos(durationMillis);
    if (budget.recordHandlerTime(account, nowNanos)) {
      failedAccounts.add(account);
    }
  }

  private void waitUntilResumed() {
    while (budget.isSuspended()) {
      nowNanos += HandlerTimeBudget.POLL_INTERVAL_NANOS;
      budget.recordOtherTime(nowNanos);
    }
  }
}
