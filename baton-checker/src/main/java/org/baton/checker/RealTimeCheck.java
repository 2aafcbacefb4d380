package org.baton.checker;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * Checks that a message which was accepted before another was sent has the lower index. Only a
 * message's sender records its index, so the check covers the messages that their senders
 * delivered.
 */
final class RealTimeCheck {
  private static final long SEND_TIME_RESOLUTION_NANOS = 1000;
  private static final long UNKNOWN_INDEX = 0;

  private record Acceptance(Incarnation sender, long sequence, long index) {}

  private record OwnRun(long firstIndex, int count) {}

  private final Timeline timeline;
  private final Findings findings;

  /** By time, each acceptance whose index is higher than those of all earlier ones. */
  private final NavigableMap<Long, Acceptance> highestAcceptances = new TreeMap<>();

  private RealTimeCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  static void checkOrder(Timeline timeline, Findings findings) {
    Map<Long, List<Incarnation>> membersByOrigin =
        timeline.getMembers().stream()
            .collect(
                Collectors.groupingBy(
                    member ->
                        timeline
                            .getGenerations()
                            .findLastForcedGeneration(member.getGeneration())));
    for (List<Incarnation> members : membersByOrigin.values()) {
      RealTimeCheck check = new RealTimeCheck(timeline, findings);
      members.forEach(check::collectAcceptances);
      members.forEach(check::checkSends);
    }
  }

  private void collectAcceptances(Incarnation sender) {
    LongUnaryOperator indexes = readOwnIndexes(sender);
    sender
        .getHistory()
        .getSends()
        .forEachAcceptance(
            (timeNanos, sequence) ->
                addAcceptance(
                    timeNanos, new Acceptance(sender, sequence, indexes.applyAsLong(sequence))));
  }

  private void addAcceptance(long timeNanos, Acceptance acceptance) {
    var earlier = highestAcceptances.floorEntry(timeNanos);
    if (earlier == null || earlier.getValue().index() < acceptance.index()) {
      highestAcceptances.put(timeNanos, acceptance);
      var later = highestAcceptances.tailMap(timeNanos, false).values().iterator();
      while (later.hasNext() && later.next().index() <= acceptance.index()) {
        later.remove();
      }
    }
  }

  private void checkSends(Incarnation sender) {
    LongUnaryOperator indexes = readOwnIndexes(sender);
    long toleranceNanos = timeline.getClockErrorNanos() + SEND_TIME_RESOLUTION_NANOS;
    sender
        .getHistory()
        .getSends()
        .forEachSend(
            send -> {
              long index = indexes.applyAsLong(send.result());
              var earlier = highestAcceptances.lowerEntry(send.timeNanos() - toleranceNanos);
              if (index == UNKNOWN_INDEX || earlier == null) {
                return;
              }
              findings.addChecked(1);
              if (earlier.getValue().index() > index) {
                findings.addViolation(
                    "sequence %d of %s was sent at %s and has index %d, but sequence %d of %s was accepted at %s and has index %d"
                        .formatted(
                            send.result(),
                            sender,
                            timeline.formatTime(send.timeNanos()),
                            index,
                            earlier.getValue().sequence(),
                            earlier.getValue().sender(),
                            timeline.formatTime(earlier.getKey()),
                            earlier.getValue().index()));
              }
            });
  }

  /** Returns a function from a sequence number to its index, or to {@link #UNKNOWN_INDEX}. */
  private static LongUnaryOperator readOwnIndexes(Incarnation sender) {
    NavigableMap<Long, OwnRun> runs = new TreeMap<>();
    sender
        .getHistory()
        .getDeliveries()
        .forEachOwnRun((sequence, index, count) -> runs.put(sequence, new OwnRun(index, count)));
    return sequence -> {
      var run = runs.floorEntry(sequence);
      return run == null || sequence - run.getKey() >= run.getValue().count()
          ? UNKNOWN_INDEX
          : run.getValue().firstIndex() + sequence - run.getKey();
    };
  }
}
