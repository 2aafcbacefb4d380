package org.baton.scenario.report;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.baton.api.Refusal;
import org.baton.checker.Incarnation;
import org.baton.checker.Timeline;

/** Joins the sends of a member with the indexes at which it delivered them. */
final class ScheduledMessages {
  /** The index of a message that no member delivered. */
  static final long UNDELIVERED = Long.MAX_VALUE;

  interface Visitor {
    void visit(long scheduledNanos, long index);
  }

  private ScheduledMessages() {}

  /**
   * Omits refused sends, and messages that only other members delivered, whose index is unknown.
   */
  static void forEachMessage(Timeline timeline, Incarnation sender, Visitor visitor) {
    long lastDeliveredSequence =
        timeline.getMembers().stream()
            .mapToLong(
                member -> member.getHistory().getDeliveries().getLastSequence(sender.getId()))
            .max()
            .orElseThrow();
    long[] indexBySequence = new long[Math.toIntExact(lastDeliveredSequence + 1)];
    sender
        .getHistory()
        .getDeliveries()
        .forEachOwnRun(
            (firstSequence, firstIndex, count) -> {
              for (int i = 0; i < count && firstSequence + i <= lastDeliveredSequence; i++) {
                indexBySequence[(int) firstSequence + i] = firstIndex + i;
              }
            });
    sender
        .getHistory()
        .getSends()
        .forEachSend(
            send -> {
              if (send.result() > lastDeliveredSequence) {
                visitor.visit(send.scheduledNanos(), UNDELIVERED);
              } else if (send.result() > 0 && indexBySequence[send.result()] > 0) {
                visitor.visit(send.scheduledNanos(), indexBySequence[send.result()]);
              }
            });
  }

  /**
   * Returns the scheduled times of the messages that backpressure held until the end. The rest of a
   * backlog was never offered, so the history has only its first message.
   */
  static NavigableSet<Long> findUnsentTimes(Incarnation sender) {
    NavigableSet<Long> times = new TreeSet<>();
    sender
        .getHistory()
        .getSends()
        .forEachSend(
            send -> {
              if (send.result() == Refusal.BACKPRESSURE.code()) {
                times.add(send.scheduledNanos());
              } else {
                times.remove(send.scheduledNanos());
              }
            });
    return times;
  }
}
