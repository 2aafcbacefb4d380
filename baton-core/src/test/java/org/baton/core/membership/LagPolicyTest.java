package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.baton.core.block.Lanes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LagPolicyTest {
  /** Ten members work through the messages of slot 1, and two of them need longer. */
  @ParameterizedTest
  @CsvSource({"0, 10, 0", "0, 15, 1", "20, 60, 0", "5, 45, 1"})
  void backlogEvictsOnlyAMemberThatIsFarSlowerThanTheMajority(
      int majoritySeconds, int minoritySeconds, int expectedEvictionCount) {
    ReportingGroup group = new ReportingGroup(10);
    LagPolicy policy = new LagPolicy(group.entries, Long.MAX_VALUE);
    Set<Long> evictedIds = new HashSet<>();

    for (long slotIndex = 1; slotIndex < 1000; slotIndex++) {
      long nowNanos = MILLISECONDS.toNanos(100 * slotIndex);
      for (HealthTable.Entry entry : group.entries) {
        long endNanos = SECONDS.toNanos(entry.peer.id() <= 2 ? minoritySeconds : majoritySeconds);
        ReportingGroup.recordStatus(
            entry, slotIndex, nowNanos < endNanos ? 0 : slotIndex, 0, false, nowNanos);
      }
      LagPolicy.Assessment assessment =
          policy.assess(group.roster, nowNanos, new Lanes.Statistics(0, 0, 0, 0, 0));
      policy.recordSample(slotIndex, nowNanos, 0, assessment.throttled());
      assessment.removals().forEach(removal -> evictedIds.add(removal.memberId()));
    }

    assertThat(evictedIds).hasSize(expectedEvictionCount).isSubsetOf(1L, 2L);
  }
}
