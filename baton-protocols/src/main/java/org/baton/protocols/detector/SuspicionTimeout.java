package org.baton.protocols.detector;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A timeout that grows each time that it proves too short, and then decays to its setting. */
final class SuspicionTimeout {
  private static final long MAX_EXTENSION_NANOS = SECONDS.toNanos(1);
  private static final double HALF_LIFE_NANOS = 10e9;

  private final long baseNanos;
  private long extensionNanos;
  private long extendedAtNanos;

  SuspicionTimeout(long baseNanos) {
    this.baseNanos = baseNanos;
  }

  long getBaseNanos() {
    return baseNanos;
  }

  long getNanos(long nowNanos) {
    double decay = Math.pow(0.5, (nowNanos - extendedAtNanos) / HALF_LIFE_NANOS);
    return baseNanos + (long) (extensionNanos * decay);
  }

  /** Multiplies the timeout by 1.5, up to one second above its setting. */
  void extend(long nowNanos) {
    extensionNanos = Math.min(getNanos(nowNanos) * 3 / 2 - baseNanos, MAX_EXTENSION_NANOS);
    extendedAtNanos = nowNanos;
  }
}
