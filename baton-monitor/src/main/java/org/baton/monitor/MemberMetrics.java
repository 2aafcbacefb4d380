package org.baton.monitor;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.latency.LatencyHistogram;
import org.baton.core.node.health.GroupLatency;
import org.baton.core.node.health.MemberHealth;
import org.baton.runtime.admin.MemberReport;

/**
 * The metrics of one scrape. A member describes only itself, so the number of series is linear in
 * the size of the group.
 */
final class MemberMetrics {
  private static final String PREFIX = "baton_";

  /** Some of the bounds of {@link LatencyHistogram}, because each costs a series. */
  private static final long[] BUCKET_BOUNDS_NANOS =
      LongStream.concat(
              LongStream.of(
                      100,
                      200,
                      300,
                      500,
                      700,
                      1000,
                      2000,
                      3000,
                      5000,
                      7000,
                      10_000,
                      15_000,
                      20_000,
                      30_000,
                      50_000,
                      70_000,
                      100_000,
                      150_000,
                      200_000,
                      300_000,
                      500_000,
                      700_000,
                      1_000_000,
                      1_500_000,
                      2_000_000,
                      3_000_000,
                      5_000_000,
                      10_000_000)
                  .map(micros -> 1000 * micros),
              LongStream.of(Long.MAX_VALUE))
          .toArray();

  /** The entries of {@link MemberStatus#counters} that are not cumulative, with their help. */
  private static final Map<String, String> GAUGE_HELP =
      Map.ofEntries(
          Map.entry(
              "batch_interval_micros", "The least time between two slots, or 0 on a follower."),
          Map.entry(
              "certificate_expiry_timestamp_seconds", "When the member's certificate expires."),
          Map.entry("executed_slot", "The last executed slot of the log."),
          Map.entry(
              "history_memory_bytes", "The history that the member keeps for a memory-only group."),
          Map.entry(
              "is_delegate", "1 if the member runs its node's protocol, and 0 on a follower."),
          Map.entry("open_connections", "The open connections to other members."),
          Map.entry("queued_bytes", "The bytes that wait for a socket."),
          Map.entry("retained_bytes", "The block bytes in memory."),
          Map.entry("subscribers", "The open connections of subscribers."),
          Map.entry("swap_approvals", "The members that have passed the current swap phase."),
          Map.entry(
              "swap_phase", "0 without a swap, 1 while modules are loaded, 2 during their trial."));

  private final List<MetricSnapshot> snapshots = new ArrayList<>();
  private final Labels groupLabels;

  private MemberMetrics(String group) {
    groupLabels = Labels.of("group", group);
  }

  static List<MetricSnapshot> collectMetrics(ManagedMember member, MemberReport report) {
    var metrics = new MemberMetrics(member.getGroup());
    metrics.addHealth(report);
    metrics.addGroupState(report);
    metrics.addSends(member);
    metrics.addSubscribers(member.getSubscriberLags());
    metrics.addLatency(report.member(), report.diagnostics().latency());
    report.status().counters().forEach(metrics::addStatusCounter);
    return metrics.snapshots;
  }

  private void addHealth(MemberReport report) {
    addFlag(
        "ready",
        "the member is caught up, in a majority that accepts messages",
        Readiness.findUnreadyCause(report).isEmpty());
    addFlag(
        "has_majority", "the member reaches a majority of its view", report.status().hasMajority());
    addFlag("stalled", "the group accepts no messages", report.diagnostics().stall().isPresent());
    MemberHealth health = report.diagnostics().findHealth(report.member()).orElse(null);
    if (health != null) {
      addGauge(
          "lag_seconds",
          "How far the application is behind the group.",
          (double) health.lagMillis() / 1e3);
      addFlag(
          "throttling",
          "the member has made senders wait in the last 5 s",
          health.throttleCause().isPresent());
    }
  }

  private void addGroupState(MemberReport report) {
    Peer self = report.member();
    MemberStatus status = report.status();
    addInfo(
        "member_info",
        "The member's name, host and version.",
        Stream.of(
            Labels.of("name", self.name(), "host", self.host(), "version", report.version())));
    addInfo(
        "module_info",
        "The active modules.",
        status.modules().stream()
            .flatMap(module -> module.listParts().stream())
            .distinct()
            .map(
                it ->
                    Labels.of(
                        "kind",
                        formatLabel(it.kind()),
                        "name",
                        it.name(),
                        "jar",
                        it.artifactHash())));
    addFlag("leader", "the member is the leader", status.roles().coordinators().indexOf(self) == 0);
    addFlag(
        "demoted",
        "the member has lost its duties for missing a ping",
        status.roles().demoted().contains(self));
    addGauge("view_id", "The id of the last view.", status.view().id());
    addGauge("view_members", "The members of the last view.", status.view().members().size());
    // Before admission the index is 0, which a rate would turn into a spike.
    if (status.view().id() > 0) {
      addGauge("ordered_index", "The index of the last ordered message.", status.orderedIndex());
    }
    if (!status.archive().members().isEmpty()) {
      addFlag(
          "archiving",
          "the member is an archive member",
          status.archive().members().contains(self));
      addGauge(
          "durable_index",
          "The index of the last message on disk.",
          status.archive().durableIndex());
    }
  }

