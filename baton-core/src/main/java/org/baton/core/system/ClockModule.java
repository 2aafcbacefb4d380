package org.baton.core.system;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.platform.Platform;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.WallClock;

/**
 * Provides running time, alarms and randomness.
 *
 * <p>Running time follows the platform's clock, except when the protocol thread wakes much later
 * than it had planned. That excess was a pause of this member, and is left out, so that no module
 * mistakes its own pause for another member's silence. Time in the handlers of swappable modules is
 * no pause: leaving it out would let them postpone every timeout.
 */
public final class ClockModule implements ProtocolModule, Clock {
  private static final long MAX_OVERSLEEP_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos();
  private static final long MAX_SLEEP_NANOS = SECONDS.toNanos(1);

  /**
   * The alarm may wait {@code slackNanos} beyond its deadline for another cause to wake the thread.
   */
  private record PendingAlarm(long deadlineNanos, long slackNanos, Listener<Alarm> listener) {}

  private final ModuleContext context;
  private final Platform platform;
  private final long slackNanos;

  /**
   * The next alarm is the last. A stack has a few dozen, and the frequent ones are near the end.
   */
  private final List<PendingAlarm> alarms = new ArrayList<>();

  private long platformNanos;
  private long runningNanos;

  /** Alarms that are at least {@code slack} ahead may be that much late. */
  public ClockModule(ModuleContext context, Platform platform, Duration slack) {
    this.slackNanos = slack.toNanos();
    this.context = context;
    this.platform = platform;
    this.platformNanos = platform.nanoTime();
    context.provide(Clock.SERVICE, this);
    context.provide(WallClock.SERVICE, platform::getEpochMicros);
    context.provide(Randomness.SERVICE, bound -> platform.getRandom().nextLong(bound));
  }

  @Override
  public long getNanos() {
    return runningNanos;
  }

  @Override
  public void schedule(long deadlineNanos, Listener<Alarm> listener) {
    boolean isDistant = deadlineNanos - runningNanos >= slackNanos;
    for (int index = alarms.size() - 1; index >= 0; index--) {
      Listener<Alarm> other = alarms.get(index).listener();
      if (other.index() == listener.index() && other.moduleId() == listener.moduleId()) {
        alarms.remove(index);
        break;
      }
    }
    int index = alarms.size();
    while (index > 0 && alarms.get(index - 1).deadlineNanos() <= deadlineNanos) {
      index--;
    }
    alarms.add(index, new PendingAlarm(deadlineNanos, isDistant ? slackNanos : 0, listener));
  }

  /**
   * Reads the platform's clock. Called between handlers.
   *
   * @param handlerNanos the time in swappable modules since the previous call
   */
  public void advance(long handlerNanos) {
    long nowNanos = platform.nanoTime();
    runningNanos +=
        Math.min(nowNanos - platformNanos, getSleepNanos() + handlerNanos + MAX_OVERSLEEP_NANOS);
    platformNanos = nowNanos;
  }

  /** Queues the reply of each alarm that is due. */
  public void fireDueAlarms() {
    while (!alarms.isEmpty() && alarms.getLast().deadlineNanos() <= runningNanos) {
      context.getReplier(Clock.SERVICE, alarms.removeLast().listener()).onAlarm();
    }
  }

  /** Returns the time until the next alarm. */
  public long getSleepNanos() {
    long wakeUpNanos = runningNanos + MAX_SLEEP_NANOS;
    for (int index = alarms.size() - 1; index >= 0; index--) {
      PendingAlarm alarm = alarms.get(index);
      if (alarm.deadlineNanos() >= wakeUpNanos) {
        break;
      }
      wakeUpNanos = Math.min(wakeUpNanos, alarm.deadlineNanos() + alarm.slackNanos());
    }
    return Math.max(wakeUpNanos, runningNanos) - runningNanos;
  }
}
