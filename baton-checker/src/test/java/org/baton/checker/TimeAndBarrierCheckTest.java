package org.baton.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.checker.Invariant.GROUP_TIME;
import static org.baton.checker.Invariant.READ_BARRIER;
import static org.baton.checker.Invariant.TOTAL_ORDER;

import java.util.List;
import org.baton.checker.fixture.ScriptedGroup.Sent;
import org.baton.checker.fixture.ScriptedMember;
import org.junit.jupiter.api.Test;

class TimeAndBarrierCheckTest extends CheckerTestBase {
  private static void deliverTick(List<ScriptedMember> members, long micros) {
    members.forEach(member -> member.callbacks.onTick(micros));
  }

  private void multicastAt(long micros) {
    group.deliverAndAccept(List.of(group.send(group.get(0), 0).withTimestamp(micros)));
  }

  @Test
  void increasingTimeAndACurrentBarrierPass() {
    multicastAt(10);
    deliverTick(group.active, 10);
    multicastAt(10);
    deliverTick(group.active, 11);
    group.advance(1);
    var _ = group.get(1).recorder.readBarrier();

    assertNoViolation();
    assertThat(check().get(READ_BARRIER).checkedCount()).isOne();
  }

  @Test
  void messageMustNotPrecedeATickInTime() {
    deliverTick(group.active, 10);
    multicastAt(9);

    assertOnlyViolation(GROUP_TIME, "previousMicros=10, actualMicros=9");
  }

  @Test
  void tickMustNotRepeatATimestamp() {
    deliverTick(group.active, 10);
    deliverTick(group.active, 10);

    assertOnlyViolation(GROUP_TIME, "after tick 10");
  }

  @Test
  void memberMustNotSkipATick() {
    deliverTick(group.select(0, 1, 2, 3), 10);
    multicastAt(11);

    assertOnlyViolation(GROUP_TIME, "tick 10 after index 200");
  }

  @Test
  void membersMustAgreeOnATimestamp() {
    Sent message = group.send(group.get(0), 0);
    group.deliver(message.withTimestamp(10), group.select(0, 1, 2, 3));
    group.get(4).callbacks.onMessage(message.withTimestamp(11).withIndex(group.lastIndex));
    group.get(0).acceptAll();

    assertThat(listViolatedInvariants()).containsExactly(TOTAL_ORDER);
  }

  @Test
  void barrierMustCoverAnAcceptedMessage() {
    group.advance(1);
    group.get(1).barrierIndex = group.lastIndex - 1;
    var _ = group.get(1).recorder.readBarrier();

    assertOnlyViolation(READ_BARRIER, "got index 199, but index 200");
  }

  @Test
  void barrierMustCoverAnEarlierRead() {
    group.deliver(group.send(group.get(0), 0), group.active);
    var _ = group.get(2).recorder.readBarrier();
    group.advance(1);
    group.get(1).barrierIndex = group.lastIndex - 1;
    var _ = group.get(1).recorder.readBarrier();
    group.advance(1);
    group.get(0).acceptAll();

    assertOnlyViolation(READ_BARRIER, "got index 200, but index 201");
  }
}
