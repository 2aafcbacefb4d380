package org.baton.core.node.view;

import java.util.List;
import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.GroupLog;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.SlotExchange;
import org.baton.core.timing.EvictionTiming;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Keeps messages out of the slots of an eviction while the log waits long for blocks. Each of those
 * slots would otherwise wait as long again. See journal/bugs/eviction/O1-slow-blocks.md.
 */
final class OrderingSuspension {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** Identifies this limit to {@link GroupLog#limitOrdering}. */
  private static final long LIMIT_ID = 0;

  private final GroupLog log;
  private final SlotExchange slots;
  private final PeerLiveness liveness;
  private final Clock clock;
  private final Timer tickTimer;
  private final Timer resumeTimer;

  private long epoch;
  private List<Peer> voters = List.of();
  private long suspendedEpoch;

  private long sampledIndex;
  private long sampleAgeNanos;
  private long lastLatencyNanos;
  private long slowUntilNanos;

  OrderingSuspension(ModuleContext context) {
    this.log = context.require(GroupLog.SERVICE);
    this.slots = context.require(SlotExchange.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.tickTimer = new Timer(context, this::runTick);
    this.resumeTimer = new Timer(context, this::resumeOrdering);
    context.subscribe(Archives.SERVICE, this::onEpochDurable);
  }

  /** Standbys suspend too, because a slow log often changes its leader. */
  void updateState(long newEpoch, Roster roster) {
    epoch = newEpoch;
    voters = roster.getVoters();
    if (roster.getCoordinators().contains(roster.getSelf())) {
      tickTimer.scheduleIfIdle(0);
    } else {
      tickTimer.cancel();
    }
  }

  private void runTick() {
    long nowNanos = clock.getNanos();
    tickTimer.schedule(TIMING.getNanosUntilTick(nowNanos));
    // A new round can discard the sampled slot, so a stall counts too.
    long latencyNanos =
        Math.max(measureLatencyNanos(), nowNanos - log.getProgress().lastProgressNanos());
    if (latencyNanos > TIMING.getGracePeriodNanos() + 2 * liveness.getMinRoundTripNanos()) {
      slowUntilNanos = nowNanos + TIMING.getGracePeriodNanos();
    }
    if (resumeTimer.isScheduled()) {
      if (epoch == suspendedEpoch && !isEvictionImminent()) {
        resumeOrdering();
      } else {
        // The end of an epoch can void slots that the previous limit has counted.
        suspendOrdering();
      }
    } else if (nowNanos < slowUntilNanos && isEvictionImminent()) {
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

  private boolean isEvictionImminent() {
    long minNanos = new EvictionTiming(liveness.getMinRoundTripNanos()).getConfirmingSilenceNanos();
    return voters.stream()
        .mapToLong(liveness::getSilenceNanos)
        .anyMatch(nanos -> nanos >= minNanos && nanos < TIMING.getMajorityLeaseNanos());
  }

  private void onEpochDurable(long durableEpoch) {
    if (resumeTimer.isScheduled() && durableEpoch > suspendedEpoch) {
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
