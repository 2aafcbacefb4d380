package org.baton.core.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import org.baton.core.service.Lanes;
import org.baton.core.slot.Position;
import org.baton.spi.service.Round;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderingLimitTest {
  /** Only a limited slot drops the held runs, which may keep every new block out of its log. */
  @ParameterizedTest
  @CsvSource({"1, false", "0, true", "-40000, true"})
  void exhaustedLimitMarksASlotEvenIfNoBlockWaits(long byteCount, boolean isLimited) {
    var lanes =
        (Lanes)
            Proxy.newProxyInstance(
                Lanes.class.getClassLoader(), new Class<?>[] {Lanes.class}, (_, _, _) -> 0L);
    var log = new SlotLog(new Position(Round.firstOf(0), 0));
    var limit = new OrderingLimit(lanes);
    limit.setLimit(log, 1, 0, byteCount);

    assertThat(limit.takeRuns(new ArrayDeque<>(), log).isMemoryLimited()).isEqualTo(isLimited);
  }
}
