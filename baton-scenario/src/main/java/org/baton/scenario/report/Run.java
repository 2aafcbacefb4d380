package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.MILLISECOND;
import static org.baton.checker.TimeSpan.NEVER;
import static org.baton.checker.TimeSpan.SECOND;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.checker.Fault;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.Timeline;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryEvent;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Limits;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.report.MemberLatencies.Summary;

/** A recorded run, with the spans of its faults and the spans in which each member was affected. */
final class Run {
  /** A fault also delays the messages that were scheduled just before it. */
  static final long IN_FLIGHT_NANOS = 200 * MILLISECOND;

  static final long WARM_UP_NANOS = RunRecord.WARM_UP.toNanos();
  private static final double DEFAULT_RECOVERY_S = 5;
  private static final double DEFAULT_CURRENT_P99_MS = 100;

  /** A fault or swap request of the log, with its span and the incarnations that it concerns. */
  record Episode(Fault fault, TimeSpan span, List<Incarnation> targets) {}

  private final Scenario scenario;
  private final List<RunRecord> records;
  private final Timeline timeline;
  private final List<History> subscriberHistories;
  private final Map<String, SwapTrace> swaps;
  private final Map<Incarnation, MemberLatencies> latencies;
  private final Map<Incarnation, MemberLatencies> unaffectedLatencies;
  private final StealTime steal;
  private final long recoveryNanos;
  private final Map<Incarnation, Long> joinTimes = new LinkedHashMap<>();
  private final Map<Incarnation, List<TimeSpan>> affectedSpans = new HashMap<>();
  private final List<Episode> episodes = new ArrayList<>();
  private final List<TimeSpan> faultSpans;
  private final List<TimeSpan> faultWindows;

  static Run read(RunDirectory directory, Scenario scenario) throws IOException {
    List<RunRecord> records = directory.readRunRecords();
    List<History> histories = directory.readHistories();
    BitSet recorded = new BitSet();
    histories.forEach(history -> recorded.set(history.getMemberIndex()));
    if (recorded.nextClearBit(0) < scenario.members()) {
      throw new IOException(
          directory.path() + " has no history of member " + recorded.nextClearBit(0));
    }
    return new Run(scenario, records, histories, directory.readSubscriberHistories());
  }

  private Run(
      Scenario scenario,
      List<RunRecord> records,
      List<History> histories,
      List<History> subscriberHistories) {
    this.scenario = scenario;
    this.subscriberHistories = subscriberHistories;
    this.records = records;
    steal = new StealTime(records);
    double clockErrorMs =
        records.stream()
            .mapToDouble(run -> run.metrics().getOrDefault("clock_error_bound_ms", 0.0))
            .max()
            .orElseThrow();
    timeline =
        new Timeline(
            histories,
            MergedFaultLog.mergeRecords(scenario, records, steal),
            (long) Math.ceil(clockErrorMs * MILLISECOND),
            // The command line may have overridden the scenario's value.
            records.stream()
                .map(run -> run.metrics().get("archive_members"))
                .allMatch(count -> count == null || count > 1));
    swaps = SwapTrace.collect(timeline);
    latencies =
        timeline.getMembers().parallelStream()
            .collect(Collectors.toMap(member -> member, MemberLatencies::new));
    recoveryNanos =
        Math.round(
            scenario.limits().values().getOrDefault(Limits.Name.MAX_RECOVERY_S, DEFAULT_RECOVERY_S)
                * SECOND);
    for (Incarnation member : timeline.getMembers()) {
      if (member.getHistory().getStartNanos() > getStartNanos()) {
        joinTimes.put(member, findJoinTime(member));
      }
      affectedSpans.put(member, extendSpans(findFaultSpans(member), recoveryNanos));
    }
    timeline.getFaultLog().faults().forEach(fault -> createEpisode(fault).ifPresent(episodes::add));
    faultSpans =
        TimeSpan.merge(episodes.stream().filter(this::isFault).map(Episode::span).toList(), 0);
    faultWindows = extendSpans(faultSpans, recoveryNanos);
    unaffectedLatencies =
        selectLatencies(
            findIntervalsWithAffectedSenders(),
            (sender, interval) -> !isAffected(sender, interval));
  }

  private Set<TimeSpan> findIntervalsWithAffectedSenders() {
    Set<TimeSpan> intervals = new HashSet<>();
    for (Incarnation sender : timeline.getMembers()) {
      Set<TimeSpan> ownIntervals = new HashSet<>();
      sender
          .getHistory()
          .getSends()
          .forEachSend(
              send -> ownIntervals.add(MemberLatencies.getInterval(send.scheduledNanos())));
      ownIntervals.stream()
          .filter(interval -> isAffected(sender, interval))
          .forEach(intervals::add);
    }
    return intervals;
  }

  /** Returns each member's latencies, in {@code intervals} only those of the selected senders. */
  Map<Incarnation, MemberLatencies> selectLatencies(
      Set<TimeSpan> intervals, BiPredicate<Incarnation, TimeSpan> isSelected) {
    var subset = new MessageSubset(timeline, intervals, isSelected);
    return timeline.getMembers().parallelStream()
        .collect(
            Collectors.toMap(member -> member, member -> getLatencies(member).restrictTo(subset)));
  }

