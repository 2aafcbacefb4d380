package org.baton.core.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.baton.api.Peer;
import org.baton.core.node.BacklogUsage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ten voters get a slot of 100 messages and 1,000 bytes every 100 ms. */
class LagPolicyTest {
  private static final int VOTER_COUNT = 10;

  private final LagPolicy policy = new LagPolicy();
  private long lastVoterRetentionBytes = Long.MAX_VALUE;
  private boolean isOverloaded;

  @ParameterizedTest
  @CsvSource({
    "3, 0, 10, 0",
    "3, 0, 11, 3",
    "6, 0, 100, 0",
    "2, 25, 79, 0",
    "2, 25, 82, 2",
    "6, 25, 100, 0"
  })
  void evictsOnlyAMinorityThatStopsOrLagsByAMinute(
      int slowCount, int ratePercent, int seconds, int expectedCount) {
    assertThat(assessAfter(slowCount, ratePercent, seconds).removals()).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"true, 60, 70, 0", "true, 60, 80, 1", "false, 60, 80, 0", "true, 45, 80, 0"})
  void overloadedGroupWaitsForALaggardWithHalfOfItsRate(
      boolean overloaded, int ratePercent, int seconds, int expectedCount) {
    isOverloaded = overloaded;

    assertThat(assessAfter(1, ratePercent, seconds).awaitedIds()).hasSize(expectedCount);
  }

  @Test
  void pauseThatFillsTheSmallestRetentionDelaysSendersAndEvictsNobody() {
    lastVoterRetentionBytes = 5000;

    assertThat(assessAfter(1, 0, 1)).isEqualTo(new LagPolicy.Assessment(List.of(), Set.of(1L)));
  }

  private LagPolicy.Assessment assessAfter(int slowCount, int ratePercent, int seconds) {
    policy.setGroup(
        LongStream.rangeClosed(1, VOTER_COUNT)
            .mapToObj(id -> new Peer(id, "m", "h", "h:" + id))
            .toList(),
        false);
    var assessment = new LagPolicy.Assessment(List.of(), Set.of());
    for (long slot = 1; slot <= 10L * seconds; slot++) {
      long nowNanos = MILLISECONDS.toNanos(100 * slot);
      policy.recordCheckpoint(slot, 1000 * slot, nowNanos);
      for (long id = 1; id <= VOTER_COUNT; id++) {
        long index = slot * (id <= slowCount ? ratePercent : 100);
        long retentionBytes = id == VOTER_COUNT ? lastVoterRetentionBytes : Long.MAX_VALUE;
        long stableSlot = slot * ratePercent / 100;
        var retention =
            new Retention(
                stableSlot, 1000.0 * (slot - stableSlot) / retentionBytes, retentionBytes);
        policy.recordProgress(
            id,
            new VoterProgress(
                index / 100,
                index,
                0,
                BacklogUsage.NONE,
                index / 100,
                1000 * (slot - stableSlot),
                retention),
            1000 * slot,
            nowNanos);
      }
      assessment = policy.assessVoters(isOverloaded, nowNanos);
    }
    return assessment;
  }
}
