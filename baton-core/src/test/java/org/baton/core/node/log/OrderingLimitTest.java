package org.baton.core.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import org.baton.core.service.Lanes;
import org.baton.core.slot.Position;
import org.baton.core.slot.RunSequence;
import org.baton.core.slot.Slot;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderingLimitTest {
  private final Round round = Round.firstOf(0);
  private final SlotLog log = new SlotLog(new Position(round, 0));
  private final OrderingLimit limit =
      new OrderingLimit(
          (Lanes)
              Proxy.newProxyInstance(
                  Lanes.class.getClassLoader(), new Class<?>[] {Lanes.class}, (_, _, _) -> 0L));

  @ParameterizedTest
  @CsvSource({"1, false", "0, true"})
  void undurableSlotsThatExhaustTheLimitDropNoHeldRun(long byteCount, boolean dropsHeldRuns) {
    var undurable = new RunSequence(Cut.EMPTY, List.of(), 1000, false, false);
    log.append(new Slot(round, 1, round, 1, undurable, List.of(), 0, 0, 0));
    limit.setLimit(log, 1, 0, byteCount);

    RunSequence runs = limit.takeRuns(new ArrayDeque<>(), log);

    assertThat(runs.isMemoryLimited()).isTrue();
    assertThat(runs.dropsHeldRuns()).isEqualTo(dropsHeldRuns);
  }

  /** Only a limited slot drops the held runs, which may keep every new block out of its log. */
  @ParameterizedTest
  @CsvSource({"1, false", "0, true", "-40000, true"})
  void exhaustedLimitMarksASlotEvenIfNoBlockWaits(long byteCount, boolean isLimited) {
    limit.setLimit(log, 1, 0, byteCount);

    assertThat(limit.takeRuns(new ArrayDeque<>(), log).isMemoryLimited()).isEqualTo(isLimited);
  }
}
