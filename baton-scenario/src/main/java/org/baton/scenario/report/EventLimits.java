package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.NEVER;
import static org.baton.checker.TimeSpan.SECOND;
import static org.baton.checker.history.LatencyLog.INTERVAL_NANOS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.SwapRecord.State;
import org.baton.checker.Fault;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.Timeline;
import org.baton.checker.history.LatencyLog;
import org.baton.checker.history.SendLog;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.EventExpectation;
import org.baton.scenario.format.EventExpectation.Eviction;
import org.baton.scenario.format.EventExpectation.Outcome;
import org.baton.scenario.report.MemberLatencies.Summary;
import org.baton.scenario.report.Run.Episode;

/** Evaluates the expectations of one event, over all its repetitions. */
final class EventLimits {
  /** How long after its end a fault may still delay messages or evict its targets. */
  static final long AFTERMATH_NANOS = 5 * SECOND;

  private static final long BASELINE_NANOS = 5 * SECOND;

  private final Run run;
  private final Timeline timeline;
  private final Event event;
  private final List<Episode> episodes;
  private final Collection<List<Episode>> repetitions;

  EventLimits(Run run, Event event) {
    this.run = run;
    this.event = event;
    timeline = run.getTimeline();
    episodes =
        run.getEpisodes().stream().filter(e -> e.fault().eventIndex() == event.index()).toList();
    repetitions =
        episodes.stream()
            .collect(
                Collectors.groupingBy(
                    e -> e.fault().repetition(), TreeMap::new, Collectors.toList()))
            .values();
  }

  /** Returns the results by field name. */
  Map<String, LimitResult> evaluate() {
    EventExpectation expect = event.expect();
    Map<String, LimitResult> results = new LinkedHashMap<>();
    expect.outcome().ifPresent(outcome -> results.put("outcome", checkOutcome(outcome)));
    expect
        .maxStallMs()
        .ifPresent(
            limit ->
                results.put(
                    "max_stall_ms",
                    LimitResult.compare(
                        limit,
                        Measurement.findWorst(
                            repetitions.stream().map(it -> measureStall(it, limit))),
                        "")));
    expect.eviction().ifPresent(eviction -> results.put("eviction", checkEviction(eviction)));
    expect
        .availableSide()
        .ifPresent(side -> results.put("available_side", checkAvailableSide(side)));
    expect
        .maxResumeS()
        .ifPresent(
            limit ->
                results.put(
                    "max_resume_s",
                    LimitResult.compare(
                        limit,
                        Measurement.findWorst(episodes.stream().flatMap(this::measureResumptions)),
                        "no member sent after the event")));
    if (repetitions.size() < countDueRepetitions()) {
      String reason =
          "not measured: the event fired "
              + repetitions.size()
              + " of "
              + countDueRepetitions()
              + " times";
      results.replaceAll((_, result) -> new LimitResult(false, result.limit(), null, reason));
    }
    return results;
  }

  /** Returns the number of repetitions that are scheduled before the load stops. */
  private long countDueRepetitions() {
    Event.Repeat repeat = event.repeat();
    if (repeat.interval().isZero()) {
      return repeat.count();
    }
    long firstNanos =
        episodes.isEmpty() ? 0 : episodes.getFirst().fault().timeNanos() - run.getStartNanos();
    return Math.clamp(
        Math.ceilDiv(
            run.getScenario().duration().toNanos() - firstNanos, repeat.interval().toNanos()),
        1,
        repeat.count());
  }

  private LimitResult checkOutcome(Outcome expected) {
    Map<String, Integer> counts = new TreeMap<>();
    List<String> failures = new ArrayList<>();
    for (List<Episode> repetition : repetitions) {
      List<SwapTrace> swaps =
          repetition.stream()
              .map(e -> run.getSwaps().get(e.fault().detail()))
              .filter(Objects::nonNull)
              .toList();
      swaps.forEach(swap -> counts.merge(swap.describeState(), 1, Integer::sum));
      if (swaps.size() < repetition.size()) {
        failures.add("no history has the request " + repetition.getFirst().fault().detail());
      } else if (!isExpected(expected, swaps)) {
        swaps.forEach(
            swap ->
                failures.add(
                    swap.getId()
                        + " "
                        + swap.describeState()
                        + swap.findRollbackTime().stream()
                            .mapToObj(t -> " at " + timeline.formatTime(t))
                            .collect(Collectors.joining())
                        + swap.getOutcome()
                            .map(o -> o.reason().isEmpty() ? "" : ": " + o.reason())
                            .orElse("")));
      }
    }
    return new LimitResult(
        failures.isEmpty(),
        toKey(expected),
        counts,
        failures.stream().limit(5).collect(Collectors.joining("; ")));
  }

