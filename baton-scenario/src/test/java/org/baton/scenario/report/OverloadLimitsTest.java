package org.baton.scenario.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Refusal;
import org.baton.api.View;
import org.baton.checker.Fault;
import org.baton.checker.fixture.ScriptedGroup.Sent;
import org.baton.checker.fixture.ScriptedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadLimitsTest extends ScriptedRunTestBase {
  private static final String SLOW_CPU_EVENT =
      "{'at_s': 12, 'action': 'slow_cpu', 'cpu_fraction': 0.2, 'duration_ms': 4000}";
  private static final String BURST =
      ", {'at_s': 12, 'messages_per_s': 900, 'drain_s': 3}, {'at_s': 15, 'messages_per_s': 200}";

  @Test
  void deliveryGapCountsOnlyWhileAMessageWaitsAndAlsoInAFaultWindow() throws IOException {
    group.kill(3);
    group.installView(group.active);
    group.advance(3000);
    group.multicast(group.get(0), 700);
    check("", "'max_delivery_gap_ms': 500");
    assertLimit("max_delivery_gap_ms", false, 700);
  }

  @Test
  void deliveryGapThatNeverEndsLastsUntilTheEndOfTheRun() throws IOException {
    group.send(group.get(0), 0);
    group.advance(2000);
    check("", "'max_delivery_gap_ms': 500");
    assertLimit("max_delivery_gap_ms", false, 2000);
  }

  @Test
  void messageThatBackpressureHoldsWaitsToo() throws IOException {
    group.runStalled(3000, group.select(0), Refusal.BACKPRESSURE);
    check("", "'max_delivery_gap_ms': 500");
    assertLimit("max_delivery_gap_ms", false, 2900);
  }

  @Test
  void messagesOfAnAffectedSenderCauseNoDeliveryGap() throws IOException {
    Sent message = group.send(group.get(3), 0);
    group.runTraffic(500, 2);
    group.logFault(Fault.Kind.PAUSE, 3);
    group.advance(1000);
    group.logFault(Fault.Kind.RESUME, 3);
    group.deliverAndAccept(List.of(message));
    check("", "'max_delivery_gap_ms': 500");
    assertLimit("max_delivery_gap_ms", true, 5);
  }

  private void runQuarterRate(long latencyMs) {
    for (int i = 0; i < 250; i++) {
      group.advance(20);
      group.multicast(group.get(0), latencyMs);
    }
  }

  @Test
  void goodputFallsIfTheRateFallsWithABacklog() throws IOException {
    runQuarterRate(1500);
    check("", "'min_goodput_fraction': 0.7");
    assertLimit("min_goodput_fraction", false, 0.25);
  }

  @Test
  void goodputIsOneIfTheRateFallsWithoutABacklog() throws IOException {
    runQuarterRate(900);
    check("", "'min_goodput_fraction': 0.7");
    assertLimit("min_goodput_fraction", true, 1);
  }

  @Test
  void goodputIsMissedIfMessagesRemainUnsent() throws IOException {
    metrics.put("unsent_message_count", 7.0);
    check("", "'min_goodput_fraction': 0.7");
    assertMissed("min_goodput_fraction", "7 messages remained unsent");
  }

  @Test
  void goodputIsMissedByARefusalOtherThanBackpressure() throws IOException {
    group.runStalled(100, group.select(0), Refusal.NO_MAJORITY);
    check("", "'min_goodput_fraction': 0.7");
    assertMissed("min_goodput_fraction", "NO_MAJORITY");
  }

  @ParameterizedTest
  @CsvSource({"30, true", "300, false"})
  void quietSenderIsMeasuredApartFromTheBurst(int quietLatencyMs, boolean passed)
      throws IOException {
    rate += BURST;
    for (int i = 0; i < 600; i++) {
      group.advance(5);
      group.select(0, 1, 3).forEach(sender -> group.multicast(sender, 900));
      if (i % 10 == 0) {
        group.multicast(group.get(2), quietLatencyMs);
      }
    }
    check("", "'quiet_sender_p99_ms': 200");
    assertLimit("quiet_sender_p99_ms", passed, quietLatencyMs);
  }

  @Test
  void drainPeriodWithoutSamplesIsAMiss() throws IOException {
    rate += ", {'at_s': 13, 'messages_per_s': 900, 'drain_s': 1}";
    group.advance(3000);
    check("", "'quiet_sender_p99_ms': 200, 'fault_p99_latency_ms': 75");
    assertMissed("quiet_sender_p99_ms", "no samples");
    assertMissed("fault_p99_latency_ms", "not measured");
  }

  @Test
  void onlyTheOrdinaryP99IgnoresADrainPeriod() throws IOException {
    rate += BURST + ", {'at_s': 16, 'messages_per_s': 200, 'drain_s': 2}";
    for (int period = 0; period < 2; period++) {
      group.advance(1000);
      group.runTraffic(1000, 900);
      group.runTraffic(2000, 2);
    }
    check("", "'p99_latency_ms': 50, 'burst_p99_latency_ms': 250");
    assertLimit("p99_latency_ms", true, 2);
    assertLimit("burst_p99_latency_ms", false, 900);
  }

  @ParameterizedTest
  @CsvSource({"40, true", "90, false"})
  void faultP99LeavesOutTheFirstSecondAndTheMessagesOfTheTarget(int latencyMs, boolean passed)
      throws IOException {
    group.logFault(Fault.Kind.SLOW_CPU, 3);
    group.runTraffic(1000, 400);
    for (int i = 0; i < 600; i++) {
      group.advance(5);
      group.multicast(group.get(i % 3), latencyMs);
      group.multicast(group.get(3), 800);
    }
    group.logFault(Fault.Kind.SLOW_CPU_END, 3);
    check(SLOW_CPU_EVENT, "'fault_p99_latency_ms': 75");
    assertLimit("fault_p99_latency_ms", passed, latencyMs);
    assertThat(report.at("/faults/0/action").asString()).isEqualTo("slow_cpu");
  }

  @ParameterizedTest
  @CsvSource({"bandwidth_mb_per_s, true", "delay_ms, false"})
  void onlyABandwidthCapExcusesTheLagBeforeARemoval(String field, boolean passed)
      throws IOException {
    group.logFault(Fault.Kind.SET_NETWORK, 2);
    group.eventIndex = Fault.NO_EVENT;
    group.kill(3);
    group.advance(2000);
    Sent message = group.send(group.get(0), 0);
    group.active.remove(group.get(2));
    group.deliverAndAccept(List.of(message));
    group.installView(group.select(0, 1, 2));
    group.advance(4000);
    group.get(2).callbacks.onMessage(message.withIndex(group.lastIndex));
    group
        .get(2)
        .callbacks
        .onView(
            new View(
                group.viewId,
                group.lastIndex,
                group.view.stream().map(ScriptedMember::getSelf).toList()));
    group.active.add(group.get(2));
    group.runTraffic(5000, 2);
    check("{'at_s': 12, 'action': 'set_network', 'target': 2, '" + field + "': 8}", "");
    assertThat(report.at("/invariants/crash_removal_within_5_s/passed").asBoolean())
        .isEqualTo(passed);
  }

  @Test
  void compactionShrinksHistoriesAndChangesNoResult() throws IOException {
    group.logFault(Fault.Kind.SLOW_CPU, 3);
    for (int i = 0; i < 2000; i++) {
      group.advance(5);
      group.multicast(group.get(i % 4), List.of(30, 700, 2500, 7000).get(i % 4));
    }
    group.logFault(Fault.Kind.SLOW_CPU_END, 3);
    check(
        SLOW_CPU_EVENT.replace("}", ", 'expect': {'max_stall_ms': 1}}"),
        "'p99_latency_ms': 1, 'fault_p99_latency_ms': 1");
    Path history = directory.getHistoryFile(0, 0);
    long originalBytes = Files.size(history);

    directory.compactHistories();

    assertThat(Files.size(history)).isLessThan(originalBytes);
    List<Long> intervals = new ArrayList<>();
    directory
        .readHistories()
        .getFirst()
        .getLatencies()
        .forEachHistogram((startNanos, _, _) -> intervals.add(startNanos));
    assertThat(intervals).isNotEmpty().doesNotHaveDuplicates();
    Files.delete(path.resolve("report.json"));
    ScenarioChecker.check(path, new PrintWriter(output));
    assertThat(RunDirectory.JSON.readTree(path.resolve("report.json"))).isEqualTo(report);
  }
}
