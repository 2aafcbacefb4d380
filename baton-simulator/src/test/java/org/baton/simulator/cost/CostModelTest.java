package org.baton.simulator.cost;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs real members with one cost at a time, which must then determine how long their work takes.
 */
final class CostModelTest {
  private static final double UNLIMITED = 1e15;
  private static final long MILLISECOND = 1_000_000;
  private static final CostModel FREE = new CostModel(0, 0, 0, 0, 0);
  private static final Host.Capacity FAST_HOST = new Host.Capacity(8, 1, UNLIMITED, UNLIMITED);

  private record Timing(long formationMillis, long deliveryMillis) {}

  /** One of two members sends 100 messages of 10,000 bytes. */
  private static Timing measureRun(CostModel model, Host.Capacity capacity) {
    List<Long> times = new ArrayList<>();
    Outcome outcome =
        new Simulation(
                1, ClusterSettings.of(2).withArchive(new ClusterSettings.Archive(2, 1 << 30)), null)
            .run(
                cluster -> {
                  var _ = new Hardware(cluster.getWorld(), model, List.of(capacity, capacity));
                  cluster.startInitialMembers();
                },
                cluster -> {
                  times.add(cluster.getWorld().getNanos());
                  var random = cluster.getWorld().splitRandom();
                  for (int count = 0; count < 100; count++) {
                    cluster.getMembers().getFirst().send(random.nextBytes(10_000));
                  }
                  cluster.runUntil(
                      () -> cluster.getMembers().getLast().getApplication().getLastIndex() == 100,
                      Duration.ofSeconds(9));
                  // The delivery thread runs this task when it has paid for the messages.
                  cluster
                      .getMembers()
                      .getLast()
                      .getProcess()
                      .getDeliveryExecutor()
                      .execute(() -> times.add(cluster.getWorld().getNanos()));
                });
    assertThat(outcome.violations()).isEmpty();
    return new Timing(
        times.getFirst() / MILLISECOND, (times.getLast() - times.getFirst()) / MILLISECOND);
  }

  static Stream<Arguments> listBottlenecks() {
    return Stream.of(
        Arguments.argumentSet("none", FREE, FAST_HOST, 0),
        Arguments.argumentSet("link", FREE, new Host.Capacity(8, 1, 4e6, UNLIMITED), 250),
        Arguments.argumentSet("disk", FREE, new Host.Capacity(8, 1, UNLIMITED, 4e6), 250),
        Arguments.argumentSet("bytes", new CostModel(0, 0, 250, 0, 0), FAST_HOST, 250),
        Arguments.argumentSet("deliveries", new CostModel(0, 0, 0, 0, 2_500_000), FAST_HOST, 250),
        Arguments.argumentSet(
            "deliveries at a quarter of the speed",
            new CostModel(0, 0, 0, 0, 2_500_000),
            new Host.Capacity(8, 0.25, UNLIMITED, UNLIMITED),
            1000));
  }

  @ParameterizedTest
  @MethodSource("listBottlenecks")
  void bottleneckDeterminesTheDeliveryTime(
      CostModel model, Host.Capacity capacity, long minMillis) {
    assertThat(measureRun(model, capacity).deliveryMillis())
        .isBetween(minMillis, 3 * minMillis + 200);
  }

  @Test
  void wakeUpsFramesAndHandshakesEachDelayAJoin() {
    long freeMillis = measureRun(FREE, FAST_HOST).formationMillis();
    assertThat(
            List.of(
                new CostModel(30 * MILLISECOND, 0, 0, 0, 0),
                new CostModel(0, 5 * MILLISECOND, 0, 0, 0),
                new CostModel(0, 0, 0, 400 * MILLISECOND, 0)))
        .allSatisfy(
            model ->
                assertThat(measureRun(model, FAST_HOST).formationMillis())
                    .isGreaterThan(freeMillis + 20));
  }
}
