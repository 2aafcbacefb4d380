package org.baton.scenario.report;

import static org.baton.checker.TimeSpan.SECOND;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.checker.Incarnation;
import org.baton.checker.Timeline;
import org.baton.checker.history.DeliveryTimes;
import org.baton.checker.history.HistoryRecorder;
import org.baton.scenario.format.Scenario;

/** Measures the subscribers of a run. */
final class SubscriberLimits {
  /** A subscriber is current again once it has what a member had this long ago. */
  private static final long CURRENT_LAG_NANOS = SECOND / 10;

  private final Run run;
  private final Scenario.Subscribers settings;
  private final List<Incarnation> subscribers;
  private final Incarnation furthestMember;

  SubscriberLimits(Run run) {
    this.run = run;
    settings = run.getScenario().subscribers();
    subscribers =
        new Timeline(run.getSubscriberHistories(), run.getTimeline().getFaultLog()).getMembers();
    furthestMember =
        run.getTimeline().getMembers().stream()
            .max(Comparator.comparingLong(it -> it.getHistory().getDeliveries().getDeliveryCount()))
            .orElseThrow();
  }

  /** Includes the fault windows. A subscriber that lacks the last message has no finite value. */
  Stream<Measurement> measureP99() {
    return subscribers.stream().flatMap(it -> measureP99(it).stream());
  }

  private Optional<Measurement> measureP99(Incarnation subscriber) {
    String name = "subscriber " + getIndex(subscriber);
    if (subscriber.getLastIndex() < furthestMember.getLastIndex()) {
      return Optional.of(
          new Measurement(
              Double.POSITIVE_INFINITY, name + " ended at index " + subscriber.getLastIndex()));
    }
    return new MemberLatencies(subscriber)
        .summarize(run.getMeasuredSpan(), _ -> true)
        .filter(_ -> !isStopped(subscriber))
        .map(it -> new Measurement(it.p99(), name));
  }

  /** Compares the stopped subscriber's rate with the members', until it is current again. */
  LimitResult checkCatchUp(double minFactor) {
    Incarnation stopped = subscribers.stream().filter(this::isStopped).findAny().orElse(null);
    if (stopped == null) {
      return LimitResult.compare(minFactor, Optional.empty(), "no subscriber was stopped");
    }
    DeliveryTimes own = stopped.getHistory().getDeliveries().readTimes();
    DeliveryTimes live = furthestMember.getHistory().getDeliveries().readTimes();
    long startNanos = run.getStartNanos() + settings.getResumeTime().toNanos();
    long endNanos = startNanos + CURRENT_LAG_NANOS;
    while (endNanos < run.getLoadEndNanos()
        && own.findLastIndex(endNanos) < live.findLastIndex(endNanos - CURRENT_LAG_NANOS)) {
      endNanos += CURRENT_LAG_NANOS;
    }
    long ownCount = own.findLastIndex(endNanos) - own.findLastIndex(startNanos);
    long liveCount = live.findLastIndex(endNanos) - live.findLastIndex(startNanos);
    if (liveCount == 0) {
      return LimitResult.compare(minFactor, Optional.empty(), "no traffic after the stop");
    }
    double factor = (double) ownCount / liveCount;
    double seconds = (double) (endNanos - startNanos) / SECOND;
    return new LimitResult(
        factor >= minFactor,
        minFactor,
        LimitResult.round(factor),
        String.format(Locale.ROOT, "%,.0f messages/s for %.1f s", ownCount / seconds, seconds));
  }

  private boolean isStopped(Incarnation subscriber) {
    return getIndex(subscriber) == 0 && !settings.stopDuration().isZero();
  }

  private static int getIndex(Incarnation subscriber) {
    return subscriber.getMemberIndex() - HistoryRecorder.FIRST_READER_INDEX;
  }
}
