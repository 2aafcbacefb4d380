package org.baton.core.node.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import org.baton.api.Peer;
import org.baton.core.credit.CostLedger;
import org.baton.core.credit.SendCredit;
import org.baton.core.credit.Window;
import org.baton.core.state.Command.Credit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter with an endless backlog, whose messages cost 1,000 each. */
class CreditControllerTest {
  private static final int TICK_MILLIS = 10;

  private CreditController controller = createController();
  private Credit credit = SendCredit.INITIAL_CREDIT;
  private long nowNanos;
  private long index;
  private long sentIndex;
  private final Queue<Integer> sentCounts = new ArrayDeque<>();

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
      controller.recordReport(new FlowReport(1, index, Integer.MAX_VALUE, true), nowNanos);
      credit = controller.computeCredit(0, nowNanos);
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
  void successorKeepsTheShareUntilTheDemandsHaveHadTimeToArrive() {
    List<Peer> voters =
        LongStream.rangeClosed(1, 10).mapToObj(id -> new Peer(id, "m" + id, "h", "h:1")).toList();
    controller.setVoters(voters);
    runPeriods(1, 10, 1000);
    voters.forEach(
        it -> controller.recordReport(new FlowReport(it.id(), 1000, 1 << 30, true), nowNanos));
    Credit inherited = controller.computeCredit(0, nowNanos);
    controller = new CreditController();
    controller.setVoters(voters);
    controller.followCredit(inherited, nowNanos);
    nowNanos += MILLISECONDS.toNanos(500);

    assertThat(controller.computeCredit(0, nowNanos).share())
        .isEqualTo(inherited.share())
        .isEqualTo(inherited.window() / 10);
    credit = controller.computeCredit(0, nowNanos + inherited.targetDelayNanos());
    assertThat(credit.share()).isEqualTo(credit.window());
  }

  @Test
  void windowOutlastsTheLowRateAfterADisturbanceButNotALastingOne() {
    runPeriods(200, 10, 1000);
    controller.recordDisturbance(nowNanos);
    runPeriods(40, 10, 300);
    assertThat(credit.share()).isGreaterThan(14_000_000);

    runPeriods(100, 10, 300);
    assertThat(credit.window()).isLessThan(5_000_000);
  }

  @Test
  void jumpOfThePaceIsReleasedWithinOneTargetDelay() {
    runPeriods(1, 200, 10_000);
    assertThat(credit.paceIndex()).isBetween(1000L, 2000L);

    runPeriods(1, 130, 0);
    assertThat(credit.paceIndex()).isEqualTo(10_000);
  }

  /**
   * A bottleneck of 100 MB/s, behind which each message needs {@code cycleMillis} to be released.
   * Returns the fraction of that rate that was used.
   */
  private double runPath(int cycleMillis, int durationMillis) {
    long startIndex = index;
    for (int millis = 0; millis < durationMillis; millis += TICK_MILLIS) {
      long count = Math.clamp(credit.paceIndex() + credit.share() / 1000 - sentIndex, 0, 1000);
      sentIndex += count;
      sentCounts.add((int) count);
      int arrivedCount = 0;
      while (sentCounts.size() >= cycleMillis / TICK_MILLIS) {
        arrivedCount += sentCounts.remove();
      }
      runPeriods(1, TICK_MILLIS, arrivedCount);
    }
    return (index - startIndex) / (100.0 * durationMillis);
  }

  /** A cycle just above the target delay once shrank the window for ever. */
  @ParameterizedTest
  @ValueSource(ints = {10, 100, 150, 190, 500, 2000})
  void filledWindowFollowsALongerCycle(int cycleMillis) {
    runPath(10, 3000);
    runPath(cycleMillis, 1000 + 50 * cycleMillis);

    assertThat(runPath(cycleMillis, 5000 + 40 * cycleMillis)).isGreaterThan(0.85);
  }

  @Test
  void queueOfAFilledWindowDoesNotRaiseTheTargetDelay() {
    runPeriods(1000, 10, 1000);

    assertThat(credit.targetDelayNanos()).isEqualTo(Window.MIN_DELAY_NANOS);
  }

  @Test
  void filledWindowFollowsAShorterCycle() {
    runPath(500, 20_000);
    assertThat(NANOSECONDS.toMillis(credit.targetDelayNanos())).isBetween(550L, 1600L);

    runPath(10, 25_000);
    assertThat(credit.targetDelayNanos()).isEqualTo(Window.MIN_DELAY_NANOS);
  }
}
