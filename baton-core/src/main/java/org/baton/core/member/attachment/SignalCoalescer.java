package org.baton.core.member.attachment;

import org.baton.core.memory.NodeMemory;
import org.baton.core.platform.Platform;

/**
 * Wakes a delegate's protocol thread for the signals of its followers, on the node thread. They all
 * answer one slot within a short time, and a turn for each would saturate the delegate.
 */
public final class SignalCoalescer {
  private final Platform platform;
  private long nextWakeUpNanos;

  public SignalCoalescer(Platform platform) {
    this.platform = platform;
    nextWakeUpNanos = platform.nanoTime();
  }

  /** Returns the longest time until the next call. */
  public long forwardSignal(NodeMemory memory) {
    if (memory.isDelegateSignalled()) {
      long nowNanos = platform.nanoTime();
      if (nextWakeUpNanos - nowNanos > 0) {
        return nextWakeUpNanos - nowNanos;
      }
      nextWakeUpNanos = nowNanos + platform.getCrowding().getSignalIntervalNanos();
      platform.getProtocolExecutor().execute(() -> {});
    }
    return Long.MAX_VALUE;
  }
}
