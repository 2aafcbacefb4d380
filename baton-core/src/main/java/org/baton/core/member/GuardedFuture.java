package org.baton.core.member;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future that runs a guard on a thread that is about to wait for it, or for a stage that depends
 * on it. The guard prevents a deadlock, or throws.
 */
sealed class GuardedFuture<T> extends CompletableFuture<T> permits SharedFuture {
  private final Runnable guard;

  GuardedFuture(Runnable guard) {
    this.guard = guard;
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
