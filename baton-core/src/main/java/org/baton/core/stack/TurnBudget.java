package org.baton.core.stack;

import java.util.function.LongSupplier;

/**
 * Bounds one turn of the protocol thread, so that no backlog delays a commit, a heartbeat or a
 * vote. Only that thread uses it.
 *
 * <p>A turn runs until its queue of calls is empty, because only then is the state of its modules
 * consistent. A loop whose length depends on a backlog must therefore bound itself. It handles at
 * least one item, which guarantees progress, and continues in a later turn:
 *
 * <pre>{@code
 * while (hasNextItem()) {
 *   handleNextItem();
 *   if (budget.isExhausted()) {
 *     timer.scheduleIfIdle(0);
 *     break;
 *   }
 * }
 * }</pre>
 *
 * <p>The budget is elapsed time, so a starved host makes less progress per turn, and not longer
 * turns.
 */
public final class TurnBudget {
  private final LongSupplier clock;
  private long startNanos;
  private long durationNanos = Long.MAX_VALUE;

  /** {@code clock} returns nanoseconds. The budget is unlimited until the first turn. */
  public TurnBudget(LongSupplier clock) {
    this.clock = clock;
  }

  public void beginTurn(long newDurationNanos) {
    startNanos = clock.getAsLong();
    durationNanos = newDurationNanos;
  }

  public boolean isExhausted() {
    return clock.getAsLong() - startNanos >= durationNanos;
  }
}
