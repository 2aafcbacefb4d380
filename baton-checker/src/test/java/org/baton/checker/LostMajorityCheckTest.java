package org.baton.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.checker.Invariant.ACCEPTED_DELIVERED;
import static org.baton.checker.Invariant.NO_DEADLOCK;

import org.baton.api.SwapRecord.State;
import org.junit.jupiter.api.Test;

/** Tests runs that end without a majority, and so without survivors. */
class LostMajorityCheckTest extends CheckerTestBase {
  private void killMajority() {
    group.advance(1);
    group.kill(2, 3, 4);
    group.advance(100);
  }

  @Test
  void requestsThatWereNotOrderedMayStayPending() {
    killMajority();
    group.send(group.get(0), 0);
    group.requestSwap("late", group.get(0));
    assertNoViolation();
    assertThat(check().get(ACCEPTED_DELIVERED).checkedCount()).isPositive();
    assertThat(check().get(NO_DEADLOCK).checkedCount()).isPositive();
  }

  @Test
  void senderMustDeliverItsAcceptedMessage() {
    group.send(group.get(0), 0);
    group.get(0).acceptAll();
    killMajority();
    assertOnlyViolation(ACCEPTED_DELIVERED, "never delivered sequence 41");
  }

  @Test
  void viewWithoutTheSenderMustFollowItsAcceptedMessages() {
    group.send(group.get(4), 0);
    group.get(4).acceptAll();
    group.kill(4);
    group.installView(group.active);
    group.advance(1);
    group.kill(0, 1, 2, 3);
    assertOnlyViolation(ACCEPTED_DELIVERED, "never delivered sequence 41");
  }

  @Test
  void messageThatItsSenderDeliveredMustHaveAResult() {
    group.deliver(group.send(group.get(0), 0), group.active);
    killMajority();
    assertOnlyViolation(NO_DEADLOCK, "has 1 sends without a result");
  }

  @Test
  void swapWhoseOutcomeItsRequesterSawMustHaveAResult() {
    group.requestSwap("swap", group.get(0));
    group.reportSwap("swap", State.PREPARING, group.active);
    group.reportSwap("swap", State.COMPLETED, group.active);
    killMajority();
    assertOnlyViolation(NO_DEADLOCK, "got no result");
  }
}
