package org.baton.core.member.lifecycle;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.core.member.delivery.DeliveryQueue;
import org.baton.core.member.delivery.SlotBacklog;
import org.baton.core.member.send.GuardedFuture;
import org.baton.core.member.send.SendQueue;
import org.baton.core.member.send.SharedFuture;
import org.baton.core.platform.Platform;
import org.baton.core.stack.AbandonedThreadError;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.text.ThrowableCopy;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A member's join, leave and termination, with their futures. Thread-safe.
 *
 * <p>Any thread can request termination, and the first request wins. The protocol thread then
 * completes the futures and shuts the platform down, without waiting for the application. The
 * delivery thread releases the blocks, because only it knows when it has stopped reading them.
 */
public final class Lifecycle {
  private static final Logger LOG = PlainTextLogger.getLogger(Lifecycle.class);

  /** Allocated in advance, because it stands for a failure that there was no memory to describe. */
  private static final Termination HEAP_EXHAUSTION =
      new Termination(Termination.Cause.FAILED, "java.lang.OutOfMemoryError: the heap was full");

  private final Peer self;
  private final Platform platform;
  private final SendQueue sendQueue;
  private final DeliveryQueue deliveryQueue;
  private final CompletableFuture<View> joined = new CompletableFuture<>();
  private final CompletableFuture<Void> left = new CompletableFuture<>();
  private final CompletableFuture<Termination> callbacksEnded = new CompletableFuture<>();
  private final CompletableFuture<IllegalStateException> terminated = new CompletableFuture<>();
  private final CompletableFuture<Void> joining = new CompletableFuture<>();
  private final CompletableFuture<View> sharedJoined = forbidWaitInCallback(joined, "whenJoined");
  private final CompletableFuture<Void> sharedLeft = forbidWaitInCallback(left, "leave");
  private final CompletableFuture<Termination> sharedCallbacksEnded =
      forbidWaitInCallback(callbacksEnded, "whenTerminated");
  private final AtomicReference<@Nullable Termination> termination = new AtomicReference<>();
  private final ResumableSteps terminationSteps = new ResumableSteps();

  /** Null until either the protocol thread or another one has begun to tell the application. */
  private final AtomicReference<@Nullable Boolean> isStuckAtTermination = new AtomicReference<>();

  private volatile boolean hasDeliveredFirstView;
  private volatile boolean isShuttingDown;

  public Lifecycle(LocalMember local, SendQueue sendQueue, DeliveryQueue deliveryQueue) {
    this.self = local.self();
    this.platform = local.platform();
    this.sendQueue = sendQueue;
    this.deliveryQueue = deliveryQueue;
  }

  public CompletableFuture<View> whenJoined() {
    return hasDeliveredFirstView ? joined.copy() : sharedJoined;
  }

  /** Completes before the callback of the first view. */
  public CompletableFuture<Void> whenJoining() {
    return joining;
  }

  public CompletableFuture<Void> whenLeft() {
    return sharedLeft;
  }

  public CompletableFuture<Termination> whenCallbacksEnded() {
    return sharedCallbacksEnded;
  }

  private <T> CompletableFuture<T> forbidWaitInCallback(
      CompletableFuture<T> source, String methodName) {
    return new SharedFuture<>(
        source,
        () -> {
          if (platform.getCurrentThreadRole() == Platform.ThreadRole.DELIVERY
              && !callbacksEnded.isDone()) {
            throw GuardedFuture.createDeadlockError(methodName);
          }
        });
  }

  /** Creates a future for a call that can complete only once {@code joinStage} has. */
  public <T> CompletableFuture<T> createFutureAfter(
      CompletableFuture<?> joinStage, String methodName) {
    return new GuardedFuture<>(
        () -> {
          if (platform.getCurrentThreadRole() == Platform.ThreadRole.DELIVERY
              && !joinStage.isDone()
              && !hasDeliveredFirstView
              && termination.get() == null) {
            throw GuardedFuture.createDeadlockError(methodName);
          }
          return null;
        });
  }

