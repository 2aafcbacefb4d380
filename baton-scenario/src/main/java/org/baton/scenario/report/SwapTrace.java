package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.NEVER;
import static org.baton.checker.TimeSpan.SECOND;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRecord.State;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.Timeline;
import org.baton.checker.history.HistoryEvent;
import org.jspecify.annotations.Nullable;

/** The course of one swap request across all members. */
final class SwapTrace {
  private final String id;
  private final long lastGeneration;
  private final Map<Incarnation, Long> outcomeTimes = new HashMap<>();
  private long requestNanos = NEVER;
  private long preparingNanos = NEVER;
  private long rollbackNanos = NEVER;
  private @Nullable SwapRecord outcome;
  private @Nullable Incarnation requester;

  private SwapTrace(String id, long lastGeneration) {
    this.id = id;
    this.lastGeneration = lastGeneration;
  }

  /** Returns the requested swaps by id, in the order of their requests. */
  static Map<String, SwapTrace> collect(Timeline timeline) {
    Map<String, SwapTrace> traces = new HashMap<>();
    long lastGeneration =
        timeline.getMembers().stream().mapToLong(Incarnation::getGeneration).max().orElse(1);
    Function<String, SwapTrace> traceOf =
        id -> traces.computeIfAbsent(id, _ -> new SwapTrace(id, lastGeneration));
    for (Incarnation member : timeline.getMembers()) {
      SwapTrace lastCompleted = null;
      for (HistoryEvent event : member.getEvents()) {
        if (event instanceof HistoryEvent.SwapRequested request) {
          traceOf.apply(request.swapId()).addRequest(member, event.timeNanos());
        } else if (event instanceof HistoryEvent.SwapReturned result
            && result.swap().state() == State.REJECTED) {
          traceOf.apply(result.swap().id()).addReport(member, result.swap(), event.timeNanos());
        } else if (event instanceof HistoryEvent.SwapReported report) {
          SwapTrace trace = traceOf.apply(report.swap().id());
          trace.addReport(member, report.swap(), event.timeNanos());
          if (report.swap().state() == State.COMPLETED) {
            lastCompleted = trace;
          } else if (report.swap().state() == State.ROLLED_BACK && lastCompleted != null) {
            lastCompleted.rollbackNanos = Math.min(lastCompleted.rollbackNanos, event.timeNanos());
          }
        }
      }
    }
    Map<String, SwapTrace> requested = new LinkedHashMap<>();
    traces.values().stream()
        .filter(trace -> trace.requestNanos != NEVER)
        .sorted(
            Comparator.comparingLong(SwapTrace::getRequestNanos).thenComparing(SwapTrace::getId))
        .forEach(trace -> requested.put(trace.id, trace));
    return requested;
  }

  private void addRequest(Incarnation member, long timeNanos) {
    if (timeNanos < requestNanos) {
      requester = member;
      requestNanos = timeNanos;
    }
  }

  private void addReport(Incarnation member, SwapRecord swap, long timeNanos) {
    if (swap.state() == State.PREPARING) {
      preparingNanos = Math.min(preparingNanos, timeNanos);
      return;
    }
    outcomeTimes.putIfAbsent(member, timeNanos);
    if (outcome == null || outcome.state() == State.REJECTED) {
      outcome = swap;
    }
  }

  String getId() {
    return id;
  }

  long getRequestNanos() {
    return requestNanos;
  }

  Incarnation getRequester() {
    return Objects.requireNonNull(requester);
  }

  /** Returns the span from the request to the first report of it. */
  TimeSpan getSubmissionSpan() {
    return new TimeSpan(
        requestNanos, outcomeTimes.values().stream().reduce(preparingNanos, Math::min));
  }

  /** Returns when each member learned the outcome. */
  Map<Incarnation, Long> getOutcomeTimes() {
    return outcomeTimes;
  }

  Optional<SwapRecord> getOutcome() {
    return Optional.ofNullable(outcome);
  }

  /** Returns the final state, in which a later automatic rollback replaces {@code COMPLETED}. */
  Optional<State> getState() {
    return rollbackNanos != NEVER
        ? Optional.of(State.ROLLED_BACK)
        : getOutcome().map(SwapRecord::state);
  }

  /** Returns whether the request died with its requester, or in a restart from disk. */
  boolean isLost() {
    return outcome == null
        && requester != null
        && requester.getStopNanos() != NEVER
        && (preparingNanos == NEVER || requester.getGeneration() < lastGeneration);
  }

  String describeState() {
    return getState()
        .map(state -> state.name().toLowerCase(Locale.ROOT))
        .orElse(isLost() ? "lost" : "unfinished");
  }

  /** Returns when the group rolled the swap back by itself, if it did. */
  OptionalLong findRollbackTime() {
    return rollbackNanos == NEVER ? OptionalLong.empty() : OptionalLong.of(rollbackNanos);
  }

  /** Returns the span from the request to the last activation or other outcome. */
  TimeSpan getSpan() {
    long lastNanos = outcomeTimes.values().stream().reduce(requestNanos, Math::max);
    return new TimeSpan(requestNanos, lastNanos);
  }

  /** Returns the span from the request to 1 s after the last activation; at least 2 s. */
  TimeSpan getWindow() {
    return new TimeSpan(
        requestNanos, Math.max(getSpan().endNanos() + SECOND, requestNanos + 2 * SECOND));
  }

  String describePhase(long timeNanos) {
    long informedCount = outcomeTimes.values().stream().filter(t -> t <= timeNanos).count();
    if (informedCount > 0) {
      String state = getOutcome().orElseThrow().state().name().toLowerCase(Locale.ROOT);
      return id + ": " + state + " on " + informedCount + " of " + outcomeTimes.size() + " members";
    }
    return id + (timeNanos < preparingNanos ? ": requested" : ": preparing");
  }
}
