package org.baton.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.baton.checker.history.HistoryEvent.BarrierPassed;

/**
 * Checks that a message which was accepted before another was sent has the lower index, and that a
 * read barrier covers all that was accepted or read before it. The indexes come from a message's
 * sender, or else from the members that sampled that sender.
 */
final class RealTimeCheck {
  private static final long SEND_TIME_RESOLUTION_NANOS = 1000;
  private static final long UNKNOWN_INDEX = 0;

  private record Acceptance(Incarnation sender, long sequence, long index) {}

  private record OwnRun(long firstIndex, int count) {}

  private final Timeline timeline;
  private final Findings findings;
  private final Map<Long, Map<Long, Long>> sampledIndexes;

  /** By time, each acceptance whose index is higher than those of all earlier ones. */
  private final NavigableMap<Long, Acceptance> highestAcceptances = new TreeMap<>();

  private RealTimeCheck(
      Timeline timeline, Findings findings, Map<Long, Map<Long, Long>> sampledIndexes) {
    this.sampledIndexes = sampledIndexes;
    this.timeline = timeline;
    this.findings = findings;
  }

  static void checkOrder(Timeline timeline, Findings findings, Findings barrierFindings) {
    Map<Long, List<Incarnation>> membersByOrigin =
        timeline.getMembers().stream()
            .collect(
                Collectors.groupingBy(
                    member ->
                        timeline
                            .getGenerations()
                            .findLastForcedGeneration(member.getGeneration())));
    Map<Long, Map<Long, Long>> sampledIndexes = collectSampledIndexes(timeline);
    for (List<Incarnation> members : membersByOrigin.values()) {
      RealTimeCheck check = new RealTimeCheck(timeline, findings, sampledIndexes);
      members.forEach(check::collectAcceptances);
      members.forEach(check::checkSends);
      members.forEach(check::collectReads);
      members.forEach(member -> check.checkBarriers(member, barrierFindings));
    }
  }

  /** Returns, by sender id and sequence number, the indexes that their senders did not deliver. */
  private static Map<Long, Map<Long, Long>> collectSampledIndexes(Timeline timeline) {
    Map<Long, Long> ownSequences = new HashMap<>();
    for (Incarnation member : timeline.getMembers()) {
      ownSequences.put(
          member.getId(), member.getHistory().getDeliveries().getLastSequence(member.getId()));
    }
    Map<Long, Map<Long, Long>> indexes = new HashMap<>();
    for (Incarnation member : timeline.getMembers()) {
      member
          .getHistory()
          .getDeliveries()
          .forEachSampledRun(
              senderId ->
                  (firstSequence, firstIndex, count) -> {
                    long sequence =
                        Math.max(firstSequence, ownSequences.getOrDefault(senderId, 0L) + 1);
                    for (; sequence < firstSequence + count; sequence++) {
                      indexes
                          .computeIfAbsent(senderId, _ -> new HashMap<>())
                          .put(sequence, firstIndex + sequence - firstSequence);
                    }
                  });
    }
    return indexes;
  }

  private void collectAcceptances(Incarnation sender) {
    LongUnaryOperator indexes = readIndexes(sender);
    sender
        .getHistory()
        .getSends()
        .forEachAcceptance(
            (timeNanos, sequence) ->
                addAcceptance(
                    timeNanos, new Acceptance(sender, sequence, indexes.applyAsLong(sequence))));
  }

  /** A later read must not return an older state. */
  private void collectReads(Incarnation reader) {
    for (BarrierPassed barrier : reader.getHistory().getEvents(BarrierPassed.class)) {
      addAcceptance(barrier.timeNanos(), new Acceptance(reader, 0, barrier.index()));
    }
  }

  private void checkBarriers(Incarnation reader, Findings barrierFindings) {
    for (BarrierPassed barrier : reader.getHistory().getEvents(BarrierPassed.class)) {
      barrierFindings.addChecked(1);
      var earlier =
          highestAcceptances.lowerEntry(barrier.requestNanos() - timeline.getClockErrorNanos());
      if (earlier != null && earlier.getValue().index() > barrier.index()) {
        barrierFindings.addViolation(
            "%s called readBarrier at %s and got index %d, but index %d was accepted or read by %s at %s"
                .formatted(
                    reader,
                    timeline.formatTime(barrier.requestNanos()),
                    barrier.index(),
                    earlier.getValue().index(),
                    earlier.getValue().sender(),
                    timeline.formatTime(earlier.getKey())));
      }
    }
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
    LongUnaryOperator indexes = readIndexes(sender);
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
  private LongUnaryOperator readIndexes(Incarnation sender) {
    Map<Long, Long> sampled = sampledIndexes.getOrDefault(sender.getId(), Map.of());
    NavigableMap<Long, OwnRun> runs = new TreeMap<>();
    sender
        .getHistory()
        .getDeliveries()
        .forEachOwnRun((sequence, index, count) -> runs.put(sequence, new OwnRun(index, count)));
    return sequence -> {
      var run = runs.floorEntry(sequence);
      return run == null || sequence - run.getKey() >= run.getValue().count()
          ? sampled.getOrDefault(sequence, UNKNOWN_INDEX)
          : run.getValue().firstIndex() + sequence - run.getKey();
    };
  }
}
