package org.baton.core.member.history;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.baton.core.platform.Platform;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;

/**
 * Runs a source's reads of entries in the background, one at a time and for at most half of the
 * time. That leaves its disk to the syncs. Sending a batch costs about as much as reading it, so it
 * also bounds the protocol thread's part, at any speed of the host. The protocol thread calls it.
 */
final class ExportBudget implements Executor {
  /** Older reads have waited for a hung disk, and their readers have gone to other sources. */
  private static final int MAX_QUEUED_COUNT = 16;

  private final Platform platform;
  private final Executor protocolExecutor;
  private final Timer timer;
  private final ArrayDeque<Runnable> reads = new ArrayDeque<>();
  private boolean isBusy;

  ExportBudget(ModuleContext context, Platform platform, Executor protocolExecutor) {
    this.platform = platform;
    this.protocolExecutor = protocolExecutor;
    timer = new Timer(context, this::startNextRead);
  }

  @Override
  public void execute(Runnable read) {
    reads.add(read);
    if (reads.size() > MAX_QUEUED_COUNT) {
      reads.remove();
    }
    if (!isBusy) {
      startNextRead();
    }
  }

  private void startNextRead() {
    Runnable read = reads.poll();
    isBusy = read != null;
    if (read != null) {
      platform.getBackgroundExecutor().execute(() -> runRead(read));
    }
  }

  private void runRead(Runnable read) {
    long startNanos = platform.nanoTime();
    read.run();
    // A read that spanned a pause of this process does not double that pause.
    long idleNanos =
        Math.min(platform.nanoTime() - startNanos, TimingConfig.DEFAULT.getStallTimeoutNanos());
    protocolExecutor.execute(() -> timer.schedule(idleNanos));
  }
}
