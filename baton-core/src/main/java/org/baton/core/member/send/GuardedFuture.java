package org.baton.core.member.send;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A future that runs a guard on a thread that is about to wait for it, or for a stage that depends
 * on it. The guard prevents a deadlock, or throws.
 */
public sealed class GuardedFuture<T> extends CompletableFuture<T> permits SharedFuture {
  public interface Guard {
    /** Returns a future that completes if the wait turns out to be a deadlock, or null. */
    @Nullable CompletableFuture<String> prepareWait();
  }

  private final Guard guard;

  public GuardedFuture(Guard guard) {
    this.guard = guard;
  }

  public static IllegalStateException createDeadlockError(String methodName) {
    return new IllegalStateException(
        "the thread %s must not wait for the future of %s, which needs that thread to complete"
            .formatted(Thread.currentThread().getName(), methodName));
  }

  @Override
  public T join() {
    CompletableFuture<String> deadlock = runGuard();
    if (deadlock != null) {
      whenDoneOr(deadlock).join();
      throwIfDeadlocked(deadlock);
    }
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    CompletableFuture<String> deadlock = runGuard();
    if (deadlock != null) {
      whenDoneOr(deadlock).get();
      throwIfDeadlocked(deadlock);
    }
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    var _ = runGuard();
    return super.get(timeout, unit);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new GuardedFuture<>(this::runGuard);
  }

  private @Nullable CompletableFuture<String> runGuard() {
    return isDone() ? null : guard.prepareWait();
  }

  private CompletableFuture<?> whenDoneOr(CompletableFuture<String> deadlock) {
    return anyOf(this, deadlock).handle((_, _) -> true);
  }

  /** A stage may meanwhile wait for something other than the guarded future. */
  private void throwIfDeadlocked(CompletableFuture<String> deadlock) {
    if (runGuard() != null) {
      throw new IllegalStateException(deadlock.join());
    }
  }
}