  private static List<TimeSpan> extendSpans(List<TimeSpan> spans, long recoveryNanos) {
    return TimeSpan.merge(
        spans.stream().map(span -> span.extend(IN_FLIGHT_NANOS, recoveryNanos)).toList(), 0);
  }

  /** Returns when {@code joiner} was in the view and delivered current traffic. */
  private long findJoinTime(Incarnation joiner) {
    long admittedNanos =
        joiner.getViews().stream()
            .filter(view -> view.memberIds().contains(joiner.getId()))
            .mapToLong(HistoryEvent::timeNanos)
            .min()
            .orElse(NEVER);
    MemberLatencies own = getLatencies(joiner);
    TimeSpan member = new TimeSpan(admittedNanos, NEVER);
    if (own.listIntervals(member).findAny().isEmpty()) {
      return admittedNanos;
    }
    return own.listIntervals(member)
        .filter(
            interval -> own.summarize(interval, _ -> true).orElseThrow().p99() <= getCurrentP99Ms())
        .mapToLong(interval -> Math.max(admittedNanos, interval.startNanos()))
        .findFirst()
        .orElse(NEVER);
  }

  private List<TimeSpan> findFaultSpans(Incarnation member) {
    List<TimeSpan> spans = new ArrayList<>(member.getImpairments());
    spans.addAll(timeline.getOutages(member));
    spans.add(new TimeSpan(Math.min(member.getStopNanos(), member.getLeaveNanos()), NEVER));
    if (joinTimes.containsKey(member)) {
      spans.add(new TimeSpan(getStartNanos(), joinTimes.get(member)));
    }
    return spans;
  }

  private Optional<Episode> createEpisode(Fault fault) {
    long timeNanos = fault.timeNanos();
    List<Incarnation> targets = findTargets(fault);
    Stream<Long> ends =
        switch (fault.kind()) {
          case RESUME, SLOW_CONSUMER_END, SET_NETWORK_END, SLOW_CPU_END -> null;
          case STEAL, STEAL_END, BANDWIDTH_CAP, BANDWIDTH_CAP_END -> null;
          case KILL, HEAL, FINALIZE -> Stream.empty();
          case PAUSE, SLOW_CONSUMER, SLOW_CPU, SET_NETWORK ->
              targets.stream()
                  .flatMap(
                      member ->
                          member.getImpairments().stream()
                              .filter(span -> span.contains(timeNanos))
                              .map(span -> Math.min(span.endNanos(), member.getStopNanos())));
          case PARTITION, ONE_WAY_PARTITION ->
              timeline.getPartitionSpans().stream()
                  .filter(span -> span.contains(timeNanos))
                  .map(TimeSpan::endNanos);
          case RESTART, JOIN ->
              targets.stream()
                  .map(
                      member ->
                          Math.min(
                              joinTimes.getOrDefault(member, timeNanos), member.getStopNanos()));
          case LEAVE -> targets.stream().map(Incarnation::getStopNanos);
          case SWAP ->
              Stream.ofNullable(swaps.get(fault.detail()))
                  .map(swap -> swap.findRollbackTime().orElse(swap.getSpan().endNanos()));
        };
    return Optional.ofNullable(ends)
        .map(
            times ->
                new Episode(
                    fault, new TimeSpan(timeNanos, times.reduce(timeNanos, Math::max)), targets));
  }

  /** The targets of a partition are the members that it leaves without a majority. */
  private List<Incarnation> findTargets(Fault fault) {
    return switch (fault.kind()) {
      case PARTITION, ONE_WAY_PARTITION ->
          timeline.getMembers().stream()
              .filter(
                  member -> TimeSpan.anyContains(timeline.getOutages(member), fault.timeNanos()))
              .toList();
      case RESTART, JOIN ->
          fault.members().stream()
              .flatMap(
                  index ->
                      timeline.getMembers().stream()
                          .filter(
                              m ->
                                  m.getMemberIndex() == index
                                      && m.getHistory().getStartNanos() >= fault.timeNanos())
                          .limit(1))
              .toList();
      default ->
          fault.members().stream()
              .flatMap(index -> timeline.findMemberAt(index, fault.timeNanos()).stream())
              .toList();
    };
  }

  /** A swap is a fault only if its module is faulty on purpose. */
  boolean isFault(Episode episode) {
    return !Set.of(Fault.Kind.SWAP, Fault.Kind.FINALIZE).contains(episode.fault().kind())
        || findEvent(episode)
            .filter(event -> event.action() instanceof Action.Swap swap && swap.isFaulty())
            .isPresent();
  }

  Optional<Event> findEvent(Episode episode) {
    int index = episode.fault().eventIndex();
    return index >= 0 && index < scenario.events().size()
        ? Optional.of(scenario.events().get(index))
        : Optional.empty();
  }

  Scenario getScenario() {
    return scenario;
  }

