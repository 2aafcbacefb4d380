package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.NEVER;
import static org.baton.checker.TimeSpan.SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.baton.api.Refusal;
import org.baton.checker.Incarnation;
import org.baton.checker.TimeSpan;
import org.baton.checker.history.SendLog.Send;

/** Finds messages that were scheduled in a window, but have no recorded latency. */
final class MissingLatencies {
  /** A sender discards its backlog only if it is this far behind its schedule. */
  private static final long BACKLOG_DELAY_NANOS = SECOND;

  private final Run run;
  private final TimeSpan window;
  private final BiPredicate<Incarnation, TimeSpan> isExempt;
  private final Map<TimeSpan, Long> sentCountsByInterval = new HashMap<>();
  private final TreeMap<Long, String> causesByScheduledTime = new TreeMap<>();

  private MissingLatencies(Run run, TimeSpan window, BiPredicate<Incarnation, TimeSpan> isExempt) {
    this.run = run;
    this.window = window;
    this.isExempt = isExempt;
  }

  /**
   * Describes the first message of {@code window} that was refused, never sent or not delivered.
   *
   * @param isExempt tells whether a member and its messages are ignored in an interval
   */
  static Optional<String> describeFirst(
      Run run, TimeSpan window, BiPredicate<Incarnation, TimeSpan> isExempt) {
    var missing = new MissingLatencies(run, window, isExempt);
    run.getTimeline().getMembers().forEach(missing::checkSender);
    // A killed member has not written its last histograms.
    run.getTimeline().getSurvivors().forEach(missing::checkReceiver);
    return Optional.ofNullable(missing.causesByScheduledTime.firstEntry())
        .map(e -> e.getValue() + " scheduled at " + run.getTimeline().formatTime(e.getKey()));
  }

  private void checkSender(Incarnation sender) {
    Map<Integer, Send> lastSendsByThread = new HashMap<>();
    sender
        .getHistory()
        .getSends()
        .forEachSend(
            send -> {
              lastSendsByThread.put(send.threadId(), send);
              if (send.result() != Refusal.BACKPRESSURE.code()) {
                recordResult(sender, send);
              }
            });
    ScheduledMessages.findUnsentTimes(sender)
        .forEach(timeNanos -> checkBacklog(sender, new TimeSpan(timeNanos, NEVER)));
    lastSendsByThread.values().stream()
        .map(send -> new TimeSpan(send.scheduledNanos(), send.timeNanos()))
        .filter(delay -> delay.getDurationNanos() > BACKLOG_DELAY_NANOS)
        .forEach(delay -> checkBacklog(sender, delay));
  }

  private void recordResult(Incarnation sender, Send send) {
    TimeSpan interval = MemberLatencies.getInterval(send.scheduledNanos());
    if (!window.contains(send.scheduledNanos()) || isExempt.test(sender, interval)) {
      return;
    }
    if (send.result() < 0) {
      causesByScheduledTime.computeIfAbsent(
          interval.startNanos(),
          _ -> sender + " refused with " + Refusal.fromCode(send.result()) + " a message");
    } else {
      sentCountsByInterval.merge(interval, 1L, Long::sum);
    }
  }

  private void checkBacklog(Incarnation sender, TimeSpan unsent) {
    long startNanos = Math.max(unsent.startNanos(), window.startNanos());
    if (unsent.overlaps(window)
        && !isExempt.test(sender, MemberLatencies.getInterval(startNanos))) {
      causesByScheduledTime.putIfAbsent(startNanos, sender + " never sent its backlog");
    }
  }

  private void checkReceiver(Incarnation receiver) {
    sentCountsByInterval.forEach(
        (interval, sentCount) -> {
          if (!isExempt.test(receiver, interval)
              && run.getLatencies(receiver).countMessages(interval) < sentCount) {
            causesByScheduledTime.putIfAbsent(
                interval.startNanos(), receiver + " did not deliver a message");
          }
        });
  }
}
