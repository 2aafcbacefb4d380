package org.baton.core.node.repair;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.baton.api.Peer;
import org.baton.core.service.Leaves;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Decides when each {@link Pull} is attempted, and from which source. The delay doubles after each
 * cycle through the kinds of sources.
 */
public final class PullScheduler {
  private static final long MAX_RETRY_DELAY_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  private final Clock clock;
  private final RepairSources sources;
  private final LongSupplier timeoutNanos;
  private final Timer timer;
  private final Set<Pull> pulls = new LinkedHashSet<>();
  private long timerDeadlineNanos = Long.MAX_VALUE;

  /** {@code timeoutNanos} supplies the time in which a source should answer. */
  public PullScheduler(ModuleContext context, LongSupplier timeoutNanos) {
    this.clock = context.require(Clock.SERVICE);
    this.sources = new RepairSources(context);
    this.timeoutNanos = timeoutNanos;
    this.timer = new Timer(context, this::attemptDuePulls);
    context.subscribe(Leaves.SERVICE, (roster, _) -> updateRoster(roster));
  }

  /** Must precede the first attempt. */
  public void updateRoster(Roster roster) {
    sources.updateRoster(roster);
  }

  /** Attempts {@code pull} after {@code delayNanos}, and then until it is cancelled. */
  public void schedulePull(Pull pull, long delayNanos) {
    pull.deadlineNanos = clock.getNanos() + delayNanos;
    pulls.add(pull);
    advanceTimer(pull.deadlineNanos);
  }

  public void cancelPull(Pull pull) {
    pulls.remove(pull);
  }

  private void advanceTimer(long deadlineNanos) {
    if (deadlineNanos < timerDeadlineNanos) {
      timerDeadlineNanos = deadlineNanos;
      timer.schedule(deadlineNanos - clock.getNanos());
    }
  }

  private void attemptDuePulls() {
    timerDeadlineNanos = Long.MAX_VALUE;
    for (Pull pull : List.copyOf(pulls)) {
      if (pull.deadlineNanos <= clock.getNanos()) {
        attemptPull(pull);
      }
      advanceTimer(pull.deadlineNanos);
    }
  }

  private void attemptPull(Pull pull) {
    Peer source =
        sources.selectSource(pull.attemptCount++, pull.holderId, pull.originId, pull.askedSources);
    int cycleIndex = pull.attemptCount / RepairSources.CYCLE_LENGTH;
    pull.deadlineNanos =
        clock.getNanos()
            + Backoff.computeDelayNanos(
                timeoutNanos.getAsLong(), MAX_RETRY_DELAY_NANOS, cycleIndex);
    if (source != null) {
      pull.requestSender.accept(source);
    }
  }
}
