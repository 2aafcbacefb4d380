package org.baton.core.storage.segment;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.core.platform.Platform;
import org.baton.spi.service.Clock;

/** Runs one blocking task at a time off the protocol thread, and notices when it hangs. */
public final class DiskQueue {
  public static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  private final Platform platform;
  private final Clock clock;
  private final Executor protocolExecutor;
  private boolean busy;
  private long progressNanos;
  private volatile boolean progressed;

  /** Doubles after each task that timed out but ended, so that a slow disk stops looking hung. */
  private long timeoutFactor = 1;

  private long nextTimeoutFactor = 1;

  /** Timeouts use {@code clock}, which leaves out a pause of the whole process. */
  public DiskQueue(Platform platform, Clock clock, Executor protocolExecutor) {
    this.clock = clock;
    this.platform = platform;
    this.protocolExecutor = protocolExecutor;
  }

  /** Starts {@code task} on an idle queue. One of the callbacks runs on the protocol thread. */
  public <T> void run(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    if (busy) {
      throw new IllegalStateException("a disk task is already running");
    }
    busy = true;
    timeoutFactor = nextTimeoutFactor;
    nextTimeoutFactor = 1;
    progressNanos = clock.getNanos();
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

  public boolean isBusy() {
    return busy;
  }

  /** Restarts the timeout of a long task. Thread-safe. */
  public void recordProgress() {
    progressed = true;
  }

  public boolean isHung(Duration timeout) {
    if (progressed) {
      progressed = false;
      progressNanos = clock.getNanos();
    }
    long waitNanos = busy ? clock.getNanos() - progressNanos : 0;
    boolean isHung = waitNanos > timeoutFactor * timeout.toNanos();
    if (waitNanos > timeout.toNanos()) {
      nextTimeoutFactor = Math.max(nextTimeoutFactor, isHung ? 2 * timeoutFactor : timeoutFactor);
    }
    return isHung;
  }

  private <T> void finish(Consumer<T> callback, T result) {
    protocolExecutor.execute(
        () -> {
          busy = false;
          callback.accept(result);
        });
  }
}
