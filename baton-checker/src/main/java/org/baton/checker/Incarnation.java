package org.baton.checker;

import static org.baton.checker.TimeSpan.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.Termination;
import org.baton.checker.history.DeliveryTimes;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.Restarted;
import org.baton.checker.history.HistoryEvent.SwapReported;
import org.baton.checker.history.HistoryEvent.Terminated;
import org.baton.checker.history.HistoryEvent.ViewInstalled;

/** One history, joined with the faults that were aimed at it. */
public final class Incarnation {
  private final History history;
  private final long generation;
  private final boolean mayOnlyHaveReplayed;
  private final List<HistoryEvent> events;
  private final List<ViewInstalled> views;
  private final Optional<Terminated> termination;
  private final long killNanos;
  private final long stopNanos;
  private final long leaveNanos;
  private final List<TimeSpan> pauses;
  private final List<TimeSpan> slowSpans;
  private final List<TimeSpan> degradedSpans;
  private final List<TimeSpan> slowCpuSpans = new ArrayList<>();
  private final List<TimeSpan> bandwidthCapSpans;

  /** {@code successorNanos} is when the member's next incarnation started. */
  Incarnation(History history, long successorNanos, FaultLog log, boolean runHasRestarts) {
    this.history = history;
    List<Fault> faults =
        log.faults().stream().filter(f -> f.members().contains(history.getMemberIndex())).toList();
    TimeSpan tenure = new TimeSpan(history.getStartNanos(), successorNanos);
    Optional<Restarted> restart =
        history.getEvents(Restarted.class).reversed().stream().findFirst();
    generation = Generations.getLastGeneration(history);
    mayOnlyHaveReplayed =
        runHasRestarts
            && history.getEvents(ViewInstalled.class).stream()
                .noneMatch(view -> view.memberIds().contains(history.getId()));
    List<HistoryEvent> recorded = history.getEvents();
    int replayedCount =
        mayOnlyHaveReplayed ? recorded.size() : restart.map(recorded::indexOf).orElse(0);
    events = recorded.subList(replayedCount, recorded.size());
    views = selectEvents(ViewInstalled.class);
    termination = history.findFirst(Terminated.class).filter(e -> e.timeNanos() < log.endNanos());
    killNanos = findFirstTime(faults, Fault.Kind.KILL, tenure);
    stopNanos =
        Math.min(
            Math.min(killNanos, successorNanos),
            termination.map(Terminated::timeNanos).orElse(NEVER));
    leaveNanos =
        Math.min(
            findFirstTime(faults, Fault.Kind.LEAVE, tenure),
            history
                .findFirst(HistoryEvent.LeaveRequested.class)
                .map(HistoryEvent::timeNanos)
                .orElse(NEVER));
    List<Fault> ownFaults = faults.stream().filter(f -> tenure.contains(f.timeNanos())).toList();
    pauses = collectSpans(ownFaults, Fault.Kind.PAUSE, Fault.Kind.RESUME);
    slowSpans = collectSpans(ownFaults, Fault.Kind.SLOW_CONSUMER, Fault.Kind.SLOW_CONSUMER_END);
    // Network conditions belong to the address, so they outlive a restart.
    degradedSpans = collectSpans(faults, Fault.Kind.SET_NETWORK, Fault.Kind.SET_NETWORK_END);
    bandwidthCapSpans =
        collectSpans(faults, Fault.Kind.BANDWIDTH_CAP, Fault.Kind.BANDWIDTH_CAP_END);
    slowCpuSpans.addAll(collectSpans(faults, Fault.Kind.STEAL, Fault.Kind.STEAL_END));
    slowCpuSpans.addAll(collectSpans(ownFaults, Fault.Kind.SLOW_CPU, Fault.Kind.SLOW_CPU_END));
  }

  private static long findFirstTime(List<Fault> faults, Fault.Kind kind, TimeSpan tenure) {
    return faults.stream()
        .filter(f -> f.kind() == kind)
        .mapToLong(Fault::timeNanos)
        .filter(tenure::contains)
        .min()
        .orElse(NEVER);
  }

