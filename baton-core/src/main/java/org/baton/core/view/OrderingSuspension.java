package org.baton.core.view;

import org.baton.core.archive.Archives;
import org.baton.core.liveness.PeerLiveness;
import org.baton.core.log.GroupLog;
import org.baton.core.log.SlotExchange;
import org.baton.core.timing.EvictionTiming;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;

/**
 * Keeps messages out of the slots of an eviction while the log waits long for blocks. Each of those
 * slots would otherwise wait as long again. See journal/O1-slow-blocks.md.
 */
final class OrderingSuspension {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** Identifies this limit to {@link GroupLog#limitOrdering}. No node has this id. */
  private static final long LIMIT_ID = 0;

  private final GroupLog log;
  private final SlotExchange slots;
  private final PeerLiveness liveness;
  private final Timer resumeTimer;
  private long suspendedEpoch;

  private long sampledIndex;
  private long sampleAgeNanos;
  private long lastLatencyNanos;

  OrderingSuspension(ModuleContext context) {
    this.log = context.require(GroupLog.SERVICE);
    this.slots = context.require(SlotExchange.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.resumeTimer = new Timer(context, this::resumeOrdering);
    context.subscribe(Archives.SERVICE, this::onEpochDurable);
  }

  /** Called once per tick on the leader. */
  void runTick(long epoch, Roster roster) {
    boolean isLogSlow =
        measureLatencyNanos() > TIMING.getGracePeriodNanos() + 2 * liveness.getMinRoundTripNanos();
    if (resumeTimer.isScheduled()) {
      if (epoch == suspendedEpoch && !isEvictionImminent(roster)) {
        resumeOrdering();
      } else {
        // The end of an epoch can void slots that the previous limit has counted.
        suspendOrdering();
      }
    } else if (isLogSlow && isEvictionImminent(roster)) {
      suspendedEpoch = epoch;
      resumeTimer.schedule(TIMING.removalDeadlineNanos() - TIMING.getMaxHealthySilenceNanos());
      suspendOrdering();
    }
  }

  /** Returns the time from a proposal to its decision. One slot at a time is measured. */
  private long measureLatencyNanos() {
    if (sampledIndex <= slots.getDecidedIndex() || sampledIndex > slots.getLastIndex()) {
      lastLatencyNanos = sampleAgeNanos;
      sampledIndex = slots.getLastIndex();
      sampleAgeNanos = 0;
    } else {
      sampleAgeNanos += TIMING.getTickIntervalNanos();
    }
    return Math.max(lastLatencyNanos, sampleAgeNanos);
  }

  private boolean isEvictionImminent(Roster roster) {
    long minNanos = new EvictionTiming(liveness.getMinRoundTripNanos()).getConfirmingSilenceNanos();
    return roster.getVoters().stream()
        .mapToLong(liveness::getSilenceNanos)
        .anyMatch(nanos -> nanos >= minNanos && nanos < TIMING.getMajorityLeaseNanos());
  }

  private void onEpochDurable(long epoch) {
    if (resumeTimer.isScheduled() && epoch > suspendedEpoch) {
      resumeOrdering();
    }
  }

  private void suspendOrdering() {
    log.limitOrdering(LIMIT_ID, slots.getDecidedIndex(), 0);
  }

  private void resumeOrdering() {
    resumeTimer.cancel();
    log.limitOrdering(LIMIT_ID, 0, Long.MAX_VALUE);
  }
}
