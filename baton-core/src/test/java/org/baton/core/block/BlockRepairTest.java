package org.baton.core.block;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.baton.api.Peer;
import org.baton.core.StubContext;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The transport hears every member all the time, but only one of them answers requests. */
class BlockRepairTest {
  private static final Roster ROSTER = StubContext.createRoster(16);
  private static final Peer RESPONDER = ROSTER.getVoters().get(1);

  private final StubContext stubs = new StubContext();
  private final List<Object> destinations = new ArrayList<>();
  private final BlockRepair repair;
  private long nowNanos;

  BlockRepairTest() {
    Random random = new Random(1);
    stubs.provide(Clock.SERVICE, Clock.class, (_, _, _) -> nowNanos);
    stubs.provide(
        Randomness.SERVICE,
        Randomness.class,
        (_, _, arguments) -> random.nextLong((long) arguments[0]));
    stubs.provide(
        Transport.SERVICE,
        Transport.class,
        (_, method, arguments) -> {
          if (method.getName().equals("send")) {
            destinations.addAll((List<?>) arguments[0]);
          }
          return nowNanos;
        });
    repair = new BlockRepair(stubs.createModuleContext(), () -> 1, (_, _) -> {});
    repair.updateRoster(ROSTER);
  }

  @Test
  void sourceThatIsHeardButDoesNotAnswerIsReplaced() {
    createGaps(1);
    runRepair(2000);
    destinations.clear();

    runRepair(3000);

    assertThat(destinations)
        .as("requests, of which one in five goes to a random member")
        .filteredOn(RESPONDER::equals)
        .hasSizeGreaterThan(destinations.size() * 3 / 4);
  }

  @ParameterizedTest
  @CsvSource({"8, 1000, 8", "9, 1000, 0", "1, 20, 0"})
  void requestsAFewOverdueLanesOnce(int gapCount, int repairMillis, int expectedRequestCount) {
    createGaps(gapCount);
    runRepair(repairMillis);
    destinations.clear();

    repair.requestOverdueBlocks(RESPONDER);
    repair.requestOverdueBlocks(RESPONDER);

    assertThat(destinations).hasSize(expectedRequestCount).allMatch(RESPONDER::equals);
  }

  /** The writers and the holder are not members, so no attempt goes to them. */
  private void createGaps(int gapCount) {
    for (int index = 0; index < gapCount; index++) {
      Lane lane = new Lane(100L + index, 0);
      lane.learn(1);
      repair.watch(lane, 0);
    }
  }

  private void runRepair(int durationMillis) {
    byte[] answer = Codec.of(BlockRepair.Message.class).encode(new BlockRepair.NoBlocks());
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos += MILLISECONDS.toNanos(1);
      stubs.getListener(Clock.SERVICE, Clock.Alarm.class).onAlarm();
      stubs.getListener(Transport.SERVICE, Transport.Receiver.class).onMessage(RESPONDER, answer);
    }
  }
}
