package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.baton.api.Member;
import org.baton.core.block.NamedRuns;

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
  private long nowNanos;

  PipelinedSender(SendQueue queue, LongSupplier clock) {
    this.queue = queue;
    this.clock = clock;
  }

  /** See {@link Member#offer}. */
  public long offer(ByteBuffer payload) {
    return recordResult(queue.enqueue(NamedRuns.UNNAMED, null, payload, null, !pollHasWaited()));
  }

  /**
   * Like {@link #offer(ByteBuffer)}, under {@code name}. The client numbers its requests in
   * advance, so this takes a sequence even if the name is fenced.
   */
  public long offer(OwnedName name, long number, ByteBuffer payload) {
    return recordResult(name.enqueueMessage(number, payload, null, !pollHasWaited()));
  }

  /** Returns a name for {@link #openName}. Throws like {@link Member#openSender}. */
  public OwnedName createName(String name, OwnedName.Listener listener) {
    return queue.getNames().createName(name, listener);
  }

  /** Returns the request's sequence, or the code of a refusal. */
  public long openName(OwnedName name) {
    return queue.getNames().enqueueOpening(name, null);
  }

  /** Returns the request's sequence, or the code of a refusal. */
  public long retireName(OwnedName name) {
    return name.enqueueRetirement(null);
  }

  private boolean pollHasWaited() {
    while (!samples.isEmpty() && samples.getFirst().sequence() <= queue.getAcceptedSequence()) {
      samples.removeFirst();
    }
    nowNanos = clock.getAsLong();
    return !samples.isEmpty() && nowNanos - samples.getFirst().sendNanos() >= MAX_WAIT_NANOS;
  }

  private long recordResult(long result) {
    if (result > 0
        && (samples.isEmpty()
            || nowNanos - samples.getLast().sendNanos() >= SAMPLE_INTERVAL_NANOS)) {
      samples.add(new Sample(result, nowNanos));
    }
    return result;
  }
}
