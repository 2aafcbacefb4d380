package org.baton.core.node.leaf;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.core.StubContext;
import org.baton.spi.Roster;
import org.junit.jupiter.api.Test;

/** Node 1 leads nine nodes. */
class LeafTableTest {
  private static final Roster ROSTER = StubContext.createRoster(9);

  private final LeafTable table = new LeafTable();

  @Test
  void atMostAThirdAreLeavesAndTheLeaderIsNone() {
    recordLateNodes(0, 1, 2, 3, 4, 5);

    assertThat(table.listLeafIds()).containsExactly(2L, 3L, 4L);
  }

  @Test
  void lateNodeReplacesALeafThatIsOnTime() {
    recordLateNodes(0, 2, 3, 4);
    recordLateNodes(500, 2, 4, 5);

    assertThat(table.listLeafIds()).containsExactly(2L, 4L, 5L);
  }

  @Test
  void parentIsALeafIfSeveralWaitForItAndItWaitsForNoSlowParent() {
    recordDelays(0, List.of(new Delay(6, 5)));
    assertThat(table.listLeafIds()).isEmpty();

    recordDelays(5, List.of(new Delay(7, 5), new Delay(5, 4), new Delay(8, 4)));
    assertThat(table.listLeafIds()).containsExactly(4L);
  }

  @Test
  void demotedLeavesTakeNoRoom() {
    List<Peer> nodes = ROSTER.getVoters();
    Roster roster =
        ROSTER.withRoles(new Roles(ROSTER.getCoordinators(), nodes.subList(6, 9)), List.of());
    List<Delay> delays = nodes.reversed().stream().map(it -> new Delay(it.id(), it.id())).toList();

    table.recordDelays(delays, roster, 0, MILLISECONDS.toNanos(25));

    assertThat(table.listLeafIds()).containsExactly(9L, 8L, 7L, 6L, 5L);
  }

  @Test
  void accusersOfASlowLeaderAreNoLeaves() {
    table.setSendersThrottled(true);
    recordLastingDelays(0, new Delay(5, 1), new Delay(6, 1), new Delay(7, 6));

    assertThat(table.listLeafIds()).isEmpty();
  }

  @Test
  void leafThatIsLateAgainSoonStaysTwiceAsLong() {
    recordLateNodes(0, 2);
    assertThat(listLeavesAt(230)).containsExactly(2L);
    assertThat(listLeavesAt(250)).isEmpty();

    recordLateNodes(400, 2);
    assertThat(listLeavesAt(870)).containsExactly(2L);
    assertThat(listLeavesAt(890)).isEmpty();

    recordLateNodes(20_000, 2);
    assertThat(listLeavesAt(20_250)).isEmpty();
  }

  private List<Long> listLeavesAt(long millis) {
    table.removeExpiredLeaves(ROSTER, MILLISECONDS.toNanos(millis));
    return table.listLeafIds();
  }

  private void recordLateNodes(long millis, long... nodeIds) {
    recordDelays(millis, Arrays.stream(nodeIds).mapToObj(id -> new Delay(id, id)).toList());
  }

  private void recordLastingDelays(long startMillis, Delay... delays) {
    for (long millis = startMillis; millis < startMillis + 500; millis += 10) {
      recordDelays(millis, List.of(delays));
    }
  }

  private void recordDelays(long millis, List<Delay> delays) {
    table.recordDelays(delays, ROSTER, MILLISECONDS.toNanos(millis), MILLISECONDS.toNanos(25));
  }
}
