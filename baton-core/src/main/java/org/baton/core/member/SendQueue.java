package org.baton.core.member;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.baton.api.Member;
import org.baton.api.MessageId;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.core.block.SealedRun;
import org.jspecify.annotations.Nullable;

/** Numbers this member's messages, and holds them until the protocol thread takes them in runs. */
final class SendQueue {
  private record PendingResult(MessageId id, CompletableFuture<SendResult> future) {}

  private final long senderId;
  private final int capacityBytes;
  private final LongSupplier clock;
  private final Executor resultExecutor;
  private final Runnable wakeConsumer;
  private final QueueDelayLimit delay;
  private final RunBuffer runs;
  private final ArrayDeque<PendingResult> pendingResults = new ArrayDeque<>();
  private final long[] refusalCounts = new long[Refusal.values().length];

  private long unacceptedBytes;
  private long lastSequence;
  private volatile long acceptedSequence;
  private boolean consumerIdle = true;
  private boolean opened;
  private boolean closed;
  private boolean hasMajority = true;

  /** {@code wakeConsumer} runs after the first send that follows an empty {@link #pollRun}. */
  SendQueue(
      long senderId,
      int capacityBytes,
      LongSupplier clock,
      Executor resultExecutor,
      Runnable wakeConsumer) {
    this.senderId = senderId;
    this.capacityBytes = capacityBytes;
    this.clock = clock;
    this.runs = new RunBuffer(clock.getAsLong());
    this.delay = new QueueDelayLimit(clock);
    this.resultExecutor = resultExecutor;
    this.wakeConsumer = wakeConsumer;
  }

  long offer(ByteBuffer payload) {
    return enqueue(payload, null);
  }

  CompletableFuture<SendResult> multicast(ByteBuffer payload) {
    CompletableFuture<SendResult> future = new CompletableFuture<>();
    long result = enqueue(payload, future);
    if (result < 0) {
      future.complete(new SendResult.Refused(Refusal.fromCode(result)));
    }
    return future;
  }

  private long enqueue(ByteBuffer payload, @Nullable CompletableFuture<SendResult> future) {
    int length = payload.remaining();
    long sequence;
    boolean wasIdle;
    synchronized (this) {
      Refusal refusal = findRefusal(length);
      if (refusal != null) {
        refusalCounts[refusal.ordinal()]++;
        return refusal.code();
      }
      runs.appendMessage(payload);
      sequence = lastSequence + 1;
      if (future != null) {
        pendingResults.add(new PendingResult(new MessageId(senderId, sequence), future));
      }
      lastSequence = sequence;
      delay.recordQueued(sequence);
      unacceptedBytes += SealedRun.LENGTH_BYTES + length;
      wasIdle = consumerIdle;
      consumerIdle = false;
    }
    if (wasIdle) {
      wakeConsumer.run();
    }
    return sequence;
  }

  private @Nullable Refusal findRefusal(int payloadBytes) {
    if (payloadBytes > Member.MAX_MESSAGE_BYTES) {
      return Refusal.TOO_LARGE;
    }
    if (closed) {
      return Refusal.TERMINATED;
    }
    if (!opened) {
      return Refusal.NOT_JOINED;
    }
    if (!hasMajority) {
      return Refusal.NO_MAJORITY;
    }
    boolean fits = unacceptedBytes + SealedRun.LENGTH_BYTES + payloadBytes <= capacityBytes;
    return fits && delay.tryAdmit(lastSequence + 1) ? null : Refusal.BACKPRESSURE;
  }

  synchronized boolean awaitCapacity(int payloadBytes, Duration timeout)
      throws InterruptedException {
    long remainingNanos = NANOSECONDS.convert(timeout);
    long deadlineNanos = clock.getAsLong() + remainingNanos;
    while (findRefusal(payloadBytes) == Refusal.BACKPRESSURE) {
      if (remainingNanos <= 0) {
        return false;
      }
      NANOSECONDS.timedWait(this, remainingNanos);
      remainingNanos = deadlineNanos - clock.getAsLong();
    }
    return true;
  }

  /** See {@link ApplicationPort#pollRun}. */
  synchronized @Nullable SealedRun pollRun(int maxBytes) {
    SealedRun run = runs.pollRun(maxBytes);
    consumerIdle |= run == null;
    return run;
  }

  synchronized void acceptUpTo(long sequence) {
    acceptedSequence = Math.max(acceptedSequence, sequence);
    unacceptedBytes -= runs.releaseRuns(sequence);
    runs.trimFreeChunks(clock.getAsLong());
    delay.recordAccepted(acceptedSequence);
    completeResults(sequence, SendResult.Accepted::new);
    notifyAll();
  }

  /** Closes the queue, and reports every message that is not accepted as unknown. */
  synchronized void terminate() {
    close();
    runs.discardAll();
    completeResults(lastSequence, SendResult.Unknown::new);
  }

  private void completeResults(long sequence, Function<MessageId, SendResult> createResult) {
    List<PendingResult> batch = new ArrayList<>();
    while (!pendingResults.isEmpty() && pendingResults.getFirst().id().sequence() <= sequence) {
      batch.add(pendingResults.removeFirst());
    }
    if (!batch.isEmpty()) {
      resultExecutor.execute(
          () -> batch.forEach(it -> it.future().complete(createResult.apply(it.id()))));
    }
  }

  synchronized void open() {
    opened = true;
  }

  /** Refuses new sends. Earlier ones can still be taken and accepted. */
  synchronized void close() {
    closed = true;
    notifyAll();
  }

  synchronized void setMajority(boolean value) {
    hasMajority = value;
    notifyAll();
  }

  synchronized boolean isFullyAccepted() {
    return acceptedSequence == lastSequence;
  }

  /** Takes no lock, so the value may be slightly out of date. */
  long peekLastSequence() {
    return lastSequence;
  }

  synchronized long getRefusalCount(Refusal reason) {
    return refusalCounts[reason.ordinal()];
  }

  long getAcceptedSequence() {
    return acceptedSequence;
  }
}
