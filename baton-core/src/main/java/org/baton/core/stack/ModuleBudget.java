package org.baton.core.stack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import org.baton.spi.ContractViolation;
import org.baton.spi.service.Run;
import org.jspecify.annotations.Nullable;

/** Limits the calls and the time of one supervised module, so that it cannot starve the others. */
final class ModuleBudget {
  private static final int MAX_COST_PER_WINDOW = 200_000;
  private static final int BYTES_PER_COST = 256;
  private static final int RUN_BYTES_PER_COST = 4096;
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  private final HandlerTimeBudget sharedTime;
  private final HandlerTimeBudget.Account account;
  private long windowStartNanos;
  private long windowCost;
  private long lastRunIndex;
  private long handlerStartNanos;
  private long untakenHandlerNanos;
  private @Nullable ContractViolation violation;

  ModuleBudget(HandlerTimeBudget sharedTime, HandlerTimeBudget.Account account) {
    this.sharedTime = sharedTime;
    this.account = account;
  }

  /**
   * A window lasts at least until the stack's queue has been empty, because calls that cause
   * further calls would otherwise keep a slow thread for good. The backlog of a suspension is no
   * flood, so each of its handlers has a window of its own.
   *
   * @param runIndex see {@link ServiceStack#getRunIndex}
   */
  void beginHandler(long nowNanos, long runIndex, boolean hasBacklog) {
    sharedTime.recordOtherTime(nowNanos);
    if (hasBacklog
        || (runIndex != lastRunIndex && Math.abs(nowNanos - windowStartNanos) >= WINDOW_NANOS)) {
      windowStartNanos = nowNanos;
      windowCost = 0;
    }
    lastRunIndex = runIndex;
    handlerStartNanos = nowNanos;
  }

  void endHandler(long nowNanos) {
    untakenHandlerNanos += nowNanos - handlerStartNanos;
    if (sharedTime.recordHandlerTime(account, nowNanos)) {
      violation = new ContractViolation("its handlers stalled the protocol thread for over 1.5 s");
    }
  }

  long takeHandlerNanos() {
    long handlerNanos = untakenHandlerNanos;
    untakenHandlerNanos = 0;
    return handlerNanos;
  }

  /** A call costs 1, multiplied by its destinations and by its payload size. */
  void chargeCall(Object[] arguments) {
    long cost = 1;
    for (Object argument : arguments) {
      if (argument instanceof List<?> list) {
        cost *= Math.max(list.size(), 1);
      } else if (argument instanceof byte[] bytes) {
        cost *= 1 + bytes.length / BYTES_PER_COST;
      } else if (argument instanceof Run run) {
        cost *= 1 + Math.max(run.getByteCount(), 0) / RUN_BYTES_PER_COST;
      }
    }
    windowCost += cost;
    if (windowCost > MAX_COST_PER_WINDOW) {
      violation =
          new ContractViolation(
              "it made the equivalent of "
                  + MAX_COST_PER_WINDOW
                  + " calls in 100 ms, or without a break");
      throw violation;
    }
  }

  /** Returns the violation of this budget, even if the module caught it. */
  @Nullable ContractViolation getViolation() {
    return violation;
  }
}
