package org.baton.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.checker.Invariant.REAL_TIME_ORDER;

import java.util.List;
import org.baton.checker.fixture.ScriptedGroup.Sent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RealTimeCheckTest extends CheckerTestBase {
  private void overtakeAcceptedMessage(long delayMillis) {
    Sent first = group.send(group.get(3), 0);
    group.get(3).acceptAll();
    group.advance(delayMillis);
    group.deliverAndAccept(List.of(group.send(group.get(1), 0), first));
  }

  @Test
  void concurrentMessagesMayHaveEitherOrder() {
    Sent first = group.send(group.get(0), 0);
    group.advance(50);
    group.deliverAndAccept(List.of(group.send(group.get(1), 0), first));
    assertNoViolation();
    assertThat(check().get(REAL_TIME_ORDER).checkedCount()).isEqualTo(group.lastIndex - 1);
  }

  @Test
  void laterSendMustNotOvertakeAnAcceptedMessage() {
    overtakeAcceptedMessage(1);
    assertOnlyViolation(REAL_TIME_ORDER, "has index 201, but");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void inversionIsReportedIfASenderCrashesBeforeItsOwnDelivery(int crashedIndex) {
    Sent first = group.send(group.get(3), 0);
    group.get(3).acceptAll();
    group.advance(1);
    Sent second = group.send(group.get(1), 0);
    group.kill(crashedIndex);
    group.deliverAndAccept(List.of(second, first));
    group.installView(group.active);

    assertOnlyViolation(REAL_TIME_ORDER, "has index 201, but");
  }

  @Test
  void inversionWithinTheClockErrorIsTolerated() {
    clockErrorNanos = 3 * TimeSpan.MILLISECOND;
    overtakeAcceptedMessage(3);
    assertNoViolation();
  }

  @Test
  void inversionBeyondTheClockErrorIsReported() {
    clockErrorNanos = 3 * TimeSpan.MILLISECOND;
    overtakeAcceptedMessage(4);
    assertOnlyViolation(REAL_TIME_ORDER, "has index 201, but");
  }
}
