package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.core.archive.DiskStatus;
import org.baton.core.block.Lanes;
import org.baton.core.state.SyncPoint;
import org.baton.spi.Roster;
import org.baton.spi.service.Round;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LagPolicyTest {
  /** Ten members work through the messages of slot 1, and two of them need longer. */
  @ParameterizedTest
  @CsvSource({"0, 10, 0", "0, 15, 1", "20, 60, 0", "5, 45, 1"})
  void backlogEvictsOnlyAMemberThatIsFarSlowerThanTheMajority(
      int majoritySeconds, int minoritySeconds, int expectedEvictionCount) {
    List<Peer> voters =
        IntStream.rangeClosed(1, 10).mapToObj(id -> new Peer(id, "m", "h", "h:" + id)).toList();
    Roster roster = new Roster(voters.getLast(), voters, List.of(), new Roles(voters, List.of()));
    List<HealthTable.Entry> entries =
        voters.stream().map(voter -> new HealthTable.Entry(voter, 0)).toList();
    LagPolicy policy = new LagPolicy(entries, Long.MAX_VALUE);
    Set<Long> evictedIds = new HashSet<>();

    for (long slotIndex = 1; slotIndex < 1000; slotIndex++) {
      long nowNanos = MILLISECONDS.toNanos(100 * slotIndex);
      for (HealthTable.Entry entry : entries) {
        long endNanos = SECONDS.toNanos(entry.peer.id() <= 2 ? minoritySeconds : majoritySeconds);
        entry.status = createStatus(slotIndex, nowNanos < endNanos ? 0 : slotIndex);
        entry.statusNanos = nowNanos;
        entry.consumedNanos = nowNanos;
      }
      LagPolicy.Assessment assessment =
          policy.assess(roster, nowNanos, new Lanes.Statistics(0, 0, 0, 0, 0));
      policy.recordSample(slotIndex, nowNanos, 0, assessment.throttled());
      assessment.removals().forEach(removal -> evictedIds.add(removal.memberId()));
    }

    assertThat(evictedIds).hasSize(expectedEvictionCount).isSubsetOf(1L, 2L);
  }

  private static Status createStatus(long executedSlot, long consumedSlot) {
    return new Status(
        1,
        1,
        Round.firstOf(1),
        executedSlot,
        consumedSlot,
        0,
        0,
        0,
        true,
        false,
        false,
        false,
        false,
        false,
        List.of(),
        List.of(),
        Optional.empty(),
        new DiskStatus(0, List.of(), SyncPoint.NONE, false, false));
  }
}
