package org.baton.simulator.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CpuTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void workOfOneThreadIsSerialAndFollowsTheSpeed() {
    Cpu.Worker thread = new Cpu(8, 0.5).createWorker();
    assertThat(thread.chargeWork(100, 1000)).isEqualTo(1200);
    assertThat(thread.chargeWork(100, 1000)).isEqualTo(1400);
    assertThat(thread.chargeWork(100, 5000)).isEqualTo(5200);
  }

  @Test
  void busyThreadsShareTheCores() {
    var cpu = new Cpu(2, 1);
    List<Cpu.Worker> threads = Stream.generate(cpu::createWorker).limit(6).toList();
    long[] endNanos = new long[threads.size()];
    for (int step = 0; step < 6000; step++) {
      int next =
          IntStream.range(0, endNanos.length)
              .boxed()
              .min(Comparator.comparingLong(index -> endNanos[index]))
              .orElseThrow();
      endNanos[next] = threads.get(next).chargeWork(MILLISECOND + next, endNanos[next]);
    }
    assertThat(LongStream.of(endNanos))
        .allSatisfy(nanos -> assertThat(nanos).isCloseTo(3000 * MILLISECOND, withinPercentage(1)));
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 3", "3, 2, 21", "10, 1, 21", "0, 9, 41"})
  void throttledHostWorksOnlyAtTheStartOfEachPeriod(
      long startMillis, long workMillis, long expectedEndMillis) {
    var cpu = new Cpu(1, 1);
    cpu.setDutyCycle(0.2, Duration.ofMillis(20));
    assertThat(cpu.createWorker().chargeWork(workMillis * MILLISECOND, startMillis * MILLISECOND))
        .isEqualTo(expectedEndMillis * MILLISECOND);
  }
}