  private void addSubscribers(Map<String, Long> lags) {
    var gauge =
        GaugeSnapshot.builder()
            .name(PREFIX + "subscriber_lag_messages")
            .help("The durable messages that a subscriber of this member has yet to consume.");
    lags.forEach(
        (name, lag) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(groupLabels.add("subscriber", name))
                    .value(lag.doubleValue())
                    .build()));
    snapshots.add(gauge.build());
  }

  private void addSends(ManagedMember member) {
    Map<Labels, Long> refusalCounts = new HashMap<>();
    for (Refusal reason : Refusal.values()) {
      refusalCounts.put(
          groupLabels.add("reason", formatLabel(reason)), member.getRefusalCount(reason));
    }
    addCounter("sends_refused", "The sends that this member refused.", refusalCounts);

    addHistograms(
        "send_latency_seconds",
        "The time from a send on this member to its acceptance.",
        Map.of(groupLabels, member.getSendLatencies()));

    Map<Labels, LatencyHistogram> stages = new HashMap<>();
    member
        .getStageLatencies()
        .forEach((stage, it) -> stages.put(groupLabels.add("stage", stage.getLabel()), it));
    addHistograms(
        "stage_latency_seconds",
        "The parts of the time from a send on this member to its callback, from a sample.",
        stages);
  }

  private void addLatency(Peer self, GroupLatency latency) {
    var delays =
        GaugeSnapshot.builder()
            .name(PREFIX + "delays_messages")
            .help("1 if 'baton latency' names this member's host for this cause.");
    for (GroupLatency.Kind kind : GroupLatency.Kind.values()) {
      boolean isNamed =
          latency.causes().stream()
              .anyMatch(it -> it.kind() == kind && it.hosts().contains(self.host()));
      delays.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(groupLabels.add("cause", formatLabel(kind)))
              .value(isNamed ? 1 : 0)
              .build());
    }
    snapshots.add(delays.build());
    latency.hosts().stream()
        .findFirst()
        .ifPresent(
            own ->
                addGauge(
                    "round_trip_seconds",
                    "The last round trip from the leader to this member's node.",
                    own.roundTripMillis() / 1e3));
  }

  private void addHistograms(String name, String help, Map<Labels, LatencyHistogram> values) {
    double[] upperBounds =
        LongStream.of(BUCKET_BOUNDS_NANOS)
            .mapToDouble(it -> it == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : (double) it / 1e9)
            .toArray();
    var histograms = HistogramSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (labels, histogram) -> {
          long[] counts = LongStream.of(BUCKET_BOUNDS_NANOS).map(histogram::countUpTo).toArray();
          for (int index = counts.length - 1; index > 0; index--) {
            counts[index] -= counts[index - 1];
          }
          histograms.dataPoint(
              HistogramDataPointSnapshot.builder()
                  .labels(labels)
                  .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, counts))
                  .sum(histogram.sumSeconds())
                  .build());
        });
    snapshots.add(histograms.build());
  }

  private void addStatusCounter(String name, long value) {
    String gaugeHelp = GAUGE_HELP.get(name);
    if (gaugeHelp != null) {
      addGauge(name, gaugeHelp, value);
    } else {
      addCounter(
          name,
          "Since the member started: " + name.replace('_', ' ') + ".",
          Map.of(groupLabels, value));
    }
  }

  private void addCounter(String name, String help, Map<Labels, Long> values) {
    var counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    snapshots.add(counter.build());
  }

  private static String formatLabel(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private void addFlag(String name, String condition, boolean value) {
    addGauge(name, "1 if " + condition + ".", value ? 1 : 0);
  }

  private void addInfo(String name, String help, Stream<Labels> series) {
    addGauges(name, help, series.map(groupLabels::merge), 1);
  }

  private void addGauge(String name, String help, Number value) {
    addGauges(name, help, Stream.of(groupLabels), value.doubleValue());
  }

  private void addGauges(String name, String help, Stream<Labels> series, double value) {
    var gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    series.forEach(
        labels ->
            gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    snapshots.add(gauge.build());
  }
}
