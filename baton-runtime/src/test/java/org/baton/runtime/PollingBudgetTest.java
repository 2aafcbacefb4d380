package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.PollingBudget.LOAD_INTERVAL_NANOS;
import static org.baton.runtime.PollingBudget.MAX_BALANCE_NANOS;
import static org.baton.runtime.PollingBudget.MAX_POLL_NANOS;
import static org.baton.runtime.PollingBudget.NANOS_PER_DELIVERY;

import org.junit.jupiter.api.Test;

class PollingBudgetTest {
  private static final long DELIVERIES_PER_MEASUREMENT = LOAD_INTERVAL_NANOS / NANOS_PER_DELIVERY;

  private double hostLoad = 0.5;
  private final PollingBudget budget = new PollingBudget(Runnable::run, () -> hostLoad);

  @Test
  void pollingEndsSoonAfterTheLastDelivery() {
    assertThat(budget.getPollNanos()).isZero();

    budget.recordDeliveries(100 * DELIVERIES_PER_MEASUREMENT);

    assertThat(budget.getPollNanos()).isEqualTo(MAX_POLL_NANOS);
    assertThat(spendBalance()).isEqualTo(MAX_BALANCE_NANOS);
  }

  @Test
  void eachDeliveryEarnsAFixedTime() {
    budget.recordDeliveries(DELIVERIES_PER_MEASUREMENT);
    spendBalance();

    budget.recordDeliveries(5000);

    assertThat(spendBalance()).isEqualTo(5000 * NANOS_PER_DELIVERY);
  }

  @Test
  void hostWithoutASpareCpuIsNotPolled() {
    hostLoad = 0.9;
    budget.recordDeliveries(DELIVERIES_PER_MEASUREMENT);
    assertThat(budget.getPollNanos()).isZero();

    hostLoad = 0.5;
    budget.recordDeliveries(DELIVERIES_PER_MEASUREMENT);
    assertThat(budget.getPollNanos()).isPositive();
  }

  private long spendBalance() {
    long totalNanos = 0;
    for (long nanos = budget.getPollNanos(); nanos > 0; nanos = budget.getPollNanos()) {
      budget.recordPoll(nanos);
      totalNanos += nanos;
    }
    return totalNanos;
  }
}
