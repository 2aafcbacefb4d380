package org.baton.core.node.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.baton.api.Peer;
import org.baton.core.credit.CostLedger;
import org.baton.core.credit.SendCredit;
import org.baton.core.credit.TargetDelay;
import org.baton.core.state.Command.Credit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One voter with an endless backlog, whose messages cost 1,000 each. */
class CreditControllerTest {
  private static final int TICK_MILLIS = 10;

  private CreditController controller = createController();
  private Credit credit = SendCredit.INITIAL_CREDIT;
  private long nowNanos;
  private long index;
  private List<Integer> latencyMillis = List.of(0);

  private static CreditController createController() {
    var created = new CreditController();
    created.setVoters(List.of(new Peer(1, "m", "h", "h:1")));
    return created;
  }

  /** The group orders and consumes {@code messageCount} messages at the end of each period. */
  private void runPeriods(int periodCount, int periodMillis, int messageCount) {
    for (int millis = TICK_MILLIS; millis <= periodCount * periodMillis; millis += TICK_MILLIS) {
      nowNanos += MILLISECONDS.toNanos(TICK_MILLIS);
      if (millis % periodMillis == 0 && messageCount > 0) {
        long byteCount = messageCount * (1000 - CostLedger.computeCost(1, 0));
        controller.recordExecuted(index + 1, index + messageCount, byteCount, nowNanos);
        index += messageCount;
      }
      for (int id = 1; id <= latencyMillis.size(); id++) {
        // Each sample differs from the last.
        long latencyNanos = MILLISECONDS.toNanos(latencyMillis.get(id - 1)) + millis % 20;
        controller.recordReport(
            new FlowReport(id, index, Integer.MAX_VALUE, true, latencyNanos), nowNanos);
      }
      credit = controller.computeCredit(TargetDelay.MIN_NANOS, nowNanos);
    }
  }

  @Test
  void windowIsTheRateTimesTheTargetDelay() {
    runPeriods(200, 10, 1000);

    assertThat(credit.window()).isBetween(14_000_000L, 15_000_000L);
  }

  @Test
  void outageKeepsMostOfTheWindow() {
    runPeriods(200, 10, 1000);
    runPeriods(1, 9000, 0);

    assertThat(credit.window()).isGreaterThan(10_000_000);
  }

  @Test
  void successorContinuesWithTheWindow() {
    runPeriods(200, 10, 1000);
    controller = createController();
    nowNanos = 0;
    controller.followCredit(credit, nowNanos);
    runPeriods(1, 10, 1000);

    assertThat(credit.window()).isBetween(14_000_000L, 15_000_000L);
  }

  @Test
  void jumpOfThePaceIsReleasedWithinOneTargetDelay() {
    runPeriods(1, 200, 10_000);
    assertThat(credit.paceIndex()).isBetween(1000L, 2000L);

    runPeriods(1, 130, 0);
    assertThat(credit.paceIndex()).isEqualTo(10_000);
  }

  @ParameterizedTest
  @CsvSource({"150, 150, 150, 450", "150, 150, 20, 450", "150, 20, 20, 140", "900, 900, 900, 560"})
  void targetDelayFollowsTheMedianSender(int first, int second, int third, int expectedMillis) {
    latencyMillis = List.of(first, second, third);

    runPeriods(100, 10, 1);

    assertThat(NANOSECONDS.toMillis(credit.targetDelayNanos())).isEqualTo(expectedMillis);
  }

  @Test
  void queueOfAFilledWindowDoesNotRaiseTheTargetDelay() {
    runPeriods(20, 10, 1000);
    latencyMillis = List.of(140);

    runPeriods(200, 10, 1000);

    assertThat(credit.targetDelayNanos()).isEqualTo(TargetDelay.MIN_NANOS);
  }
}
