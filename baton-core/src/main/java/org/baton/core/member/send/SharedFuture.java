package org.baton.core.member.send;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A future that many callers get, and that only its source completes. A copy for each caller would
 * stay on the heap until then. The timeouts apply to a copy, which they return.
 */
public final class SharedFuture<T> extends GuardedFuture<T> {
  public SharedFuture(CompletableFuture<T> source, Runnable guard) {
    super(
        () -> {
          guard.run();
          return null;
        });
    var _ =
        source.handle(
            (value, error) ->
                error == null ? super.complete(value) : super.completeExceptionally(error));
  }

  @Override
  public boolean complete(T value) {
    return false;
  }

  @Override
  public boolean completeExceptionally(Throwable error) {
    return false;
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return false;
  }

  @Override
  public CompletableFuture<T> completeAsync(Supplier<? extends T> supplier, Executor executor) {
    return copy().completeAsync(supplier, executor);
  }

  /** Unlike any other stage, {@code anyOf} leaves this future when the copy completes first. */
  @Override
  public CompletableFuture<T> copy() {
    CompletableFuture<T> result = newIncompleteFuture();
    var _ =
        anyOf(this, result)
            .handle(
                (_, error) ->
                    error == null
                        ? isDone() && result.complete(resultNow())
                        : result.completeExceptionally(error));
    return result;
  }

  @Override
  public CompletableFuture<T> orTimeout(long timeout, TimeUnit unit) {
    return copy().orTimeout(timeout, unit);
  }

  @Override
  public CompletableFuture<T> completeOnTimeout(T value, long timeout, TimeUnit unit) {
    return copy().completeOnTimeout(value, timeout, unit);
  }
}
