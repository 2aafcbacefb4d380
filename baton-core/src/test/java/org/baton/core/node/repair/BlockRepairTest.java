package org.baton.core.node.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.core.StubContext;
import org.baton.core.system.Links;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The transport hears every node all the time, and no source answers unless a test does. */
class BlockRepairTest {
  private static final Roster ROSTER = StubContext.createRoster(16);
  private static final Peer PARENT = ROSTER.getVoters().get(5);
  private static final int BLOCK_BYTES = 128 << 10;

  private record SentRequest(Object source, BlockRepair.Request request) {}

  /** Its writer is not a member, so no attempt goes to it. */
  private static final class TestLane implements RepairableLane {
    final long writerId;
    final long knownPosition;
    long heldPosition;

    TestLane(long writerId, long knownPosition) {
      this.writerId = writerId;
      this.knownPosition = knownPosition;
    }

    @Override
    public long getWriterId() {
      return writerId;
    }

    @Override
    public long getOrderedPosition() {
      return 0;
    }

    @Override
    public long getHeldPosition() {
      return heldPosition;
    }

    @Override
    public long getReceivedPosition() {
      return heldPosition;
    }

    @Override
    public long getKnownPosition() {
      return knownPosition;
    }

    @Override
    public long getParentId() {
      return PARENT.id();
    }

    @Override
    public boolean isMissing(long sequence) {
      return sequence > heldPosition;
    }
  }

  private final StubContext stubs = new StubContext();
  private final List<SentRequest> requests = new ArrayList<>();
  private final BlockRepair repair;
  private long nowNanos;

  BlockRepairTest() {
    Random random = new Random(1);
    stubs.provide(Clock.SERVICE, Clock.class, (_, _, _) -> nowNanos);
    stubs.provide(Links.SERVICE, Links.class, (_, _, _) -> nowNanos);
    stubs.provide(
        Randomness.SERVICE,
        Randomness.class,
        (_, _, arguments) -> random.nextLong((long) arguments[0]));
    stubs.provide(
        Transport.SERVICE,
        Transport.class,
        (_, method, arguments) -> {
          if (method.getName().equals("send")) {
            requests.add(
                new SentRequest(
                    ((List<?>) arguments[0]).getFirst(),
                    Codec.of(BlockRepair.Request.class).decode((byte[]) arguments[2])));
          }
          return nowNanos;
        });
    repair = new BlockRepair(stubs.createModuleContext(), (_, _) -> {}, (_, _) -> false);
    repair.updateRoster(ROSTER);
  }

  @Test
  void sourceThatIsHeardButDoesNotAnswerIsReplaced() {
    createGaps(1, 1);
    runRepair(2000);

    assertThat(requests.stream().map(SentRequest::source).distinct()).hasSize(15);
  }

  @Test
  void allLanesShareOneWindow() {
    IntStream.range(0, 200).forEach(_ -> repair.recordStored(BLOCK_BYTES));
    createGaps(4, 1000);
    runRepair(15);

    assertThat(requests.stream().flatMap(it -> it.request().sequences().stream()))
        .hasSize((1 << 20) / BLOCK_BYTES);
  }

  @Test
  void lateLaneIsNotPulledWhileItsRouteAdvances() {
    TestLane lane = createGaps(1, 1000).getFirst();
    pushSlowly(lane, 5);
    requests.clear();
    pushSlowly(lane, 100);

    assertThat(requests).isEmpty();
  }

  @Test
  void successorPullsALaneAtOnceUntilItsRouteContinuesIt() {
    TestLane lane = createGaps(1, 1000).getFirst();
    repair.recordTakeover(List.of(lane));
    runRepair(1);
    assertThat(requests).singleElement().matches(it -> it.request().sequences().size() > 1);

    requests.clear();
    repair.recordPush(PARENT, lane, ++lane.heldPosition, false);
    runRepair(5);
    assertThat(requests).isEmpty();
  }

  @Test
  void lateLaneIsPulledOnceItsParentIsALeaf() {
    pushSlowly(createGaps(1, 1000).getFirst(), 10);
    requests.clear();
    repair.updateRoster(
        ROSTER.withRoles(new Roles(ROSTER.getCoordinators(), List.of(PARENT)), List.of()));
    runRepair(1);

    assertThat(requests).singleElement().matches(it -> !it.source().equals(PARENT));
  }

  @ParameterizedTest
  @CsvSource({"8, 1000, 8", "9, 1000, 0", "1, 20, 0"})
  void requestsAFewFailedLanesOnce(int gapCount, int repairMillis, int expectedRequestCount) {
    createGaps(gapCount, 1);
    runRepair(repairMillis);
    requests.clear();
    repair.requestFailedLanes(PARENT);
    repair.requestFailedLanes(PARENT);

    assertThat(requests).hasSize(expectedRequestCount).allMatch(it -> it.source().equals(PARENT));
  }

  private List<TestLane> createGaps(int gapCount, int missingBlockCount) {
    List<TestLane> lanes =
        IntStream.range(0, gapCount)
            .mapToObj(index -> new TestLane(100L + index, missingBlockCount))
            .toList();
    lanes.forEach(lane -> repair.watchLane(lane, 0));
    return lanes;
  }

  private void pushSlowly(TestLane lane, int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      runRepair(100);
      repair.recordPush(PARENT, lane, ++lane.heldPosition, false);
    }
  }

  private void runRepair(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos += MILLISECONDS.toNanos(1);
      stubs.getListener(Clock.SERVICE, Clock.Alarm.class).onAlarm();
    }
  }
}
