package org.baton.core.member.lifecycle;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls into the protocol thread that have a result. Termination fails the unanswered ones. */
public final class PendingCalls {
  private final Executor protocolExecutor;
  private final Queue<CompletableFuture<?>> results = new ConcurrentLinkedQueue<>();
  private volatile @Nullable IllegalStateException terminationError;

  public PendingCalls(Executor protocolExecutor) {
    this.protocolExecutor = protocolExecutor;
  }

  /** Runs {@code call} on the protocol thread, and passes it the consumer of its result. */
  public <T> CompletableFuture<T> submitCall(Consumer<Consumer<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    results.removeIf(CompletableFuture::isDone);
    results.add(result);
    IllegalStateException error = terminationError;
    if (error == null) {
      protocolExecutor.execute(() -> call.accept(result::complete));
    } else {
      result.completeExceptionally(error);
    }
    return result;
  }

  /** Also fails every later call. */
  public void failCalls(IllegalStateException error) {
    terminationError = error;
    results.forEach(result -> result.completeExceptionally(error));
  }
}
