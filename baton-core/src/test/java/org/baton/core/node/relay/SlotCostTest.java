package org.baton.core.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SlotCostTest {
  private static final long MILLISECOND = 1_000_000;

  private final SlotCost cost = new SlotCost();

  @Test
  void countsOnlyTheTurnsOfSlots() {
    recordSlots(200, MILLISECOND, 0);

    assertThat(cost.getNanos()).isEqualTo(MILLISECOND);
  }

  @Test
  void pausesBarelyChangeTheEstimate() {
    for (int count = 0; count < 50; count++) {
      recordSlots(9, MILLISECOND, 0);
      recordSlots(1, 500 * MILLISECOND, 500 * MILLISECOND);
    }

    assertThat(cost.getNanos()).isBetween(MILLISECOND, 12 * MILLISECOND / 10);
  }

  @Test
  void followersThatWaitForCoresRaiseTheCostUntilTheyRecover() {
    recordSlots(200, MILLISECOND, 4 * MILLISECOND);
    assertThat(cost.getNanos()).isEqualTo(8 * MILLISECOND);

    recordSlots(40, MILLISECOND, 0);
    assertThat(cost.getNanos()).isEqualTo(MILLISECOND);
  }

  @Test
  void halfOfTheCpuTimeOfTheFollowersAddsToTheTurns() {
    for (int count = 0; count < 200; count++) {
      cost.recordProposal(4 * MILLISECOND, 0);
      cost.recordTurn(MILLISECOND);
    }

    assertThat(cost.getNanos()).isEqualTo(3 * MILLISECOND);
  }

  @Test
  void starvedProposerHasABoundedCost() {
    recordSlots(500, 1000 * MILLISECOND, 0);

    assertThat(cost.getNanos()).isEqualTo(SlotCost.MAX_NANOS);
  }

  /** Each slot is followed by a long turn of other work. */
  private void recordSlots(int slotCount, long turnNanos, long wakeUpNanos) {
    for (int count = 0; count < slotCount; count++) {
      cost.recordProposal(0, wakeUpNanos);
      cost.recordTurn(turnNanos);
      cost.recordTurn(100 * MILLISECOND);
    }
  }
}
