package org.baton.core.member.transfer;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.baton.core.platform.Platform;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;

/**
 * Runs a source's reads in the background, one at a time and for at most half of the time. That
 * leaves its disk to the syncs. Sending a batch costs about as much as reading it, so it also
 * bounds the protocol thread's part, at any speed of the host. The protocol thread calls it.
 */
public final class ExportBudget {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;
  private static final int MAX_PENDING_COUNT = 3;

  private record Read(Runnable task, long queuedNanos) {}

  private final Platform platform;
  private final Executor protocolExecutor;
  private final Timer timer;

  /** Includes the running read. */
  private final ArrayDeque<Read> pendingReads = new ArrayDeque<>();

  private boolean isBusy;

  public ExportBudget(ModuleContext context, Platform platform, Executor protocolExecutor) {
    this.platform = platform;
    this.protocolExecutor = protocolExecutor;
    timer = new Timer(context, this::startNextRead);
  }

  /**
   * Returns the executor for one more read, unless the queue is full or slow. A queue that outlasts
   * the timeout of a download would fail all downloads, and their retries would keep it that long.
   */
  public Optional<Executor> findExecutor() {
    Read oldest = pendingReads.peek();
    boolean isSlow =
        oldest != null && platform.nanoTime() - oldest.queuedNanos > TIMING.toleratedPauseNanos();
    return isSlow || pendingReads.size() >= MAX_PENDING_COUNT
        ? Optional.empty()
        : Optional.of(this::addRead);
  }

  private void addRead(Runnable task) {
    pendingReads.add(new Read(task, platform.nanoTime()));
    if (!isBusy) {
      startNextRead();
    }
  }

  private void startNextRead() {
    Read read = pendingReads.peek();
    isBusy = read != null;
    if (read != null) {
      platform.getBackgroundExecutor().execute(() -> runRead(read.task));
    }
  }

  private void runRead(Runnable task) {
    long startNanos = platform.nanoTime();
    task.run();
    // A read that spanned a pause of this process does not double that pause.
    long idleNanos = Math.min(platform.nanoTime() - startNanos, TIMING.getStallTimeoutNanos());
    protocolExecutor.execute(
        () -> {
          pendingReads.remove();
          timer.schedule(idleNanos);
        });
  }
}