  /** Fails {@code result} if it is still incomplete when the member has terminated. */
  public void failOnTermination(CompletableFuture<?> result) {
    runAfterTermination(result::completeExceptionally);
  }

  /** Passes the error for outstanding calls to {@code action}, on the result thread. */
  public void runAfterTermination(Consumer<IllegalStateException> action) {
    var _ = terminated.thenAccept(action);
  }

  /** Returns the cause of the requested termination, or null. */
  public @Nullable Termination getTermination() {
    return termination.get();
  }

  public void beginJoin() {
    sendQueue.open();
    joining.complete(null);
  }

  public void completeJoin(View view) {
    hasDeliveredFirstView = true;
    completeFuture(() -> joined.complete(view));
  }

  /** See {@code StackMember.fail}. */
  public void fail(Throwable failure) {
    if (failure instanceof AbandonedThreadError abandonment) {
      throw abandonment;
    }
    try {
      LOG.error("{}: the protocol thread failed", self, failure);
      failWith(ThrowableCopy.describeChain(failure));
    } catch (OutOfMemoryError _) {
      failWithoutAllocating();
    }
  }

  /** The protocol thread notices the request in its next turn. */
  private void failWithoutAllocating() {
    deliveryQueue.stop(HEAP_EXHAUSTION);
    sendQueue.close();
    termination.compareAndSet(null, HEAP_EXHAUSTION);
  }

  public void onCallbackFailed(Throwable cause) {
    try {
      if (termination.get() != null && !deliveryQueue.isRestored()) {
        // The termination closes the snapshot and the archive that the callback is reading.
        LOG.debug("{}: its termination has interrupted the restore", self, cause);
        return;
      }
      LOG.error("{}: an application callback failed", self, cause);
      failWith("an application callback threw " + ThrowableCopy.describeChain(cause));
    } catch (OutOfMemoryError _) {
      failWithoutAllocating();
    }
  }

  public void failWith(String detail) {
    abort(new Termination(Termination.Cause.FAILED, detail));
  }

  public void close() {
    var cause = new Termination(Termination.Cause.CLOSED, "close() was called");
    abort(cause);
    Termination requested = termination.get();
    if (requested != null && isOrderly(requested)) {
      // A callback that hangs must not keep this future incomplete.
      completeLeave(Objects.requireNonNullElse(deliveryQueue.getReportedCause(), cause));
    }
  }

  private void abort(Termination cause) {
    deliveryQueue.stop(cause);
    requestTermination(cause);
  }

  /** Refuses new sends. From now on, the group ends this member without asking for a rejoin. */
  void beginShutdown() {
    sendQueue.close();

    isShuttingDown = true;
  }

  public boolean isShuttingDown() {
    return isShuttingDown;
  }

  /**
   * Terminates by the protocol's decision, after the queued slots are delivered. After an orderly
   * end, the member first keeps running for as long as its application may need the history.
   */
  public void depart(Termination decided) {
    SlotBacklog backlog = deliveryQueue.getBacklog();
    // A group that has shut down writes nothing more, so its log keeps the queued slots.
    if (isOrderly(decided)
        && (!isShuttingDown || backlog.hasGap())
        && backlog.tryDeferLeave(() -> executeOnProtocolThread(() -> depart(decided)))) {
      return;
    }
    if (isShuttingDown && decided.shouldRejoin()) {
      completeLeave(decided);
    }
    Termination cause =
        isShuttingDown && (decided.shouldRejoin() || decided.cause() == Termination.Cause.LEFT)
            ? DeliveryQueue.createIncompleteShutdown(decided.detail())
            : decided;

    if (termination.get() == null) {
      LOG.info("{} terminates as {}: {}", self, cause.cause(), cause.detail());
    }
    requestTermination(cause);
  }