  private static boolean isExpected(Outcome expected, List<SwapTrace> swaps) {
    Set<State> allowed =
        switch (expected) {
          case COMPLETE -> EnumSet.of(State.COMPLETED);
          case ABORT -> EnumSet.of(State.ABORTED, State.REJECTED);
          case COMPLETE_OR_ABORT -> EnumSet.of(State.COMPLETED, State.ABORTED, State.REJECTED);
          case SERIALIZED_OR_REJECTED -> EnumSet.of(State.COMPLETED, State.REJECTED);
          case ABORT_OR_ROLLBACK -> EnumSet.of(State.ABORTED, State.REJECTED, State.ROLLED_BACK);
          case ROLLBACK -> EnumSet.of(State.ROLLED_BACK);
        };
    // A request that died with its initiator changed nothing, like an aborted one.
    List<Optional<State>> states =
        swaps.stream()
            .map(swap -> swap.isLost() ? Optional.of(State.ABORTED) : swap.getState())
            .toList();
    return states.stream().allMatch(state -> state.filter(allowed::contains).isPresent())
        && (expected != Outcome.SERIALIZED_OR_REJECTED
            || states.contains(Optional.of(State.COMPLETED)));
  }

  /** Returns an infinite value if the stall is within {@code limitMs} only for lack of evidence. */
  private Measurement measureStall(List<Episode> repetition, double limitMs) {
    long startNanos = repetition.getFirst().span().startNanos();
    long endNanos = repetition.stream().mapToLong(e -> e.span().endNanos()).max().orElseThrow();
    TimeSpan window = new TimeSpan(startNanos, endNanos + AFTERMATH_NANOS);
    Optional<Measurement> baseline = measureBaseline(startNanos);
    Optional<Measurement> highestUnaffected = findHighestLatency(window, true);
    // If the event affects everyone, exempting the affected would leave nothing to measure.
    Optional<Measurement> highest = highestUnaffected.or(() -> findHighestLatency(window, false));
    if (baseline.isEmpty() || highest.isEmpty()) {
      return new Measurement(
          Double.POSITIVE_INFINITY,
          "not measured: no deliveries "
              + (baseline.isEmpty() ? "without a fault before " : "after ")
              + timeline.formatTime(startNanos));
    }
    double highestMs = highest.get().value();
    double baselineMs = baseline.get().value();
    String detail =
        String.format(
            Locale.ROOT,
            "%.1f ms on %s, against a p99 of %.1f ms",
            highestMs,
            highest.get().detail(),
            baselineMs);
    Measurement stall = new Measurement(highestMs - baselineMs, detail);
    if (stall.value() > limitMs) {
      return stall;
    }
    BiPredicate<Incarnation, TimeSpan> isExempt =
        highestUnaffected.isPresent()
            ? run::isAffected
            : (member, interval) ->
                !run.isInView(member, interval.startNanos())
                    || Math.min(member.getStopNanos(), member.getLeaveNanos()) < window.endNanos();
    return MissingLatencies.describeFirst(run, window, isExempt)
        .or(() -> checkBaseline(baselineMs, highestMs, limitMs))
        .map(
            reason ->
                new Measurement(
                    Double.POSITIVE_INFINITY, "not measured: " + reason + " (" + detail + ")"))
        .orElse(stall);
  }

  /** Returns why subtracting {@code baselineMs} could hide a stall above {@code limitMs}. */
  private Optional<String> checkBaseline(double baselineMs, double highestMs, double limitMs) {
    boolean isBacklog =
        baselineMs > highestMs || baselineMs > Math.max(limitMs, run.getCurrentP99Ms());
    return isBacklog && highestMs > limitMs
        ? Optional.of("the baseline p99 includes a backlog")
        : Optional.empty();
  }

  /** Returns the worst member's p99 over the last 5 fault-free seconds before {@code timeNanos}. */
  private Optional<Measurement> measureBaseline(long timeNanos) {
    long endNanos = MemberLatencies.getInterval(timeNanos).startNanos();
    long startNanos = endNanos;
    long remainingNanos = BASELINE_NANOS;
    while (remainingNanos > 0 && startNanos > run.getStartNanos()) {
      startNanos -= INTERVAL_NANOS;
      remainingNanos -=
          run.isFaultFree(MemberLatencies.getInterval(startNanos)) ? INTERVAL_NANOS : 0;
    }
    return Run.findWorst(
        run.summarizeUnaffected(new TimeSpan(startNanos, endNanos), run::isFaultFree),
        Summary::p99);
  }

