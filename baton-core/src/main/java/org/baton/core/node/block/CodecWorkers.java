package org.baton.core.node.block;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.baton.core.platform.Platform;
import org.baton.spi.service.Timer;

/** A store's access to {@link Platform#getCodecExecutor}. */
final class CodecWorkers {
  private final Platform platform;
  private final boolean isEnabled;

  /** Unless {@code isEnabled}, every task runs on the calling thread. */
  CodecWorkers(Platform platform, boolean isEnabled) {
    this.platform = platform;
    this.isEnabled = isEnabled;
  }

  Executor getExecutor(int byteCount) {
    return isEnabled ? platform.getCodecExecutor(byteCount) : Runnable::run;
  }

  /** Fires {@code timer} once {@code task} is done. No other result wakes the protocol thread. */
  void fireWhenDone(CompletableFuture<?> task, Timer timer) {
    var _ = task.whenCompleteAsync((_, _) -> timer.schedule(0), platform.getProtocolExecutor());
  }
}
