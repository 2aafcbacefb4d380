package org.baton.cli.daemon;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.baton.api.Member;

/** Gives a group traffic to swap under. It is not a benchmark: a refused message is not retried. */
public final class SyntheticLoad {
  private static final int MAX_RATE = 1_000_000;
  static final int PAYLOAD_BYTES = 200;
  private static final long TICK_NANOS = 1_000_000;

  /** The load that is due after a pause is limited to this interval. */
  private static final long MAX_BACKLOG_NANOS = 100_000_000;

  private SyntheticLoad() {}

  public static void checkRate(double rate) {
    if (!(rate >= 0 && rate <= MAX_RATE)) {
      throw new IllegalArgumentException(
          "--rate " + rate + " is outside the range 0 to " + MAX_RATE + " messages per second");
    }
  }

  /** Sends {@code rate} random payloads per second. Returns at once if {@code rate} is 0. */
  static void sendUntil(Member member, double rate, BooleanSupplier isStopped) {
    var random = new SplittableRandom();
    byte[] payload = new byte[PAYLOAD_BYTES];
    double dueCount = 0;
    long lastNanos = System.nanoTime();
    while (rate > 0 && !isStopped.getAsBoolean()) {
      LockSupport.parkNanos(TICK_NANOS);
      long nowNanos = System.nanoTime();
      dueCount += Math.min(nowNanos - lastNanos, MAX_BACKLOG_NANOS) * rate / 1e9;
      lastNanos = nowNanos;
      for (; dueCount >= 1; dueCount--) {
        random.nextBytes(payload);
        member.offer(ByteBuffer.wrap(payload));
      }
    }
  }
}
