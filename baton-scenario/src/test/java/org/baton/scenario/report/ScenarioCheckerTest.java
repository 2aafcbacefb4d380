package org.baton.scenario.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.baton.api.Refusal;
import org.baton.api.SwapRecord.State;
import org.baton.api.Termination;
import org.baton.checker.Fault;
import org.baton.checker.fixture.ScriptedGroup;
import org.baton.checker.fixture.ScriptedMember;
import org.baton.scenario.report.RunRecord.ResourceSample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ScenarioCheckerTest extends ScriptedRunTestBase {
  private static final String SWAP_EVENT =
      "{'at_s': 12, 'action': 'swap', 'module': 'total_order', 'expect': {'outcome': 'complete'}}";

  private List<String> listMissedLimits() {
    return report.get("limits").properties().stream()
        .filter(e -> !e.getValue().get("passed").asBoolean())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Test
  void swapIsComparedWithTheControlRun() throws IOException {
    group.runSwap("swap", State.COMPLETED, 500, 9);
    group.advance(20);
    group.runTraffic(3000, 2);
    ScriptedGroup control = startGroup(directory.getControlDirectory());
    control.runTraffic(3500, 3);
    directory
        .getControlDirectory()
        .writeRunRecord(
            0, new RunRecord(control.finish(), 1, 1, 0, List.of(), Map.of(), null, null));

    assertThat(
            check(
                SWAP_EVENT,
                "'p99_latency_ms': 10, 'swap_added_p99_ms': 5, 'swap_added_p999_ms': 7, 'swap_added_max_latency_ms': 7,"
                    + "'swap_added_delivery_gap_ms': 25, 'max_swap_duration_s': 1, 'max_refused_fraction': 0"))
        .isEqualTo(ScenarioChecker.LIMIT_MISSED);
    assertThat(listMissedLimits()).containsExactly("swap_added_p99_ms");
    assertLimit("p99_latency_ms", true, 9);
    assertLimit("swap_added_p99_ms", false, 6);
    assertLimit("swap_added_delivery_gap_ms", true, 20);
    assertLimit("max_swap_duration_s", true, 0.5);
    assertThat(report.at("/metrics/swap_window_p99_ms").asDouble()).isEqualTo(9);
    assertThat(report.at("/metrics/delivered_messages_per_s").asDouble())
        .isCloseTo(200, within(2.0));
    assertThat(report.at("/metrics/compression_ratio").asDouble()).isEqualTo(2.5);
    assertThat(report.at("/invariants/total_order/checked_count").asLong())
        .isEqualTo(4 * group.lastIndex);
    assertThat(path.resolve("report.html"))
        .content()
        .contains("<h1>&lt;b&gt;</h1>", "<rect class='swap'", "the run without swaps");
  }

  @Test
  void reportWithoutAControlRunNamesNone() throws IOException {
    group.runSwap("swap", State.COMPLETED, 500, 9);
    group.advance(20);
    group.runTraffic(3000, 2);
    check(SWAP_EVENT, "");

    assertThat(path.resolve("report.html"))
        .content()
        .contains("Swaps: the worst member")
        .doesNotContain("without swaps");
  }

  @Test
  void limitsThatCannotBeMeasuredFail() throws IOException {
    assertThat(
            check(
                SWAP_EVENT
                    + ", {'at_s': 1, 'action': 'kill', 'expect': {'max_stall_ms': 1e6, 'eviction': 'allowed'}}",
                "'invariants': ['swap_atomicity'], 'burst_p99_latency_ms': 1e6, 'swap_added_p99_ms': 1e6, 'max_swap_duration_s': 1e6,"
                    + "'max_join_duration_s': 1e6, 'max_recovery_s': 1e6, 'max_refusal_delay_s': 1e6,"
                    + "'resource_growth': {'baseline_swap_count': 1, 'final_swap_count': 2, 'max_thread_count': 1e6}"))
        .isEqualTo(ScenarioChecker.LIMIT_MISSED);
    assertThat(listMissedLimits()).hasSize(12).hasSize(report.get("limits").size());
  }

  @Test
  void worstMemberDecidesAndBurstsHaveTheirOwnLimit() throws IOException {
    rate += ", {'at_s': 14, 'messages_per_s': 400}";
    ScriptedMember slow = group.get(3);
    for (int i = 0; i < 20; i++) {
      ScriptedGroup.Sent message = group.send(group.get(0), 2);
      group.deliver(message, group.select(0, 1, 2));
      group.advance(i < 10 ? 30 : 0);
      slow.callbacks.onMessage(message.withIndex(group.lastIndex));
    }
    group.runTraffic(2200, 2);
    group.runTraffic(2000, 200);
    check("", "'p99_latency_ms': 25, 'burst_p99_latency_ms': 250");
    assertLimit("p99_latency_ms", false, 32);
    assertLimit("burst_p99_latency_ms", true, 200);
  }

  @Test
  void stallExcludesTheMessagesOfThePausedMemberOnly() throws IOException {
    group.logFault(Fault.Kind.PAUSE, 3);
    group.advance(80);
    group.multicast(group.get(0), 72);
    group.advance(920);
    group.logFault(Fault.Kind.RESUME, 3);
    group.multicast(group.get(3), 950);
    group.runTraffic(7000, 2);
    assertThat(
            check(
                "{'at_s': 12, 'action': 'pause', 'expect': {'max_stall_ms': 100}}",
                "'p99_latency_ms': 3"))
        .isEqualTo(ScenarioChecker.PASSED);
    assertLimit("events[0].max_stall_ms", true, 70);
  }

  private void pauseMember() {
    group.logFault(Fault.Kind.PAUSE, 3);
    group.advance(100);
    group.logFault(Fault.Kind.RESUME, 3);
  }

  private JsonNode checkStall(String expect) throws IOException {
    check("{'at_s': 12, 'action': 'pause', 'expect': {'max_stall_ms': 100}}", expect);
    return report.get("limits").get("events[0].max_stall_ms");
  }

  private void assertStallNotMeasured(String reason) throws IOException {
    JsonNode limit = checkStall("");
    assertThat(limit.get("passed").asBoolean()).as("%s", limit).isFalse();
    assertThat(limit.hasNonNull("measured")).as("%s", limit).isFalse();
    assertThat(limit.get("detail").asString()).startsWith("not measured: ").contains(reason);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 950})
  void stallIsNotMeasuredAgainstABacklog(int latencyMs) throws IOException {
    group.runTraffic(2000, 900);
    pauseMember();
    group.runTraffic(7000, latencyMs);
    assertStallNotMeasured("the baseline p99 includes a backlog");
  }

  @Test
  void latencyWithinTheStallLimitPassesWithAnyBaseline() throws IOException {
    group.runTraffic(2000, 900);
    pauseMember();
    group.runTraffic(7000, 2);
    assertThat(checkStall("").get("passed").asBoolean()).isTrue();
  }

  @Test
  void baselineWithinTheLatencyLimitIsNoBacklog() throws IOException {
    group.runTraffic(2000, 200);
    pauseMember();
    group.runTraffic(7000, 200);
    assertThat(checkStall("'p99_latency_ms': 250").get("passed").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallIsNotMeasuredIfASenderNeverReachesTheWindow(boolean hasBackpressure)
      throws IOException {
    pauseMember();
    group.multicast(group.get(1), 2);
    group.advance(7000);
    group.get(0).refusal = hasBackpressure ? Refusal.BACKPRESSURE : null;
    ScriptedGroup.Sent message = group.send(group.get(0), 15_000);
    group.deliverAndAccept(hasBackpressure ? List.of() : List.of(message));
    assertStallNotMeasured("never sent its backlog");
  }

  @Test
  void stallIncludesARetriedMessage() throws IOException {
    pauseMember();
    ScriptedMember sender = group.get(0);
    sender.refusal = Refusal.BACKPRESSURE;
    group.send(sender, 0);
    sender.refusal = null;
    group.advance(52);
    group.multicast(sender, 52);
    group.runTraffic(7000, 2);
    checkStall("");
    assertLimit("events[0].max_stall_ms", true, 50);
  }

  @Test
  void stallIsNotMeasuredIfAnUnaffectedMemberRefusesAMessage() throws IOException {
    pauseMember();
    group.runStalled(2000, group.select(0, 1, 2), Refusal.NO_MAJORITY);
    group.runTraffic(7000, 2);
    assertStallNotMeasured("refused with NO_MAJORITY");
  }

  @Test
  void stallExcludesTheRefusalsOfThePausedMember() throws IOException {
    pauseMember();
    group.runStalled(200, group.select(3), Refusal.NO_MAJORITY);
    group.runTraffic(7000, 2);
    assertThat(checkStall("").get("passed").asBoolean()).isTrue();
  }

  @Test
  void summaryNamesTheRefusalsThatNoLimitCounts() throws IOException {
    pauseMember();
    group.get(3).refusal = Refusal.NO_MAJORITY;
    group.send(group.get(3), 0);
    group.advance(250);
    group.send(group.get(3), 0);
    group.get(3).refusal = null;
    group.runTraffic(7000, 2);
    checkStall("'max_refused_fraction': 0");

    assertLimit("max_refused_fraction", true, 0);
    assertThat(output.toString())
        .containsPattern("member 3\\S* refused 2 sends with NO_MAJORITY from 1\\d.\\d+ s to ")
        .contains("messages_refused 2;");
  }

  @Test
  void stallIsNotMeasuredIfAMessageIsNeverDelivered() throws IOException {
    pauseMember();
    group.runTraffic(1000, 2);
    group.runStalled(6000, group.select(0), null);
    assertStallNotMeasured("did not deliver a message");
  }

  @Test
  void killRecoveryAndJoinAreMeasured() throws IOException {
    group.requestSwap("swap", group.get(0));
    group.reportSwap("swap", State.PREPARING, group.active);
    group.eventIndex = 1;
    group.kill(3);
    group.runTraffic(2150, 150);
    group.installView(group.active);
    group.get(0).swapResult.complete(group.reportSwap("swap", State.ABORTED, group.active));
    group.runTraffic(6000, 2);
    group.eventIndex = 2;
    group.restart(3, 1500);
    group.runTraffic(2000, 2);
    check(
        SWAP_EVENT
            + ", {'at_s': 12, 'action': 'kill', 'expect': {'eviction': 'required'}}, {'at_s': 20, 'action': 'restart'}",
        "'max_recovery_s': 1, 'max_join_duration_s': 2, 'max_unexpected_evictions': 0");
    assertThat(listMissedLimits()).containsExactly("max_recovery_s", "events[0].outcome");
    assertLimit("max_recovery_s", false, 2);
    assertLimit("max_join_duration_s", true, 1.5);
    assertThat(report.at("/faults/0/swap_phase").asString()).isEqualTo("swap: preparing");
  }

  @Test
  void restartThatNeverCatchesUpHasNotRecovered() throws IOException {
    group.kill(3);
    group.installView(group.active);
    group.runTraffic(2000, 2);
    group.logFault(Fault.Kind.RESTART, 3);
    group.startMember(3);
    group.runTraffic(8000, 2);
    check("", "'max_recovery_s': 5, 'max_join_duration_s': 10");
    assertThat(listMissedLimits()).containsExactly("max_join_duration_s", "max_recovery_s");
  }

  private void evictMinority() {
    group.partition(3);
    group.runTraffic(3000, 2);
    group.installView(group.active);
    group.logFault(Fault.Kind.HEAL);
    group.get(3).terminate(Termination.Cause.EVICTED);
    group.runTraffic(1000, 2);
  }

  private static String createPartitionEvent(String expect) {
    return "{'at_s': 12, 'action': 'partition', 'sides': [{'count': 1}, {'remainder': true}], 'expect': {"
        + expect
        + "}}";
  }

  @Test
  void expectedEvictionOfTheMinorityPasses() throws IOException {
    evictMinority();
    assertThat(
            check(
                createPartitionEvent("'available_side': 1, 'eviction': 'required'"),
                "'max_unexpected_evictions': 0"))
        .as("%s", output)
        .isEqualTo(ScenarioChecker.PASSED);
  }

  @Test
  void otherEvictionAndWrongSideFail() throws IOException {
    evictMinority();
    check(createPartitionEvent("'available_side': null"), "'max_unexpected_evictions': 0");
    assertLimit("max_unexpected_evictions", false, 1);
    assertLimit("events[0].available_side", false, 1);
  }

  @Test
  void evenSplitIsMeasuredAndItsRefusalsAreExempt() throws IOException {
    List<ScriptedMember> all = group.select(0, 1, 2, 3);
    group.partition(0, 1);
    List<ScriptedGroup.Sent> pending = group.runStalled(3500, all, null);
    group.runStalled(2000, all, Refusal.NO_MAJORITY);
    group.eventIndex = 1;
    group.logFault(Fault.Kind.HEAL);
    group.active.addAll(group.select(0, 1));
    group.runStalled(1500, all, Refusal.NO_MAJORITY);
    group.deliverAndAccept(pending);
    group.runTraffic(5000, 2);
    check(
        createPartitionEvent("'available_side': null, 'eviction': 'required'")
            + ", {'at_s': 17, 'action': 'heal', 'expect': {'max_resume_s': 1}}",
        "'max_refusal_delay_s': 5, 'max_refused_fraction': 0, 'max_recovery_s': 5");
    assertThat(listMissedLimits()).containsExactly("events[0].eviction", "events[1].max_resume_s");
    assertLimit("max_refusal_delay_s", true, 3.5);
    assertLimit("events[1].max_resume_s", false, 1.52);
  }

  @Test
  void refusalWithAMajorityIsCounted() throws IOException {
    group.runStalled(100, group.select(0), Refusal.BACKPRESSURE);
    check("", "'max_refused_fraction': 0");
    assertLimit("max_refused_fraction", false, 0.01);
  }

  @Test
  void rolledBackSwapIsNotComplete() throws IOException {
    group.runSwap("swap", State.COMPLETED, 100, 2);
    group.reportSwap("automatic", State.ROLLED_BACK, group.active);
    assertThat(check(SWAP_EVENT, "")).isEqualTo(ScenarioChecker.LIMIT_MISSED);
    assertThat(check(SWAP_EVENT.replace("complete", "abort_or_rollback"), ""))
        .isEqualTo(ScenarioChecker.PASSED);
  }

  @Test
  void resourceGrowthIsThatOfTheWorstMember() throws IOException {
    for (int member = 0; member < 4; member++) {
      samples.add(new ResourceSample(0, member, 5, 1000, 1000, 1000, 20, 30));
      samples.add(new ResourceSample(0, member, 50, 1000 + 50 * member, 1000, 1000, 21, 30));
    }
    check(
        "",
        "'resource_growth': {'baseline_swap_count': 5, 'final_swap_count': 50, 'max_live_heap_percent': 10, 'max_thread_count': 2}");
    assertThat(listMissedLimits()).containsExactly("max_live_heap_percent", "resource_growth");
    assertLimit("max_live_heap_percent", false, 15);
    assertLimit("max_thread_count", true, 1);
  }

  @Test
  void violatedInvariantTakesPrecedenceOverMissedLimit() throws IOException {
    group.send(group.get(0), 0);
    assertThat(check("", "'p99_latency_ms': 1")).isEqualTo(ScenarioChecker.INVARIANT_FAILED);
    assertThat(report.at("/invariants/no_deadlock/passed").asBoolean()).isFalse();
  }

  @Test
  void missingHistoryIsBadInput() throws IOException {
    Files.delete(directory.getHistoryFile(2, 2));
    assertThat(check("", "")).isEqualTo(ScenarioChecker.BAD_INPUT);
    assertThat(output.toString()).contains("has no history of member 2");
  }
}
