package org.baton.checker;

import static org.baton.checker.Invariant.CRASH_REMOVAL_WITHIN_5_S;

import org.baton.api.Termination;
import org.baton.checker.fixture.ScriptedMember;
import org.junit.jupiter.api.Test;

/** Faults that excuse neither a late removal nor the eviction of a paused member. */
class RemovalDeadlineTest extends CheckerTestBase {
  @Test
  void shortOutagePostponesTheDeadlineOnlyByItsDuration() {
    group.kill(4);
    group.runTraffic(3000, 1);
    group.logFault(Fault.Kind.PAUSE, 2, 3);
    group.advance(100);
    group.logFault(Fault.Kind.RESUME, 2, 3);
    group.runTraffic(2200, 1);
    group.installView(group.active);

    assertOnlyViolation(CRASH_REMOVAL_WITHIN_5_S, "the deadline for its removal was");
  }

  @Test
  void slowCallbacksThatLeaveNoBacklogDoNotPostponeTheDeadline() {
    group.kill(4);
    group.logFault(Fault.Kind.SLOW_CONSUMER, 0, 1, 2, 3);
    group.runTraffic(3000, 1);
    group.logFault(Fault.Kind.SLOW_CONSUMER_END, 0, 1, 2, 3);
    group.runTraffic(2200, 1);
    group.installView(group.active);

    assertOnlyViolation(CRASH_REMOVAL_WITHIN_5_S, "the deadline for its removal was");
  }

  @Test
  void partitionOfAnotherMemberDoesNotExcuseAnEviction() {
    group.partition(3);
    group.advance(100);
    group.logFault(Fault.Kind.HEAL);
    group.active.add(group.get(3));

    evictAfterShortPause(group.get(4));

    assertOnlyViolation(CRASH_REMOVAL_WITHIN_5_S, "after a pause of at most 1 s");
  }

  @Test
  void slowApplicationDoesNotExcuseAnEvictionForSilence() {
    group.logFault(Fault.Kind.SLOW_CONSUMER, 4);

    evictAfterShortPause(group.get(4));

    assertOnlyViolation(CRASH_REMOVAL_WITHIN_5_S, "after a pause of at most 1 s");
  }

  private void evictAfterShortPause(ScriptedMember member) {
    group.active.remove(member);
    group.logFault(Fault.Kind.PAUSE, member.index);
    group.runTraffic(1000, 1);
    group.logFault(Fault.Kind.RESUME, member.index);
    group.installView(group.active);
    member.callbacks.onTerminated(new Termination(Termination.Cause.EVICTED, "silent for 1000 ms"));
  }
}
