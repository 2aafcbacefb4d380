package org.baton.simulator.platform;

import java.util.PriorityQueue;

/** Virtual time. Events run in the order of their times, and then in the order of scheduling. */
public final class EventQueue {
  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long scheduledCount;
  private long executedCount;

  public long getNanos() {
    return nowNanos;
  }

  public long getExecutedCount() {
    return executedCount;
  }

  public void schedule(long delayNanos, Runnable action) {
    scheduleAt(nowNanos + delayNanos, action);
  }

  public void scheduleAt(long timeNanos, Runnable action) {
    events.add(new Event(Math.max(timeNanos, nowNanos), scheduledCount++, action));
  }

  /** Runs the next event, or advances to {@code deadlineNanos} and returns false if none is due. */
  public boolean runNext(long deadlineNanos) {
    Event event = events.peek();
    if (event == null || event.timeNanos() > deadlineNanos) {
      nowNanos = Math.max(nowNanos, deadlineNanos);
      return false;
    }
    events.remove();
    nowNanos = event.timeNanos();
    executedCount++;
    event.action().run();
    return true;
  }
}
