package org.baton.core.member.history;

import java.util.concurrent.Executor;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.slf4j.Logger;

/** Applies the retention while this member does not archive. Otherwise its archiver does. */
final class HistoryTrimmer {
  private static final Logger LOG = PlainTextLogger.getLogger(HistoryTrimmer.class);

  private final LocalMember local;
  private final HistoryRetention retention;
  private final DiskQueue queue;
  private final Timer timer;
  private boolean isArchiving = true;
  private boolean isTrimming;

  HistoryTrimmer(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      HistoryRetention retention) {
    this.local = local;
    this.retention = retention;
    queue = new DiskQueue(local.platform(), context.require(Clock.SERVICE), protocolExecutor);
    timer = new Timer(context, this::trimHistory);
  }

  void setArchiving(boolean value) {
    boolean wasArchiving = isArchiving;
    isArchiving = value;
    if (wasArchiving && !isTrimming) {
      trimHistory();
    }
  }

  private void trimHistory() {
    isTrimming = !isArchiving;
    if (isTrimming) {
      queue.run(
          () -> {
            // Former archives become history later.
            boolean hasArchives =
                !Archive.listAll(local.platform().getDisk().orElseThrow()).isEmpty();
            return retention.trimHistory(0) > 0 || hasArchives;
          },
          this::onTrimmed,
          cause -> {
            LOG.warn("{} cannot delete old history: {}", local.self(), cause.toString());
            onTrimmed(true);
          });
    }
  }

  private void onTrimmed(boolean hasHistory) {
    isTrimming = hasHistory;
    if (hasHistory) {
      timer.schedule(TimingConfig.DEFAULT.getProgressTimeoutNanos());
    }
  }
}
