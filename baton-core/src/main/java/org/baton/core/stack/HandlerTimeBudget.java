package org.baton.core.stack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/** Limits the handler time of all supervised modules together, and blames those that used it. */
final class HandlerTimeBudget {
  /** How far handler time may exceed all other time. It delays a removal by as much. */
  private static final long MAX_EXCESS_NANOS = MILLISECONDS.toNanos(1200);

  /** Below this excess, no time is attributed, so an ordinary handler allocates nothing here. */
  private static final long MIN_ATTRIBUTED_EXCESS_NANOS = MILLISECONDS.toNanos(10);

  /** One handler counts for at most this, because the whole process may have been paused. */
  private static final long MAX_HANDLER_NANOS = MILLISECONDS.toNanos(500);

  /** Less than the share of each of three equally slow modules. */
  private static final double MIN_BLAMED_SHARE = 0.25;

  /** By name, because a slow module causes the role changes that restart its instances. */
  private final Map<String, Long> nanosByModule = new HashMap<>();

  private long attributedNanos;
  private long transitionNanos;
  private long excessNanos;

  void beginHandler(long nowNanos) {
    excessNanos = Math.max(excessNanos - Math.abs(nowNanos - transitionNanos), 0);
    transitionNanos = nowNanos;
    if (excessNanos == 0 && attributedNanos > 0) {
      attributedNanos = 0;
      nanosByModule.clear();
    }
  }

  /** Returns true if the budget is exhausted and {@code moduleName} is to blame. */
  boolean endHandler(String moduleName, long nowNanos) {
    long handlerNanos = Math.min(nowNanos - transitionNanos, MAX_HANDLER_NANOS);
    excessNanos += handlerNanos;
    transitionNanos = nowNanos;
    if (excessNanos < MIN_ATTRIBUTED_EXCESS_NANOS) {
      return false;
    }
    attributedNanos += handlerNanos;
    long moduleNanos = nanosByModule.merge(moduleName, handlerNanos, Long::sum);
    if (excessNanos <= MAX_EXCESS_NANOS || moduleNanos < MIN_BLAMED_SHARE * attributedNanos) {
      return false;
    }
    // Its fallback may have the same name.
    nanosByModule.remove(moduleName);
    return true;
  }
}