  private Optional<Measurement> findHighestLatency(TimeSpan window, boolean exemptsAffected) {
    return Measurement.findWorst(
        timeline.getMembers().parallelStream()
            .flatMap(
                member -> {
                  MemberLatencies latencies = run.getLatencies(member);
                  // Below the outlier threshold senders are not recorded, so the interval's maximum
                  // is the bound.
                  NavigableMap<Long, Long> highest = new TreeMap<>();
                  latencies
                      .listIntervals(window)
                      .filter(interval -> !(exemptsAffected && run.isAffected(member, interval)))
                      .forEach(
                          interval ->
                              highest.put(
                                  interval.startNanos(),
                                  Math.min(
                                      latencies.getMaxNanos(interval), LatencyLog.OUTLIER_NANOS)));
                  member
                      .getHistory()
                      .getLatencies()
                      .forEachOutlier(
                          (startNanos, senderId, latencyNanos) -> {
                            if (highest.containsKey(startNanos)
                                && !(exemptsAffected && isSenderAffected(senderId, startNanos))) {
                              highest.merge(startNanos, latencyNanos, Math::max);
                            }
                          });
                  return highest.entrySet().stream().max(Map.Entry.comparingByValue()).stream()
                      .map(
                          e ->
                              new Measurement(
                                  e.getValue() / 1e6,
                                  member + " at " + timeline.formatTime(e.getKey())));
                }));
  }

  private boolean isSenderAffected(long senderId, long timeNanos) {
    return timeline
        .findMember(senderId)
        .filter(sender -> run.isAffected(sender, MemberLatencies.getInterval(timeNanos)))
        .isPresent();
  }

  private LimitResult checkEviction(Eviction expected) {
    List<Incarnation> targets =
        episodes.stream()
            .flatMap(e -> e.targets().stream())
            .filter(member -> timeline.findAdmission(member).isPresent())
            .distinct()
            .toList();
    List<Incarnation> remaining =
        targets.stream().filter(member -> timeline.findRemoval(member).isEmpty()).toList();
    boolean passed = expected == Eviction.ALLOWED || (!targets.isEmpty() && remaining.isEmpty());
    return new LimitResult(
        passed,
        toKey(expected),
        targets.size() - remaining.size(),
        "of " + targets.size() + " targets" + (passed ? "" : "; still in the view: " + remaining));
  }

  private LimitResult checkAvailableSide(int expectedSide) {
    Set<Integer> available = new TreeSet<>();
    List<Incarnation> stalled = new ArrayList<>();
    for (Episode episode : episodes) {
      if (episode.fault().kind() == Fault.Kind.HEAL) {
        continue;
      }
      for (Incarnation member : timeline.getMembers()) {
        int side = findSide(episode.fault(), member);
        if (deliversNewMessages(member, episode.span())) {
          available.add(side);
        } else if (side == expectedSide
            && run.isInView(member, episode.span().startNanos())
            && !run.isAffected(member, episode.span().extend(0, 1))) {
          stalled.add(member);
        }
      }
    }
    boolean expectsSide = expectedSide != EventExpectation.NO_SIDE;
    boolean passed =
        stalled.isEmpty() && available.equals(expectsSide ? Set.of(expectedSide) : Set.of());
    return new LimitResult(
        passed,
        expectsSide ? expectedSide : null,
        available.size() == 1 ? available.iterator().next() : available,
        stalled.isEmpty() ? "" : "no progress on " + stalled);
  }

  /** Returns the member's side. Members on no side, and all of any other fault, form one more. */
  private static int findSide(Fault fault, Incarnation member) {
    return IntStream.range(0, fault.sides().size())
        .filter(side -> fault.sides().get(side).contains(member.getMemberIndex()))
        .findFirst()
        .orElse(fault.sides().size());
  }

  /** Returns whether messages scheduled during {@code span} were also delivered during it. */
  private boolean deliversNewMessages(Incarnation member, TimeSpan span) {
    MemberLatencies latencies = run.getLatencies(member);
    TimeSpan observed = span.getDurationNanos() == 0 ? span.extend(0, AFTERMATH_NANOS) : span;
    return latencies
        .listIntervals(observed)
        .anyMatch(
            interval ->
                interval.startNanos() >= observed.startNanos()
                    && interval.endNanos() + latencies.getMaxNanos(interval)
                        <= observed.endNanos());
  }

  /** Measures, on each member that stays, the time until a send made after the end is accepted. */
  private Stream<Measurement> measureResumptions(Episode episode) {
    long endNanos = episode.span().endNanos();
    return timeline.getMembers().parallelStream()
        .filter(member -> run.isInView(member, endNanos))
        .filter(
            member ->
                Math.min(member.getStopNanos(), member.getLeaveNanos())
                    > endNanos + AFTERMATH_NANOS)
        .flatMap(
            member -> {
              SendLog sends = member.getHistory().getSends();
              LongSummaryStatistics sequences = new LongSummaryStatistics();
              sends.forEachSend(
                  send -> {
                    if (send.timeNanos() >= endNanos) {
                      sequences.accept(send.result() > 0 ? send.result() : NEVER);
                    }
                  });
              return sequences.getCount() == 0
                  ? Stream.empty()
                  : Stream.of(
                      Measurement.ofSeconds(
                          endNanos,
                          sends.findAcceptanceTime(sequences.getMin()),
                          "the first accepted send of " + member));
            });
  }

  static String toKey(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
