package org.baton.core.member.history;

import java.io.IOException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.core.platform.Platform;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * Works on lists of entries in the background. It owns a list meanwhile, because the executors drop
 * their tasks when the member terminates.
 */
final class EntryWorker {
  private static final Logger LOG = PlainTextLogger.getLogger(EntryWorker.class);

  /** Reads the entries, or adds some. */
  @FunctionalInterface
  interface Task {
    void run() throws IOException;
  }

  private final Executor backgroundExecutor;
  private final Executor protocolExecutor;

  /** The lists that wait for either executor. */
  private final Set<List<HistoryEntry>> waitingLists =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean closed;

  EntryWorker(Platform platform, Executor protocolExecutor) {
    this.backgroundExecutor = platform.getBackgroundExecutor();
    this.protocolExecutor = protocolExecutor;
  }

  /**
   * {@code onFinished} takes over {@code entries} on the protocol thread, even if {@code task}
   * fails.
   */
  void run(List<HistoryEntry> entries, Task task, Consumer<List<HistoryEntry>> onFinished) {
    handOver(
        entries,
        backgroundExecutor,
        () -> {
          try {
            task.run();
          } catch (IOException | RuntimeException | OutOfMemoryError e) {
            LOG.warn("cannot process entries of the history", e);
          }
          handOver(entries, protocolExecutor, () -> onFinished.accept(entries));
        });
  }

  synchronized void close() {
    closed = true;
    waitingLists.forEach(entries -> entries.forEach(HistoryEntry::release));
    waitingLists.clear();
  }

  private void handOver(List<HistoryEntry> entries, Executor executor, Runnable step) {
    synchronized (this) {
      waitingLists.add(entries);
      if (closed) {
        close();
      }
    }
    executor.execute(
        () -> {
          if (claim(entries)) {
            step.run();
          }
        });
  }

  private synchronized boolean claim(List<HistoryEntry> entries) {
    return waitingLists.remove(entries);
  }
}
