package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.baton.api.Member;

/**
 * Sends for a client in another process, where one refusal also discards the sends behind it. An
 * overload therefore refuses a message that fits only once a send has really waited, and not by a
 * prediction that the client cannot see. Not thread-safe.
 */
public final class PipelinedSender {
  static final long MAX_WAIT_NANOS = SECONDS.toNanos(4);
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private record Sample(long sequence, long sendNanos) {}

  private final SendQueue queue;
  private final LongSupplier clock;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  PipelinedSender(SendQueue queue, LongSupplier clock) {
    this.queue = queue;
    this.clock = clock;
  }

  /** See {@link Member#offer}. */
  public long offer(ByteBuffer payload) {
    while (!samples.isEmpty() && samples.getFirst().sequence() <= queue.getAcceptedSequence()) {
      samples.removeFirst();
    }
    long nowNanos = clock.getAsLong();
    boolean hasWaited =
        !samples.isEmpty() && nowNanos - samples.getFirst().sendNanos() >= MAX_WAIT_NANOS;
    long result = hasWaited ? queue.offer(payload) : queue.offerDespiteOverload(payload);
    if (result > 0
        && (samples.isEmpty()
            || nowNanos - samples.getLast().sendNanos() >= SAMPLE_INTERVAL_NANOS)) {
      samples.add(new Sample(result, nowNanos));
    }
    return result;
  }
}
