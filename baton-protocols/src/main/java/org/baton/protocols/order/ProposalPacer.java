package org.baton.protocols.order;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.baton.spi.service.TotalOrder;
import org.baton.spi.service.Turn;
import org.baton.spi.service.VoteLog;
import org.jspecify.annotations.Nullable;

/**
 * Provides {@link TotalOrder}, and decides when a turn is used: at once when the log is idle, and
 * otherwise when an earlier slot is decided. Load therefore enlarges the cuts, not the slot rate.
 */
final class ProposalPacer implements TotalOrder {
  /** A full window admits another slot after this long, whose votes replace any that were lost. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(100);

  private final int window;
  private final long intervalNanos;
  private final Supplier<Peer> nextProposer;
  private final VoteLog log;
  private final Clock clock;
  private final Listener<VoteLog.Relay> slotListener;
  private final Timer timer;
  private @Nullable Turn turn;
  private long lastSlotNanos = Long.MIN_VALUE / 2;

  /**
   * @param nextProposer chooses who gets the turn after each of this member's proposals
   * @param relay handles each slot that is proposed or sent with {@link #getSlotListener}
   */
  ProposalPacer(
      ModuleContext context,
      Roster roster,
      Parameters parameters,
      int defaultWindow,
      Supplier<Peer> nextProposer,
      VoteLog.Relay relay) {
    int defaultIntervalMicros = getDefaultIntervalMicros(roster.getMembers().size());

    this.window = parameters.getInt("window", defaultWindow, 1, 16);
    this.intervalNanos =
        MICROSECONDS.toNanos(parameters.getInt("interval_us", defaultIntervalMicros, 0, 100_000));
    this.nextProposer = nextProposer;
    this.log = context.require(VoteLog.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.slotListener =
        context.listen(
            VoteLog.SERVICE,
            (slotIndex, proposer, source) -> {
              lastSlotNanos = clock.getNanos();
              relay.onSlot(slotIndex, proposer, source);
            });
    this.timer = new Timer(context, this::proposeIfDue);
    context.provide(TotalOrder.SERVICE, this);
  }

  /** Every slot costs the proposer a few messages per member, or per relay in a large group. */
  private static int getDefaultIntervalMicros(int memberCount) {
    return Math.min(100 * memberCount, 3000 + 8 * memberCount);
  }

  Listener<VoteLog.Relay> getSlotListener() {
    return slotListener;
  }

  @Override
  public void order(Turn offeredTurn) {
    turn = offeredTurn;
    proposeIfDue();
  }

  /** Uses the pending turn, if there is one and the window and the interval allow it. */
  void proposeIfDue() {
    Turn pendingTurn = turn;
    if (pendingTurn == null || !log.isOpen(pendingTurn)) {
      turn = null;
      return;
    }
    boolean isWindowFull = pendingTurn.slotIndex() - log.getDecidedIndex() > window;
    long nowNanos = clock.getNanos();
    long dueNanos = lastSlotNanos + (isWindowFull ? STALL_NANOS : intervalNanos);
    if (nowNanos < dueNanos) {
      timer.schedule(dueNanos - nowNanos);
      return;
    }
    turn = null;
    lastSlotNanos = nowNanos;
    timer.cancel();
    log.propose(pendingTurn, log.getAvailableCut(), nextProposer.get(), slotListener);
  }
}
