package org.baton.core.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.core.platform.Platform;

/** Runs one blocking task at a time off the protocol thread, and notices when it hangs. */
public final class DiskQueue {
  static final long HANG_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Platform platform;
  private final Executor protocolExecutor;
  private boolean busy;
  private long startNanos;

  public DiskQueue(Platform platform, Executor protocolExecutor) {
    this.platform = platform;
    this.protocolExecutor = protocolExecutor;
  }

  /** Starts {@code task} on an idle queue. One of the callbacks runs on the protocol thread. */
  public <T> void run(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    if (busy) {
      throw new IllegalStateException("a disk task is already running");
    }
    busy = true;
    startNanos = platform.nanoTime();
    platform
        .getDiskExecutor()
        .execute(
            () -> {
              try {
                finish(onSuccess, task.call());
              } catch (Throwable failure) {
                finish(onFailure, failure);
              }
            });
  }

  boolean isBusy() {
    return busy;
  }

  boolean isHung() {
    return busy && platform.nanoTime() - startNanos > HANG_TIMEOUT_NANOS;
  }

  private <T> void finish(Consumer<T> callback, T result) {
    protocolExecutor.execute(
        () -> {
          busy = false;
          callback.accept(result);
        });
  }
}
