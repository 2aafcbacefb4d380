package org.baton.core.stack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import org.baton.spi.ContractViolation;
import org.jspecify.annotations.Nullable;

/** Limits the calls and the time of one supervised module, so that it cannot starve the others. */
final class ModuleBudget {
  private static final int MAX_COST_PER_WINDOW = 200_000;
  private static final int BYTES_PER_COST = 256;
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  /**
   * How far the module's handler time may exceed all other time. It delays a removal by as much.
   */
  private static final long MAX_EXCESS_NANOS = MILLISECONDS.toNanos(1200);

  /** One handler counts for at most this, because the whole process may have been paused. */
  private static final long MAX_HANDLER_NANOS = MILLISECONDS.toNanos(500);

  private long windowStartNanos;
  private long windowCost;
  private long transitionNanos;
  private long excessNanos;
  private @Nullable ContractViolation violation;

  void beginHandler(long nowNanos) {
    excessNanos = Math.max(excessNanos - Math.abs(nowNanos - transitionNanos), 0);
    transitionNanos = nowNanos;
    if (Math.abs(nowNanos - windowStartNanos) >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      windowCost = 0;
    }
  }

  void endHandler(long nowNanos) {
    excessNanos += Math.min(nowNanos - transitionNanos, MAX_HANDLER_NANOS);
    transitionNanos = nowNanos;
    if (excessNanos > MAX_EXCESS_NANOS) {
      violation = new ContractViolation("its handlers occupied the protocol thread for over 1 s");
    }
  }

  /** A call costs 1, multiplied by its destinations and by its payload size. */
  void chargeCall(Object[] arguments) {
    long cost = 1;
    for (Object argument : arguments) {
      if (argument instanceof List<?> list) {
        cost *= Math.max(list.size(), 1);
      } else if (argument instanceof byte[] bytes) {
        cost *= 1 + bytes.length / BYTES_PER_COST;
      }
    }
    windowCost += cost;
    if (windowCost > MAX_COST_PER_WINDOW) {
      violation =
          new ContractViolation(
              "it made the equivalent of " + MAX_COST_PER_WINDOW + " calls in 100 ms");
      throw violation;
    }
  }

  /** Returns the violation of this budget, even if the module caught it. */
  @Nullable ContractViolation getViolation() {
    return violation;
  }
}
