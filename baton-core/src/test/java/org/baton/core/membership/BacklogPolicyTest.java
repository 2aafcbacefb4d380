package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ten members order 1,000 messages/s for 10 s, and one application consumes fewer. */
class BacklogPolicyTest {
  private static final int DURATION_MILLIS = 10_000;
  private static final int SLOT_MILLIS = 100;

  @Test
  void saturatedGroupMayLeadOneSlowApplicationBy1200Milliseconds() {
    assertThat(computeMaxIndex(700, DURATION_MILLIS)).isCloseTo(7000 + 840, within(1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7000})
  void groupThatIsNotSaturatedIgnoresOneSlowApplication(int saturationEndMillis) {
    assertThat(computeMaxIndex(700, saturationEndMillis)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void saturatedGroupIgnoresAnApplicationBelowHalfOfItsRate() {
    assertThat(computeMaxIndex(450, DURATION_MILLIS)).isEqualTo(Long.MAX_VALUE);
  }

  private static long computeMaxIndex(int slowMessagesPerSecond, int saturationEndMillis) {
    ReportingGroup group = new ReportingGroup(10);
    LagPolicy lags = new LagPolicy(group.entries, Long.MAX_VALUE);
    BacklogPolicy policy = new BacklogPolicy(group.entries, lags);
    long maxIndex = 0;
    for (long millis = SLOT_MILLIS; millis <= DURATION_MILLIS; millis += SLOT_MILLIS) {
      long nowNanos = MILLISECONDS.toNanos(millis);
      long executedSlot = millis / SLOT_MILLIS;
      lags.recordSample(executedSlot, nowNanos, 0, false);
      for (HealthTable.Entry entry : group.entries) {
        long consumedIndex = entry.peer.id() == 1 ? millis * slowMessagesPerSecond / 1000 : millis;
        boolean sendsAreQueued = millis <= saturationEndMillis;
        ReportingGroup.recordStatus(
            entry,
            executedSlot,
            consumedIndex / SLOT_MILLIS,
            consumedIndex,
            sendsAreQueued,
            nowNanos);
        policy.recordReport(entry);
      }
      maxIndex = policy.assess(group.roster, nowNanos).maxIndex();
    }
    return maxIndex;
  }
}
