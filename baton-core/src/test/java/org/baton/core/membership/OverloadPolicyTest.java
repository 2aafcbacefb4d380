package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.core.StubContext;
import org.baton.core.flow.Flow;
import org.baton.spi.Roster;
import org.junit.jupiter.api.Test;

/** Among 200 voters, coordinators are exempt from demotion for 6 s after they change. */
class OverloadPolicyTest {
  private final ReportingGroup group = new ReportingGroup(200);
  private final OverloadPolicy policy =
      new OverloadPolicy(
          group.entries,
          new LagPolicy(
              group.entries,
              StubContext.createStub(Flow.class, (_, _, _) -> new Flow.Lag(0, 0)),
              Long.MAX_VALUE));

  @Test
  void demotesCoordinatorsOnlyAfterTheirExemptionExpires() {
    Roster roster = createRoster(1, 2, 3);

    assertThat(selectDemotions(roster, 4, 100)).containsExactly(4L);
    assertThat(selectDemotions(roster, 4, 105)).containsExactly(4L);
    assertThat(selectDemotions(roster, 4, 106)).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
  }

  @Test
  void restartsExemptionOnlyIfCoordinatorsChange() {
    assertThat(selectDemotions(createRoster(1, 2, 3), 1, 100)).isEmpty();
    assertThat(selectDemotions(createRoster(1, 2, 3), 1, 106)).containsExactly(1L);
    assertThat(selectDemotions(createRoster(1, 2, 4), 1, 107)).isEmpty();
    assertThat(selectDemotions(createRoster(1, 2, 4), 1, 113)).containsExactly(1L);
  }

  @Test
  void countsExemptCoordinatorsInAnOverloadedMajority() {
    Roster roster = createRoster(1, 2, 3);

    assertThat(selectDemotions(roster, 100, 100)).isNotEmpty();
    assertThat(selectDemotions(roster, 101, 101)).isEmpty();
  }

  private Roster createRoster(int leaderId, int firstStandbyId, int secondStandbyId) {
    List<Peer> voters = group.roster.getVoters();
    List<Peer> coordinators =
        Stream.of(leaderId, firstStandbyId, secondStandbyId).map(id -> voters.get(id - 1)).toList();
    return new Roster(
        coordinators.getFirst(), voters, List.of(), new Roles(coordinators, List.of()));
  }

  /** The members with ids from 1 to {@code overloadedCount} report overload. */
  private List<Long> selectDemotions(Roster roster, int overloadedCount, long nowSeconds) {
    long nowNanos = SECONDS.toNanos(nowSeconds);
    for (HealthTable.Entry entry : group.entries) {
      boolean overloaded = entry.peer.id() <= overloadedCount;
      ReportingGroup.recordStatus(entry, 0, 0, 0, overloaded, nowNanos);
    }
    return policy.selectDemotions(roster, 0, nowNanos);
  }
}
