package org.baton.core.node.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.baton.api.Peer;
import org.baton.core.service.VoterProgress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Ten voters get a slot of 100 messages and 1,000 bytes every 100 ms. */
@ParameterizedClass
@EnumSource(LagPolicyTest.Laggard.class)
class LagPolicyTest {
  enum Laggard {
    /** It consumes each slot when its node executes it. */
    NODE,
    /** Its node executes every slot in time. */
    APPLICATION
  }

  private static final int VOTER_COUNT = 10;

  private final Laggard laggard;
  private long lastVoterRetentionBytes = Long.MAX_VALUE;
  private long historyBytes = Long.MAX_VALUE;
  private boolean isOverloaded;
  private long overloadStartSlot;
  private long laggardStopSlot = Long.MAX_VALUE;
  private long firstReportSlot;

  LagPolicyTest(Laggard laggard) {
    this.laggard = laggard;
  }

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
  void shortOverloadDoesNotWaitForAnOlderLag() {
    isOverloaded = true;
    overloadStartSlot = 780;

    assertThat(assessAfter(1, 60, 80).awaitedIds()).isEmpty();
  }

  @Test
  void overloadedGroupStopsWaitingForALaggardThatStops() {
    isOverloaded = true;
    laggardStopSlot = 1180;

    assertThat(assessAfter(1, 70, 118).awaitedIds()).hasSize(1);
    assertThat(assessAfter(1, 70, 120).awaitedIds()).isEmpty();
  }

  @Test
  void voterThatLagsAtItsFirstReportIsJudgedByItsRateSinceThen() {
    isOverloaded = true;
    laggardStopSlot = 500;
    firstReportSlot = 810;

    assertThat(assessAfter(1, 100, 83).awaitedIds()).isEmpty();
  }

  @Test
  void pauseThatFillsTheSmallestRetentionDelaysSendersAndEvictsNobody() {
    historyBytes = 5000;

    assertThat(assessAfter(1, 0, 1)).isEqualTo(new LagPolicy.Assessment(List.of(), Set.of(1L)));
  }

  @ParameterizedTest
  @CsvSource({"14, 0", "16, 1"})
  void evictsAtThreeQuartersOfTheRetentionBeforeSendersWait(int seconds, int expectedCount) {
    historyBytes = 100_000;

    LagPolicy.Assessment assessment = assessAfter(1, 50, seconds);

    assertThat(assessment.removals()).hasSize(expectedCount);
    assertThat(assessment.awaitedIds()).isEmpty();
  }

  @Test
  void retentionOfAnotherVoterEvictsNoLaggard() {
    lastVoterRetentionBytes = 5000;

    assertThat(assessAfter(1, 50, 20).removals()).isEmpty();
  }

  private LagPolicy.Assessment assessAfter(int slowCount, int ratePercent, int seconds) {
    var policy = new LagPolicy(historyBytes);
    policy.setGroup(
        LongStream.rangeClosed(1, VOTER_COUNT)
            .mapToObj(id -> new Peer(id, "m", "h", "h:" + id))
            .toList(),
        false);
    var assessment = new LagPolicy.Assessment(List.of(), Set.of());
    for (long slot = 1; slot <= 10L * seconds; slot++) {
      long nowNanos = MILLISECONDS.toNanos(100 * slot);
      policy.recordCheckpoint(slot, 1000 * slot, nowNanos);
      for (long id = 1; id <= VOTER_COUNT && slot >= firstReportSlot; id++) {
        policy.recordProgress(
            id, createProgress(id, slot, id <= slowCount, ratePercent), 1000 * slot, nowNanos);
      }
      assessment = policy.assessVoters(isOverloaded && slot >= overloadStartSlot, nowNanos);
    }
    return assessment;
  }

  private VoterProgress createProgress(long id, long slot, boolean isSlow, int ratePercent) {
    long index = isSlow ? Math.min(slot, laggardStopSlot) * ratePercent : 100 * slot;
    long consumedSlot = index / 100;
    long executedSlot = laggard == Laggard.NODE ? consumedSlot : slot;

    long limitBytes = id == VOTER_COUNT ? lastVoterRetentionBytes : Long.MAX_VALUE;

    return new VoterProgress(
        consumedSlot,
        index,
        0,
        executedSlot,
        1000 * (slot - executedSlot),
        limitBytes,
        false,
        false);
  }
}
