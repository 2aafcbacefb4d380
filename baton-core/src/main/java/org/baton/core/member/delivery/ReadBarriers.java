package org.baton.core.member.delivery;

import java.util.Deque;
import java.util.LinkedList;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Member;
import org.baton.api.ReadBarrierException;
import org.baton.api.Refusal;
import org.baton.core.member.send.BarrierSequence;
import org.baton.core.member.send.GuardedFuture;
import org.baton.core.member.send.SharedFuture;
import org.baton.core.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link Member#readBarrier}. The majority lease only ends a wait: no barrier completes
 * without a decided slot. Thread-safe.
 */
public final class ReadBarriers {
  /** The calls that share one barrier. */
  private record Batch(long sequence, CompletableFuture<Long> result, SharedFuture<Long> shared) {}

  private final Platform platform;
  private final BarrierSequence sequences;
  private final DeliveryQueue deliveryQueue;

  @SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses all its elements.
  private final Deque<Batch> batches = new LinkedList<>();

  private boolean hasJoined;
  private boolean hasMajority;
  private @Nullable String terminationDetail;

  public ReadBarriers(Platform platform, BarrierSequence sequences, DeliveryQueue deliveryQueue) {
    this.platform = platform;
    this.sequences = sequences;
    this.deliveryQueue = deliveryQueue;
  }

  public synchronized CompletableFuture<Long> requestRead() {
    ReadBarrierException refusal = findRefusal();
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    long sequence = sequences.requestBarrier();
    if (batches.isEmpty() || batches.getLast().sequence() < sequence) {
      var result = new CompletableFuture<Long>();
      batches.add(new Batch(sequence, result, new SharedFuture<>(result, this::preventDeadlock)));
    }
    return batches.getLast().shared();
  }

  public synchronized void markJoined() {
    hasJoined = true;
  }

  public synchronized void markTerminated(String detail) {
    terminationDetail = detail;
    failBatchesIfRefused();
  }

  synchronized void setMajority(boolean value) {
    hasMajority = value;
    failBatchesIfRefused();
  }

  /** No slot after {@code slotIndex} was decided before a call that has {@code sequence}. */
  void confirmUpTo(long sequence, long slotIndex) {
    sequences.confirmUpTo(sequence);
    deliveryQueue.runAfterSlot(slotIndex, lastIndex -> completeBatches(sequence, lastIndex));
  }

  private synchronized void completeBatches(long sequence, long lastIndex) {
    while (!batches.isEmpty() && batches.element().sequence() <= sequence) {
      CompletableFuture<Long> result = batches.element().result();
      platform.getResultExecutor().execute(() -> result.complete(lastIndex));
      batches.remove();
    }
  }

  private void failBatchesIfRefused() {
    ReadBarrierException refusal = batches.isEmpty() ? null : findRefusal();
    while (refusal != null && !batches.isEmpty()) {
      CompletableFuture<Long> result = batches.element().result();
      platform.getResultExecutor().execute(() -> result.completeExceptionally(refusal));
      batches.remove();
    }
  }

  private @Nullable ReadBarrierException findRefusal() {
    if (terminationDetail != null) {
      return new ReadBarrierException(Refusal.TERMINATED, terminationDetail);
    }
    if (!hasJoined) {
      return new ReadBarrierException(
          Refusal.NOT_JOINED, "the member has not received a view that contains it");
    }
    return hasMajority
        ? null
        : new ReadBarrierException(
            Refusal.NO_MAJORITY, "the member cannot reach a majority of its view");
  }

  private void preventDeadlock() {
    Platform.ThreadRole role = platform.getCurrentThreadRole();
    if (role == Platform.ThreadRole.DELIVERY || role == Platform.ThreadRole.RESULT) {
      throw GuardedFuture.createDeadlockError("readBarrier");
    }
  }
}
