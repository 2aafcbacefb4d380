package org.baton.checker;

import static org.baton.checker.Invariant.VIRTUAL_SYNCHRONY;

import java.util.List;
import org.baton.api.Roles;
import org.baton.api.SwapRecord.State;
import org.baton.checker.fixture.ScriptedMember;
import org.junit.jupiter.api.Test;

class CallbackCheckTest extends CheckerTestBase {
  private void reportRoles(List<ScriptedMember> receivers) {
    Roles roles = new Roles(List.of(group.get(1).getSelf()), List.of());
    receivers.forEach(member -> member.callbacks.onRoles(roles));
  }

  @Test
  void rolesMustHaveOneIndex() {
    reportRoles(group.select(0, 1, 2, 3));
    group.runTraffic(5, 1);
    reportRoles(group.select(4));
    assertOnlyViolation(VIRTUAL_SYNCHRONY, "after index 201 where");
  }

  @Test
  void lastCallbackMustNotBeSkipped() {
    reportRoles(group.select(1, 2, 3, 4));
    group.runTraffic(5, 1);
    assertOnlyViolation(VIRTUAL_SYNCHRONY, "got index 201 where");
  }

  @Test
  void callbacksOfDifferentKindsAtOneIndexMustHaveOneOrder() {
    reportRoles(group.select(0, 1, 2, 3));
    group.reportSwap("swap", State.REJECTED, group.active);
    reportRoles(group.select(4));
    assertOnlyViolation(VIRTUAL_SYNCHRONY, "got swap");
  }

  @Test
  void joinerMustGetTheCallbackJustAfterItsSnapshot() {
    ScriptedMember joiner = group.startMember(5);
    group.restore(joiner, group.lastIndex);
    reportRoles(group.active);
    group.admit(joiner);
    assertOnlyViolation(VIRTUAL_SYNCHRONY, "got roles");
  }
}
