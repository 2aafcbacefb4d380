package org.baton.scenario.report;

import static org.baton.checker.history.LatencyLog.INTERVAL_NANOS;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.baton.api.SwapRecord.State;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.history.LatencyLog;
import org.baton.checker.history.SendLog;
import org.baton.scenario.report.MemberLatencies.Summary;
import org.jspecify.annotations.Nullable;

/** Computes the {@code metrics} of a report. A value that was not measured is null. */
final class Metrics {
  private final Run run;
  private final List<Incarnation> members;
  private final TimeSpan span;
  private final Map<String, @Nullable Number> values = new LinkedHashMap<>();

  private Metrics(Run run) {
    this.run = run;
    members = run.getTimeline().getMembers();
    long endNanos = MemberLatencies.getInterval(run.getLoadEndNanos()).startNanos();
    long warmNanos = MemberLatencies.getInterval(run.getMeasuredSpan().startNanos()).endNanos();
    span =
        new TimeSpan(
            warmNanos < endNanos
                ? warmNanos
                : MemberLatencies.getInterval(run.getStartNanos()).endNanos(),
            endNanos);
  }

  static Map<String, @Nullable Number> compute(Run run, List<SwapImpact> swaps) {
    Metrics metrics = new Metrics(run);
    metrics.addLoad();
    metrics.addLatencies();
    metrics.addSwaps(swaps);
    return metrics.values;
  }

  private void putMax(String name, DoubleStream candidates) {
    put(name, candidates.max());
  }

  private void put(String name, OptionalDouble value) {
    values.put(
        name,
        value.isPresent() && Double.isFinite(value.getAsDouble())
            ? LimitResult.round(value.getAsDouble())
            : null);
  }

  private void addLoad() {
    values.put(
        "member_count",
        run.getTimeline()
            .findViewAt(run.getStartNanos())
            .map(view -> view.memberIds().size())
            .orElse(0));
    values.put(
        "process_count",
        members.stream()
            .filter(
                m -> !run.getJoinTimes().containsKey(m) && m.getStopNanos() > run.getStartNanos())
            .count());
    values.put("seed", run.getRecords().getFirst().seed());
    values.put("rate_factor", run.getRecords().getFirst().rateFactor());
    run.findBenchmarkWindow()
        .ifPresent(
            window ->
                values.put("offered_messages_per_s", Math.round(window.offeredMessagesPerS())));
    put(
        "delivered_messages_per_s",
        members.stream()
            .filter(
                member ->
                    !run.getJoinTimes().containsKey(member)
                        && member.getStopNanos() >= span.endNanos())
            .mapToDouble(member -> run.getLatencies(member).measureRate(span))
            .min());
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    LongSummaryStatistics refusals = new LongSummaryStatistics();
    members.forEach(
        member ->
            member
                .getHistory()
                .getSends()
                .forEachSend(
                    send -> (send.result() < 0 ? refusals : sizes).accept(send.payloadBytes())));
    values.put("messages_sent", sizes.getCount());
    values.put("messages_refused", refusals.getCount());
    put("mean_payload_bytes", OptionalDouble.of((double) sizes.getSum() / sizes.getCount()));
    values.put("compression_ratio", null);
    for (String name :
        run.getRecords().stream().flatMap(r -> r.metrics().keySet().stream()).sorted().toList()) {
      putMax(
          name,
          run.getRecords().stream()
              .flatMap(r -> Stream.ofNullable(r.metrics().get(name)))
              .mapToDouble(Double::doubleValue));
    }
    put("cpu_s_per_million_deliveries", OptionalDouble.of(1e6 * measureCpuSecondsPerDelivery()));
  }

  /** Covers the window of a benchmark, or else the whole run with its warm-up. */
  private double measureCpuSecondsPerDelivery() {
    Optional<RunRecord.Window> window = run.findBenchmarkWindow();
    if (window.isPresent()) {
      double coreCount = 1e9 * window.get().cpuSeconds() / run.getMeasuredSpan().getDurationNanos();
      return coreCount
          / members.stream().mapToDouble(m -> run.getLatencies(m).measureRate(span)).sum();
    }
    return run.getRecords().stream().mapToDouble(RunRecord::cpuSeconds).sum()
        / members.stream().mapToLong(m -> m.getHistory().getDeliveries().getDeliveryCount()).sum();
  }

  private void addLatencies() {
    List<Summary> summaries =
        run.summarizeUnaffected(span.extend(0, INTERVAL_NANOS), run::isFaultFree);
    putMax("p50_latency_ms", summaries.stream().mapToDouble(Summary::p50));
    putMax("p99_latency_ms", summaries.stream().mapToDouble(Summary::p99));
    putMax("p999_latency_ms", summaries.stream().mapToDouble(Summary::p999));
    putMax("max_latency_ms", summaries.stream().mapToDouble(Summary::max));
    putMax(
        "p99_time_to_accepted_ms",
        members.parallelStream().flatMapToDouble(member -> measureTimeToAccepted(member).stream()));
  }

  private OptionalDouble measureTimeToAccepted(Incarnation member) {
    SendLog sends = member.getHistory().getSends();
    LongStream.Builder sequenceBuilder = LongStream.builder();
    LongStream.Builder timeBuilder = LongStream.builder();
    sends.forEachAcceptance(
        (timeNanos, sequence) -> {
          timeBuilder.add(timeNanos);
          sequenceBuilder.add(sequence);
        });
    long[] sequences = sequenceBuilder.build().toArray();
    long[] times = timeBuilder.build().toArray();
    Histogram histogram = LatencyLog.createHistogram();
    sends.forEachSend(
        send -> {
          if (send.result() > 0
              && send.result() <= sends.getAcceptedSequence()
              && span.contains(send.scheduledNanos())
              && !TimeSpan.anyContains(run.getFaultWindows(), send.scheduledNanos())) {
            int position = Arrays.binarySearch(sequences, send.result());
            histogram.recordValue(
                Math.max(
                    0, times[position < 0 ? -position - 1 : position] - send.scheduledNanos()));
          }
        });
    return histogram.getTotalCount() == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(histogram.getValueAtPercentile(99) / 1e6);
  }

  private void addSwaps(List<SwapImpact> swaps) {
    values.put("swaps_completed", countSwaps(State.COMPLETED));
    values.put("swaps_aborted", countSwaps(State.ABORTED));
    values.put("swaps_rejected", countSwaps(State.REJECTED));
    values.put("swaps_rolled_back", countSwaps(State.ROLLED_BACK));
    List<SwapImpact> faultFree = swaps.stream().filter(SwapImpact::faultFree).toList();
    putMax(
        "swap_window_p99_ms",
        faultFree.stream().flatMap(s -> s.window().stream()).mapToDouble(SwapImpact.Window::p99Ms));
    putMax(
        "control_window_p99_ms",
        faultFree.stream()
            .flatMap(s -> s.control().stream())
            .mapToDouble(SwapImpact.Window::p99Ms));
  }

  private long countSwaps(State state) {
    return run.getSwaps().values().stream()
        .filter(swap -> swap.getState().equals(Optional.of(state)))
        .count();
  }
}
