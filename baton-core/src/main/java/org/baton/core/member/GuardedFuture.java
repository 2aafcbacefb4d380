package org.baton.core.member;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future that runs a guard on a thread that is about to wait for it, or for a stage that depends
 * on it. The guard prevents a deadlock, or throws.
 */
final class GuardedFuture<T> extends CompletableFuture<T> {
  private final Runnable guard;

  GuardedFuture(Runnable guard) {
    this.guard = guard;
  }

  /** Returns a future with the outcome of {@code source}. */
  static <T> CompletableFuture<T> copyOf(CompletableFuture<T> source, Runnable guard) {
    var copy = new GuardedFuture<T>(guard);
    var _ =
        source.handle(
            (value, error) ->
                error == null ? copy.complete(value) : copy.completeExceptionally(error));
    return copy;
  }

  static IllegalStateException createDeadlockError(String methodName) {
    return new IllegalStateException(
        "the thread %s must not wait for the future of %s, which needs that thread to complete"
            .formatted(Thread.currentThread().getName(), methodName));
  }

  @Override
  public T join() {
    runGuard();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    runGuard();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    runGuard();
    return super.get(timeout, unit);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new GuardedFuture<>(this::runGuard);
  }

  private void runGuard() {
    if (!isDone()) {
      guard.run();
    }
  }
}
