package org.baton.simulator.cost;

/** One direction of a link, or a disk. It serves bytes in the order in which they are reserved. */
final class Bandwidth {
  private final double bytesPerSecond;
  private double fraction = 1;
  private long idleNanos;

  Bandwidth(double bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  void setFraction(double newFraction) {
    fraction = newFraction;
  }

  /** Returns when the last of the bytes is served. */
  long reserveBytes(long byteCount, long nowNanos) {
    idleNanos =
        Math.max(idleNanos, nowNanos)
            + Math.round((double) byteCount * 1e9 / (bytesPerSecond * fraction));
    return idleNanos;
  }
}
