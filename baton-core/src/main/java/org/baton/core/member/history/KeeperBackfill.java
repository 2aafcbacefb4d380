package org.baton.core.member.history;

import java.util.List;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;

/**
 * Copies the slots that a long keeper lacks and a lagging member still needs, so that the history
 * outlasts the keepers that first had it. The creator of a node does so once, so that a majority of
 * the nodes has those slots whoever joins.
 */
final class KeeperBackfill {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  private final MemoryHistory history;
  private final HistoryReader reader;
  private final EntryWorker worker;
  private final Timer timer;
  private final Backoff backoff = new Backoff(TIMING.toleratedPauseNanos());
  private boolean isLongKeeper;
  private boolean isNewKeeper;
  private boolean isCopying;

  KeeperBackfill(
      ModuleContext context, MemoryHistory history, HistoryReader reader, EntryWorker worker) {
    this.history = history;
    this.reader = reader;
    this.worker = worker;
    timer = new Timer(context, this::copyNextBatch);
    reader.disableDecompression();
  }

  void setLongKeeper(boolean value) {
    if (value && !isLongKeeper && !isCopying) {
      timer.schedule(0);
    }
    isLongKeeper = value;
  }

  /** The delay lets the members that keep up consume the slots before this one's admission. */
  void recordNodeCreation() {
    isNewKeeper = true;
    timer.scheduleIfIdle(TIMING.toleratedPauseNanos());
  }

  private void copyNextBatch() {
    MemoryHistory.Hole hole = isLongKeeper || isNewKeeper ? history.findHole().orElse(null) : null;
    isCopying = hole != null;
    if (hole != null) {
      reader.fetchEntries(
          HistoryReader.MEMORY_ONLY,
          new HistoryStart(hole.afterSlot(), 0),
          hole.lastSlot(),
          this::storeEntries,
          _ -> timer.schedule(backoff.recordAttempt(TIMING.getResponseTimeoutNanos())));
    } else {
      isNewKeeper = false;
      reader.discardBatches();
      if (isLongKeeper) {
        // A gap in this member's own stream leaves a new hole.
        timer.schedule(TIMING.getGracePeriodNanos());
      }
    }
  }

  private void storeEntries(List<HistoryEntry> entries) {
    backoff.reset();
    worker.run(
        entries,
        () -> entries.forEach(history::addCopy),
        _ -> {
          entries.forEach(HistoryEntry::release);
          timer.schedule(0);
        });
  }
}
