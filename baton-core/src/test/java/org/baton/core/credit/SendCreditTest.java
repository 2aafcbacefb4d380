package org.baton.core.credit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.baton.core.block.SealedRun;
import org.baton.core.state.Command.Credit;
import org.junit.jupiter.api.Test;

/** One of 200 senders, whose messages cost 1,000 each. */
class SendCreditTest {
  private static final int MESSAGE_BYTES = (int) (1000 - CostLedger.computeCost(1, 0));
  private static final Credit IDLE_CREDIT =
      new Credit(0, 0, 1, 1_000_000, 1_000_000, 10_000, Long.MAX_VALUE, Credit.Load.LIGHT);

  private final SendCredit credit = new SendCredit();
  private long sentCount;

  private void queueMessages(int count) {
    for (int index = 0; index < count; index++) {
      credit.recordQueued(MESSAGE_BYTES);
    }
  }

  private void sendAvailableMessages() {
    while (credit.getAvailableCost() > 0) {
      credit.recordSent(new SealedRun(1, ++sentCount, 1, ByteBuffer.allocate(MESSAGE_BYTES)));
    }
  }

  private void applyIdleCredits(int count) {
    for (int index = 0; index < count; index++) {
      credit.applyCredit(IDLE_CREDIT, 0);
      sendAvailableMessages();
    }
  }

  @Test
  void creditsThatMayPredateTheDemandGrantOnlyTheAllowance() {
    queueMessages(5000);

    applyIdleCredits(100);

    assertThat(sentCount).isEqualTo(10);
  }

  @Test
  void acceptanceOfARunOpensTheShare() {
    queueMessages(5000);
    applyIdleCredits(3);

    credit.recordAccepted(1, 1, 1);
    applyIdleCredits(1);

    assertThat(sentCount).isEqualTo(1000);
  }

  /** Each release takes three windows' time. */
  @Test
  void limitOfALateSenderAtMostDoublesWithEachReleaseUpToTheShare() {
    queueMessages(20_000);
    sendAvailableMessages();
    long lastCount = sentCount;

    for (int cycle = 1; cycle <= 30; cycle++) {
      long releasedCount = sentCount;
      credit.applyCredit(
          new Credit(
              releasedCount,
              3 * Window.TICKS_PER_WINDOW * cycle,
              1,
              1_000_000,
              500_000,
              10_000,
              Long.MAX_VALUE,
              Credit.Load.LIGHT),
          releasedCount);
      sendAvailableMessages();
      assertThat(sentCount - releasedCount).isLessThanOrEqualTo(2 * lastCount + 10);
      lastCount = sentCount - releasedCount;
    }

    assertThat(lastCount).isEqualTo(500);
  }

  @Test
  void runThatPrecedesTheDemandDoesNotConfirmIt() {
    queueMessages(10);
    applyIdleCredits(1);
    queueMessages(5000);

    credit.recordAccepted(10, 1, 10);
    applyIdleCredits(100);

    assertThat(sentCount).isEqualTo(30);
  }
}
