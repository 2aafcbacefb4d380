package org.baton.core.node.view;

import org.baton.api.Peer;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.spi.ModuleContext;

/** Submits the leader's ticks, at the shortest interval that a voter's application needs. */
final class TickScheduler {
  private final GroupLog log;
  private final Statuses statuses;
  private long lastPeriodStartNanos = -1;

  TickScheduler(ModuleContext context) {
    this.log = context.require(GroupLog.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
  }

  void submitIfDue(GroupState state, long nowNanos) {
    long intervalNanos = state.deliversTicks() ? findShortestIntervalNanos(state) : Long.MAX_VALUE;
    if (intervalNanos != Long.MAX_VALUE
        && nowNanos - nowNanos % intervalNanos > lastPeriodStartNanos) {
      lastPeriodStartNanos = nowNanos - nowNanos % intervalNanos;
      log.submit(new Command.Tick());
    }
  }

  private long findShortestIntervalNanos(GroupState state) {
    long shortestNanos = Long.MAX_VALUE;
    for (Peer voter : state.membership().voters()) {
      long intervalNanos =
          statuses
              .findLastReport(voter.id())
              .map(it -> it.report().details().tickIntervalNanos())
              .orElse(0L);
      if (intervalNanos > 0) {
        shortestNanos = Math.min(shortestNanos, intervalNanos);
      }
    }
    return shortestNanos;
  }
}