  /**
   * Tells the application of its removal while the protocol thread is stuck. That thread keeps the
   * address and the data directory until it resumes, so the member cannot rejoin.
   */
  public void departWithoutProtocolThread() {
    if (isStuckAtTermination.compareAndSet(null, true)) {
      var cause =
          new Termination(
              Termination.Cause.EVICTED,
              "its protocol thread is stuck, and the group has removed it; restart the process",
              false);
      LOG.error("{} terminates as {}: {}", self, cause.cause(), cause.detail());
      abort(cause);
      sendQueue.terminate();
      failFutures(cause, createError(cause));
      deliveryQueue.finish(cause, () -> {}, this::onCallbacksEnded);
    }
  }

  private void requestTermination(Termination cause) {
    sendQueue.close();
    if (termination.compareAndSet(null, cause)) {
      platform.getProtocolExecutor().execute(() -> {});
    }
  }

  /**
   * Carries out the requested termination, on the thread that owns the stack. If it throws, as on a
   * full heap, the next call continues.
   *
   * @param stopWork fails the outstanding calls with the given error, before the platform stops
   * @param releaseBlocks runs on the delivery thread, after its last message
   */
  public void terminate(
      Termination cause, Consumer<IllegalStateException> stopWork, Runnable releaseBlocks) {
    IllegalStateException error = createError(cause);
    isStuckAtTermination.compareAndSet(null, false);
    terminationSteps.runRemaining(
        List.of(
            () -> logTermination(cause),
            sendQueue::terminate,
            () -> stopWork.accept(error),
            // The address is free before onTerminated, which may rejoin on it.
            platform::shutDown,
            () -> failFutures(cause, error),
            () -> finishDelivery(cause, releaseBlocks)));
  }

  private void finishDelivery(Termination cause, Runnable releaseBlocks) {
    if (Boolean.TRUE.equals(isStuckAtTermination.get())) {
      var _ = callbacksEnded.thenRun(releaseBlocks);
    } else {
      deliveryQueue.finish(cause, releaseBlocks, this::onCallbacksEnded);
    }
  }

  private void onCallbacksEnded() {
    Termination reported = Objects.requireNonNull(deliveryQueue.getReportedCause());
    completeLeave(reported);
    callbacksEnded.complete(reported);
  }

  private void logTermination(Termination cause) {
    if (cause.equals(HEAP_EXHAUSTION)) {
      LOG.error("{}: the protocol thread failed: {}", self, cause.detail());
    }
    LOG.debug("{} terminates: {}", self, cause);
  }

  private void failFutures(Termination cause, IllegalStateException error) {
    completeFuture(() -> joined.completeExceptionally(error));
    completeFuture(() -> terminated.complete(error));
    if (!isOrderly(cause)) {
      completeFuture(() -> left.completeExceptionally(error));
    }
  }

  private void completeLeave(Termination cause) {
    if (left.isDone()) {
      return;
    }
    if (isOrderly(cause)) {
      completeFuture(() -> left.complete(null));
    } else {
      completeFuture(() -> left.completeExceptionally(createError(cause)));
    }
  }

  private static boolean isOrderly(Termination end) {
    return end.cause() == Termination.Cause.LEFT || end.cause() == Termination.Cause.SHUT_DOWN;
  }

  private IllegalStateException createError(Termination cause) {
    return new IllegalStateException(
        self + " terminated as " + cause.cause() + ": " + cause.detail());
  }

  public void completeFuture(Runnable completion) {
    platform.getResultExecutor().execute(completion);
  }

  public void executeOnProtocolThread(Runnable task) {
    platform.getProtocolExecutor().execute(() -> runGuarded(task));
  }

  /** Runs {@code task} unless termination was requested. Its failure terminates the member. */
  public void runGuarded(Runnable task) {
    if (termination.get() == null) {
      try {
        task.run();
      } catch (Throwable failure) {
        fail(failure);
      }
    }
  }
}
