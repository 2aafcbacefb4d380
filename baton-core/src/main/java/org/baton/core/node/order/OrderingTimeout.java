package org.baton.core.node.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import org.baton.spi.ContractViolation;
import org.baton.spi.service.Agreement;

/** How long an instance of an order module may take from the offer of a run to its output. */
public final class OrderingTimeout {
  /** Longer than a detector needs to have a stopped member demoted, which a module may wait for. */
  public static final long BASE_NANOS = MILLISECONDS.toNanos(200);

  private final long timerSlackNanos;
  private long declaredLatencyNanos;

  /** A module's timer may expire one {@code batchInterval} late. */
  public OrderingTimeout(Duration batchInterval) {
    this.timerSlackNanos = batchInterval.toNanos();
  }

  public void setDeclaredLatency(long latencyNanos) {
    if (latencyNanos < 0 || latencyNanos > Agreement.MAX_DECLARED_LATENCY_NANOS) {
      throw new ContractViolation(
          "it declared latencyNanos=%d, outside the range 0 to %d"
              .formatted(latencyNanos, Agreement.MAX_DECLARED_LATENCY_NANOS));
    }
    declaredLatencyNanos = latencyNanos;
  }

  public long getNanos() {
    return BASE_NANOS + timerSlackNanos + declaredLatencyNanos;
  }
}
