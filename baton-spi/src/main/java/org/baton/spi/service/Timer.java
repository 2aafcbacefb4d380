package org.baton.spi.service;

import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;

/** A restartable one-shot timer. Create it in the module's constructor. */
public final class Timer {
  private static final long NEVER = Long.MAX_VALUE;

  private final Clock clock;
  private final Runnable action;
  private final Listener<Clock.Alarm> listener;
  private long deadlineNanos = NEVER;
  private long alarmNanos = NEVER;

  public Timer(ModuleContext context, Runnable action) {
    this.clock = context.require(Clock.SERVICE);
    this.action = action;
    this.listener = context.listen(Clock.SERVICE, this::onAlarm);
  }

  /** Runs the action after {@code delayNanos}, replacing any earlier deadline. */
  public void schedule(long delayNanos) {
    deadlineNanos = clock.getNanos() + Math.max(delayNanos, 0);
    requestAlarm();
  }

  /** Runs the action after {@code delayNanos}, unless the timer is already scheduled. */
  public void scheduleIfIdle(long delayNanos) {
    if (!isScheduled()) {
      schedule(delayNanos);
    }
  }

  public void cancel() {
    deadlineNanos = NEVER;
  }

  public boolean isScheduled() {
    return deadlineNanos != NEVER;
  }

  /** A postponed deadline reuses the pending alarm, which makes frequent restarts cheap. */
  private void requestAlarm() {
    if (deadlineNanos < alarmNanos) {
      alarmNanos = deadlineNanos;
      clock.schedule(alarmNanos, listener);
    }
  }

  private void onAlarm() {
    alarmNanos = NEVER;
    if (clock.getNanos() >= deadlineNanos) {
      deadlineNanos = NEVER;
      action.run();
    } else {
      requestAlarm();
    }
  }
}
