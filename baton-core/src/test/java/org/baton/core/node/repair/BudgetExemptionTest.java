package org.baton.core.node.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.StubContext;
import org.baton.spi.Roster;
import org.junit.jupiter.api.Test;

class BudgetExemptionTest {
  private static final Roster ROSTER = StubContext.createRoster(4);
  private static final Peer FIRST = ROSTER.getVoters().getLast();
  private static final Peer SECOND = ROSTER.getVoters().get(1);

  private final Set<Peer> nodesWithQueuedFrames = new HashSet<>();
  private final BudgetExemption exemption =
      new BudgetExemption((node, _) -> nodesWithQueuedFrames.contains(node));

  @Test
  void noRequesterIsExemptWhileBlocksAreOrdered() {
    exemption.recordOrdered(MILLISECONDS.toNanos(1000));
    assertThat(tryAcquire(FIRST, 1200)).isFalse();
    assertThat(tryAcquire(FIRST, 1300)).isTrue();

    exemption.recordOrdered(MILLISECONDS.toNanos(1300));
    assertThat(tryAcquire(FIRST, 1301)).isFalse();
  }

  @Test
  void requesterStaysTheOnlyExemptOneUntilItIsIdle() {
    assertThat(tryAcquire(FIRST, 1000)).isTrue();
    assertThat(tryAcquire(FIRST, 1200)).isTrue();
    assertThat(tryAcquire(SECOND, 1400)).isFalse();
    assertThat(tryAcquire(SECOND, 1500)).isTrue();
    assertThat(tryAcquire(FIRST, 1501)).isFalse();
  }

  @Test
  void queuedAnswersBlockTheNextRequesterUntilTheirDestinationIsRemoved() {
    assertThat(tryAcquire(FIRST, 1000)).isTrue();
    nodesWithQueuedFrames.add(FIRST);
    exemption.updateRoster(ROSTER);
    assertThat(tryAcquire(SECOND, 5000)).isFalse();

    exemption.updateRoster(StubContext.createRoster(3));
    assertThat(tryAcquire(SECOND, 5000)).isTrue();
  }

  private boolean tryAcquire(Peer requester, long millis) {
    return exemption.tryAcquire(requester, MILLISECONDS.toNanos(millis));
  }
}