  List<RunRecord> getRecords() {
    return records;
  }

  List<History> getSubscriberHistories() {
    return subscriberHistories;
  }

  StealTime getStealTime() {
    return steal;
  }

  boolean isAffectedBySteal(Incarnation member, long timeNanos) {
    return TimeSpan.anyContains(
        extendSpans(steal.listMemberSpans(member.getMemberIndex()), recoveryNanos), timeNanos);
  }

  /** Returns the part of {@code segment} in which a burst queues or drains. It can be empty. */
  TimeSpan getDrainSpan(Scenario.RateSegment segment) {
    long startNanos = getStartNanos() + segment.start().toNanos();
    return new TimeSpan(startNanos, startNanos + segment.drain().toNanos());
  }

  boolean isDraining(TimeSpan span) {
    return scenario.rate().stream()
        .anyMatch(segment -> !segment.drain().isZero() && getDrainSpan(segment).overlaps(span));
  }

  Timeline getTimeline() {
    return timeline;
  }

  Map<String, SwapTrace> getSwaps() {
    return swaps;
  }

  List<Episode> getEpisodes() {
    return episodes;
  }

  /** Returns when each member that started during the run had joined and caught up. */
  Map<Incarnation, Long> getJoinTimes() {
    return joinTimes;
  }

  /** Returns the disjoint spans in which any fault was in effect. */
  List<TimeSpan> getFaultSpans() {
    return faultSpans;
  }

  long getStartNanos() {
    return timeline.getFaultLog().startNanos();
  }

  /** Returns the span to which limits apply. */
  TimeSpan getMeasuredSpan() {
    return findBenchmarkWindow()
        .map(window -> new TimeSpan(window.startNanos(), window.endNanos()))
        .orElse(new TimeSpan(getStartNanos() + WARM_UP_NANOS, NEVER));
  }

  Optional<RunRecord.Window> findBenchmarkWindow() {
    return Optional.ofNullable(records.getFirst().window());
  }

  /** Returns when the load was scheduled to end. */
  long getLoadEndNanos() {
    return findBenchmarkWindow()
        .map(RunRecord.Window::endNanos)
        .orElse(getStartNanos() + scenario.duration().toNanos());
  }

  /** Returns the p99 latency up to which a member counts as delivering current traffic. */
  double getCurrentP99Ms() {
    return scenario
        .limits()
        .values()
        .getOrDefault(Limits.Name.P99_LATENCY_MS, DEFAULT_CURRENT_P99_MS);
  }

  double toRunSeconds(long timeNanos) {
    return (timeNanos - getStartNanos()) / 1e9;
  }

  MemberLatencies getLatencies(Incarnation member) {
    return Objects.requireNonNull(latencies.get(member));
  }

  List<TimeSpan> getAffectedSpans(Incarnation member) {
    return Objects.requireNonNull(affectedSpans.get(member));
  }

  boolean isAffected(Incarnation member, TimeSpan span) {
    return span.overlapsAny(getAffectedSpans(member));
  }

  /**
   * Returns the parts of {@code span} outside the intervals in which {@code member} is affected.
   */
  List<TimeSpan> listUnaffectedSpans(Incarnation member, TimeSpan span) {
    List<TimeSpan> parts = new ArrayList<>();
    long startNanos = span.startNanos();
    for (TimeSpan affected : getAffectedSpans(member)) {
      long endNanos =
          Math.min(
              MemberLatencies.getInterval(affected.startNanos()).startNanos(), span.endNanos());
      if (startNanos < endNanos) {
        parts.add(new TimeSpan(startNanos, endNanos));
      }
      startNanos =
          Math.max(startNanos, MemberLatencies.getInterval(affected.endNanos() - 1).endNanos());
    }
    // The last affected span begins with the member's stop, or after the run, and never ends.
    return parts;
  }

  /** Returns the spans of the faults, each followed by the allowed recovery time. */
  List<TimeSpan> getFaultWindows() {
    return faultWindows;
  }

  boolean isInView(Incarnation member, long timeNanos) {
    return timeline.findViewAt(timeNanos).filter(view -> view.contains(member)).isPresent();
  }

  boolean isFaultFree(TimeSpan span) {
    return !span.overlapsAny(faultWindows);
  }

  /**
   * Summarizes each member over the intervals that pass {@code filter} and in which it is
   * unaffected, without the messages of affected senders.
   */
  List<Summary> summarizeUnaffected(TimeSpan span, Predicate<TimeSpan> filter) {
    return timeline.getMembers().parallelStream()
        .flatMap(
            member ->
                Objects.requireNonNull(unaffectedLatencies.get(member))
                    .summarize(
                        span, interval -> filter.test(interval) && !isAffected(member, interval))
                    .stream())
        .toList();
  }

  static Optional<Measurement> findWorst(
      List<Summary> summaries, ToDoubleFunction<Summary> statistic) {
    return Measurement.findWorst(
        summaries.stream()
            .map(s -> new Measurement(statistic.applyAsDouble(s), s.member().toString())));
  }
}