  private static List<TimeSpan> collectSpans(List<Fault> faults, Fault.Kind start, Fault.Kind end) {
    List<TimeSpan> spans = new ArrayList<>();
    long startNanos = NEVER;
    for (Fault fault : faults) {
      if (fault.kind() == start) {
        startNanos = Math.min(startNanos, fault.timeNanos());
      } else if (fault.kind() == end && startNanos != NEVER) {
        spans.add(new TimeSpan(startNanos, fault.timeNanos()));
        startNanos = NEVER;
      }
    }
    if (startNanos != NEVER) {
      spans.add(new TimeSpan(startNanos, NEVER));
    }
    return spans;
  }

  private <E extends HistoryEvent> List<E> selectEvents(Class<E> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the last generation that its snapshot or its callbacks reached. */
  public long getGeneration() {
    return generation;
  }

  /**
   * Returns whether its history may be a replay of the archive in a restart that did not finish.
   */
  boolean mayOnlyHaveReplayed() {
    return mayOnlyHaveReplayed;
  }

  /** Returns the events of its own generation, which excludes a replay of the archive. */
  public List<HistoryEvent> getEvents() {
    return events;
  }

  List<SwapReported> getSwapReports() {
    return selectEvents(SwapReported.class);
  }

  public History getHistory() {
    return history;
  }

  public long getId() {
    return history.getId();
  }

  public int getMemberIndex() {
    return history.getMemberIndex();
  }

  public long getLastIndex() {
    return history.getDeliveries().getLastIndex();
  }

  public List<ViewInstalled> getViews() {
    return views;
  }

  /** Returns the id of the last view that it had installed at {@code timeNanos}, or -1. */
  long getViewIdAt(long timeNanos) {
    for (ViewInstalled view : views.reversed()) {
      if (view.timeNanos() <= timeNanos) {
        return view.viewId();
      }
    }
    return -1;
  }

  /** Returns its termination, unless that was part of the shutdown after the run. */
  public Optional<Terminated> getTermination() {
    return termination;
  }

  public boolean terminatedWith(Termination.Cause cause) {
    return termination.filter(e -> e.termination().cause() == cause).isPresent();
  }

  public long getKillNanos() {
    return killNanos;
  }

  /** Returns when it was killed, terminated or replaced, or {@link TimeSpan#NEVER}. */
  public long getStopNanos() {
    return stopNanos;
  }

  public long getLeaveNanos() {
    return leaveNanos;
  }

  public List<TimeSpan> getPauses() {
    return pauses;
  }

  /** Returns the spans in which its callbacks were slowed or blocked. */
  public List<TimeSpan> getSlowSpans() {
    return slowSpans;
  }

  /** Returns the spans in which its links were degraded. */
  public List<TimeSpan> getDegradedSpans() {
    return degradedSpans;
  }

  /** Returns the spans in which its process got only a part of the CPU time. */
  List<TimeSpan> getSlowCpuSpans() {
    return slowCpuSpans;
  }

  /**
   * Returns whether its application, CPU time or bandwidth was limited at any time in {@code span}.
   */
  boolean isThrottled(TimeSpan span) {
    return span.overlapsAny(slowSpans)
        || span.overlapsAny(slowCpuSpans)
        || span.overlapsAny(bandwidthCapSpans);
  }

  /**
   * Returns how much later than {@code reference} it delivered the message at {@code index}. If it
   * had not by {@code endNanos}, the lag counts until then.
   */
  public long measureDeliveryLag(Incarnation reference, long index, long endNanos) {
    long ownNanos = findDeliveryTime(index, endNanos);
    long referenceNanos = reference.readDeliveryTimes().findTime(index);
    return index > reference.history.getDeliveries().getRestoredIndex() && ownNanos > referenceNanos
        ? ownNanos - referenceNanos
        : 0;
  }

  /**
   * Returns when it delivered the message at {@code index}, or {@code endNanos} if that is earlier.
   */
  long findDeliveryTime(long index, long endNanos) {
    return Math.min(readDeliveryTimes().findTime(index), endNanos);
  }

  DeliveryTimes readDeliveryTimes() {
    return history.getDeliveries().readTimes();
  }

  /** Returns the spans in which it was paused, slowed or on degraded links. */
  public List<TimeSpan> getImpairments() {
    return Stream.of(pauses, slowSpans, degradedSpans, slowCpuSpans).flatMap(List::stream).toList();
  }

  @Override
  public String toString() {
    return history.toString();
  }
}
