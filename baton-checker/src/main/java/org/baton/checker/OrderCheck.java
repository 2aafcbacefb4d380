package org.baton.checker;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.checker.history.HistoryEvent;

/**
 * Checks that all members, crashed and evicted ones included, delivered contiguous ranges of one
 * sequence. Equal running hashes at an index imply equal sequences up to that index.
 */
final class OrderCheck {
  private static final int MAX_SEARCH_DISTANCE = 8192;

  /** A forced restart reuses indexes, so only the generation of origin makes one unique. */
  private record Position(long origin, long index) {}

  private record Checkpoint(Incarnation member, long runningHash) {}

  private final Timeline timeline;
  private final Findings order;
  private final Findings contiguity;
  private final Findings fifo;
  private final Map<Position, Checkpoint> checkpoints = new HashMap<>();
  private final Set<Incarnation> diverged = new HashSet<>();

  OrderCheck(Timeline timeline, Function<Invariant, Findings> findings) {
    this.timeline = timeline;
    order = findings.apply(Invariant.TOTAL_ORDER);
    contiguity = findings.apply(Invariant.NO_GAP_OR_DUPLICATE);
    fifo = findings.apply(Invariant.SENDER_FIFO);
  }

  void run() {
    for (Incarnation member : timeline.getMembers()) {
      long deliveryCount = member.getHistory().getDeliveries().getDeliveryCount();
      Stream.of(order, contiguity, fifo).forEach(findings -> findings.addChecked(deliveryCount));
      reportAnomalies(member);
      compareCheckpoints(member);
      findRunningHash(member, member.getLastIndex())
          .ifPresent(hash -> compareHash(member, member.getLastIndex(), hash));
      member.getHistory().getEvents(HistoryEvent.Restarted.class).stream()
          .filter(restart -> restart.deliveredIndex() == restart.recoveredIndex())
          .forEach(
              restart ->
                  compareHash(member, restart.recoveredIndex(), (int) restart.runningHash()));
    }
    timeline.getSurvivors().forEach(this::requireCompleteSequence);
  }

  private long findOrigin(Incarnation member, long index) {
    return timeline.getGenerations().findOrigin(member, index);
  }

  private void reportAnomalies(Incarnation member) {
    for (var skip : member.getHistory().getEvents(HistoryEvent.IndexSkipped.class)) {
      contiguity.addViolation(
          member,
          "delivered index",
          skip.actual(),
          "instead of",
          skip.expected(),
          "at",
          timeline.formatTime(skip.timeNanos()));
    }
    for (var skip : member.getHistory().getEvents(HistoryEvent.SequenceSkipped.class)) {
      Stream.of(contiguity, fifo)
          .forEach(
              findings ->
                  findings.addViolation(
                      member,
                      "delivered sequence",
                      skip.id().sequence(),
                      "of",
                      timeline.formatMember(skip.id().senderId()),
                      "instead of",
                      skip.expected(),
                      "at index",
                      skip.index(),
                      "at",
                      timeline.formatTime(skip.timeNanos())));
    }
  }

  private void compareCheckpoints(Incarnation member) {
    member
        .getHistory()
        .getDeliveries()
        .forEachCheckpoint(
            (index, runningHash) -> {
              long origin = findOrigin(member, index);
              Checkpoint reference =
                  checkpoints.computeIfAbsent(
                      new Position(origin, index), _ -> new Checkpoint(member, runningHash));
              if (reference.runningHash() != runningHash) {
                reportDivergence(member, reference.member(), index);
              }
            });
  }

  /** Compares a hash between two checkpoints with that of every member which retained it. */
  private void compareHash(Incarnation member, long index, int ownHash) {
    long origin = findOrigin(member, index);
    boolean isOvertaken = false;
    boolean isConfirmed = false;
    for (Incarnation other : timeline.getMembers()) {
      if (index == 0 || other.equals(member) || findOrigin(other, index) != origin) {

        continue;
      }
      OptionalInt otherHash = findRunningHash(other, index);
      if (otherHash.isPresent() && otherHash.getAsInt() != ownHash) {
        reportDivergence(member, other, index);
      }
      isOvertaken |=
          other.getLastIndex() > index
              && other.getHistory().getDeliveries().getRestoredIndex() <= index;
      isConfirmed |= other.getLastIndex() > index && otherHash.isPresent();
    }
    if (isOvertaken && !isConfirmed) {
      order.addNote(
          "no member that continued retained the running hash at index",
          index,
          "so the order on",
          member,
          "between its previous checkpoint and that index is unverified");
    }
  }

  private void reportDivergence(Incarnation member, Incarnation other, long index) {
    if (!diverged.add(member)) {
      return;
    }
    long firstIndex = index;
    for (long earlier = index - 1; earlier > index - MAX_SEARCH_DISTANCE; earlier--) {
      OptionalInt ownHash = findRunningHash(member, earlier);
      OptionalInt otherHash = findRunningHash(other, earlier);
      if (ownHash.isEmpty() || otherHash.isEmpty()) {
        break;
      }
      if (ownHash.equals(otherHash)) {
        order.addViolation(member, "and", other, "first differ at index", firstIndex);
        return;
      }
      firstIndex = earlier;
    }
    order.addViolation(member, "and", other, "differ at or before index", firstIndex);
  }

  private void requireCompleteSequence(Incarnation survivor) {
    timeline.getMembers().stream()
        .filter(
            other ->
                other.getGeneration() == survivor.getGeneration()
                    && other.getLastIndex() > survivor.getLastIndex())
        .max(Comparator.comparingLong(Incarnation::getLastIndex))
        .ifPresent(
            furthest ->
                contiguity.addViolation(
                    "surviving",
                    survivor,
                    "ended at index",
                    survivor.getLastIndex(),
                    "but",
                    furthest,
                    "delivered index",
                    furthest.getLastIndex()));
  }

  private static OptionalInt findRunningHash(Incarnation member, long index) {
    return member.getHistory().getDeliveries().findRunningHash(index);
  }
}
