package org.baton.checker;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.Restarted;
import org.baton.checker.history.HistoryEvent.Restored;
import org.baton.checker.history.HistoryEvent.RolesChanged;
import org.baton.checker.history.HistoryEvent.SwapReported;
import org.baton.checker.history.HistoryEvent.Ticked;
import org.baton.checker.history.HistoryEvent.TimeDecreased;
import org.baton.checker.history.HistoryEvent.ViewInstalled;
import org.jspecify.annotations.Nullable;

/**
 * Checks that views, roles, swaps, ticks and restarts form one sequence, of which each member gets
 * a contiguous range between the same messages. The range starts exactly where its snapshot ends,
 * in a replay too. Otherwise applications that change their state in these callbacks would diverge.
 */
final class CallbackCheck {
  /** A forced restart reuses numbers, so {@code origin} is the last forced generation. */
  private record Position(long origin, long number) {
    Position getNext() {
      return new Position(origin, number + 1);
    }
  }

  private record Callback(Invariant invariant, String name, Object content, long deliveredIndex) {
    @Override
    public String toString() {
      return name + " " + content + " after index " + deliveredIndex;
    }
  }

  private record Reference(Incarnation member, Callback callback) {}

  private final Timeline timeline;
  private final Function<Invariant, Findings> findings;
  private final Map<Position, Reference> references = new HashMap<>();
  private final Map<Incarnation, Position> lastPositions = new LinkedHashMap<>();

  CallbackCheck(Timeline timeline, Function<Invariant, Findings> findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  void run() {
    for (Incarnation member : timeline.getMembers()) {
      Optional<Restored> restored = member.getHistory().findFirst(Restored.class);
      long generation = restored.map(Restored::generation).orElse(Generations.FIRST);
      long callbackCount = restored.map(Restored::callbackCount).orElse(0L);
      if (callbackCount != HistoryEvent.NOT_RECORDED) {
        compareCallbacks(member, new Position(findOrigin(generation), callbackCount));
      }
    }
    lastPositions.forEach(this::requireNoneSkipped);
    checkTime(findings.apply(Invariant.GROUP_TIME));
  }

  /** A member that restores a snapshot cannot compare its first timestamps with earlier ones. */
  private void checkTime(Findings timeFindings) {
    for (Incarnation member : timeline.getMembers()) {
      timeFindings.addChecked(member.getHistory().getDeliveries().getDeliveryCount());
      member
          .getHistory()
          .getEvents(TimeDecreased.class)
          .forEach(event -> timeFindings.addViolation(member, "got", event));
    }
    Map<Long, Long> lastTicksByOrigin = new HashMap<>();
    for (Position position :
        references.keySet().stream().sorted(Comparator.comparingLong(Position::number)).toList()) {
      Reference reference = requireNonNull(references.get(position));
      if (reference.callback().invariant() == Invariant.GROUP_TIME
          && reference.callback().content() instanceof Long micros) {
        Long previous = lastTicksByOrigin.put(position.origin(), micros);
        if (previous != null && previous >= micros) {
          timeFindings.addViolation(
              reference.member(), "got", reference.callback(), "after tick", previous);
        }
      }
    }
  }

  private long findOrigin(long generation) {
    return timeline.getGenerations().findLastForcedGeneration(generation);
  }

  /** Stops at the first difference, after which all numbers may be shifted. */
  private void compareCallbacks(Incarnation member, Position start) {
    Position position = start;
    for (HistoryEvent event : member.getHistory().getEvents()) {
      Callback callback = toCallback(event);
      if (callback == null) {
        continue;
      }
      position =
          event instanceof Restarted restart
              ? new Position(findOrigin(restart.generation()), position.number() + 1)
              : position.getNext();
      Reference reference =
          references.computeIfAbsent(position, _ -> new Reference(member, callback));
      if (!reference.callback().equals(callback)) {
        report(member, callback.toString(), reference);
        return;
      }
    }
    lastPositions.put(member, position);
  }

  private void requireNoneSkipped(Incarnation member, Position last) {
    Reference next = references.get(last.getNext());
    if (next != null
        && next.callback().deliveredIndex() != HistoryEvent.NOT_RECORDED
        && next.callback().deliveredIndex() < member.getLastIndex()) {
      report(member, "index " + member.getLastIndex(), next);
    }
  }

  private void report(Incarnation member, String actual, Reference reference) {
    findings
        .apply(reference.callback().invariant())
        .addViolation(
            member, "got", actual, "where", reference.member(), "got", reference.callback());
  }

  private static @Nullable Callback toCallback(HistoryEvent event) {
    return switch (event) {
      case ViewInstalled e ->
          new Callback(
              Invariant.VIRTUAL_SYNCHRONY, "view " + e.viewId(), e.memberIds(), e.deliveredIndex());
      case RolesChanged e ->
          new Callback(
              Invariant.VIRTUAL_SYNCHRONY,
              "roles",
              List.of(e.coordinatorIds(), e.demotedIds()),
              e.deliveredIndex());
      case Ticked e ->
          new Callback(Invariant.GROUP_TIME, "tick", e.timestampMicros(), e.deliveredIndex());
      case SwapReported e ->
          new Callback(Invariant.SWAP_ATOMICITY, "swap", e.swap(), e.deliveredIndex());
      case Restarted e ->
          new Callback(
              Invariant.TOTAL_ORDER,
              (e.forced() ? "forced " : "") + "generation",
              e.generation(),
              e.deliveredIndex());
      default -> null;
    };
  }
}
