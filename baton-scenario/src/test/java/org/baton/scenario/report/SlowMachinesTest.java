package org.baton.scenario.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.baton.api.SwapRecord.State;
import org.baton.api.Termination;
import org.baton.checker.TimeSpan;
import org.baton.checker.fixture.ScriptedGroup.Sent;
import org.baton.checker.fixture.ScriptedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ten members, each on its own host and machine, so that one of them is a tenth. */
class SlowMachinesTest extends ScriptedRunTestBase {
  @Override
  int getMemberCount() {
    return 10;
  }

  /** Records steal time in the second that starts now. */
  private void recordSteal(Map<Integer, Double> fractionsByMachine) {
    long startNanos = group.nowNanos;
    machines =
        IntStream.range(0, getMemberCount())
            .mapToObj(
                index ->
                    new RunRecord.Machine(
                        index,
                        List.of(index),
                        List.of(
                            new RunRecord.StealSample(
                                startNanos,
                                startNanos + TimeSpan.SECOND,
                                fractionsByMachine.getOrDefault(index, 0.0)))))
            .toList();
  }

  private void runWithSlowSender(int slowIndex, int milliseconds) {
    for (int elapsed = 0; elapsed < milliseconds; elapsed += 5) {
      group.advance(5);
      group.multicast(group.get(0), 3);
      group.multicast(group.get(slowIndex), 100);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0.5, 9, 7000, true", // The second, as long again, and the recovery time
    "0.5, 9, 8000, false",
    "0.5, 8, 7000, false", // Only the worst tenth counts, and opens no fault window
    "0.2, 9, 7000, false"
  })
  void stealTimeAffectsOnlyTheWorstMachines(
      double fraction, int slowIndex, int milliseconds, boolean passed) throws IOException {
    recordSteal(Map.of(8, fraction - 0.1, 9, fraction));
    runWithSlowSender(slowIndex, milliseconds);
    check("", "'p99_latency_ms': 50");
    assertLimit("p99_latency_ms", passed, passed ? 3 : 100);
    assertThat(report.at("/machines/9/max_steal_fraction").asDouble()).isEqualTo(fraction);
    assertThat(report.get("faults")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"9, 0", "8, 1"})
  void stealTimeAllowsTheEvictionOfAffectedMembers(int evictedIndex, int unexpectedCount)
      throws IOException {
    recordSteal(Map.of(9, 0.5));
    group.active.remove(evictedIndex);
    group.runTraffic(3000, 2);
    group.installView(group.active);
    group.get(evictedIndex).terminate(Termination.Cause.EVICTED);
    check("", "'max_unexpected_evictions': 0");
    assertLimit("max_unexpected_evictions", unexpectedCount == 0, unexpectedCount);
  }

  @ParameterizedTest
  @CsvSource({"5, 1, 2500, 0.5", "5, 1, 5000, 2.5", "5, 2, 2500, 3", "0, 1, 2500, 3"})
  void swapInADrainPeriodAllowsForTheLagOfATenthOfTheHosts(
      int drainSeconds, int laggardCount, int lagMs, double expectedSeconds) throws IOException {
    rate += ", {'at_s': 11, 'messages_per_s': 900, 'drain_s': " + drainSeconds + "}";
    group.requestSwap("swap", group.get(0));
    group.reportSwap("swap", State.PREPARING, group.active);
    List<ScriptedMember> laggards = List.copyOf(group.active.reversed().subList(0, laggardCount));
    group.active.removeAll(laggards);
    group.advance(500);
    Sent message = group.send(group.get(0), 0);
    group.deliverAndAccept(List.of(message));
    group.get(0).swapResult.complete(group.reportSwap("swap", State.COMPLETED, group.active));
    group.advance(lagMs);
    laggards.forEach(member -> member.callbacks.onMessage(message.withIndex(group.lastIndex)));
    group.reportSwap("swap", State.COMPLETED, laggards);
    group.active.addAll(laggards);
    check("", "'max_swap_duration_s': 2");
    assertLimit("max_swap_duration_s", expectedSeconds <= 2, expectedSeconds);
  }

  @Test
  void swapOfAnAffectedRequesterCountsFromWhenItIsOrdered() throws IOException {
    recordSteal(Map.of(0, 0.5));
    group.requestSwap("swap", group.get(0));
    group.advance(3000);
    group.reportSwap("swap", State.PREPARING, group.active);
    group.advance(500);
    group.get(0).swapResult.complete(group.reportSwap("swap", State.COMPLETED, group.active));
    check("", "'max_swap_duration_s': 2");
    assertLimit("max_swap_duration_s", true, 0.5);
  }
}
