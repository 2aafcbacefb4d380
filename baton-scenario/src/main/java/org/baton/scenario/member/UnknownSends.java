package org.baton.scenario.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import org.baton.api.MessageId;
import org.baton.api.Resolution;
import org.baton.checker.history.FileHistorySink;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryRecorder;

/** The sends of a member's previous incarnation that had no result when it ended. */
final class UnknownSends {
  /** Bounds the size of the history. A longer range is sampled evenly. */
  private static final int MAX_RESOLVED_COUNT = 10_000;

  private final Queue<MessageId> unresolved = new ArrayDeque<>();

  /** Finds the sends in {@code historyFile}, if the incarnation lived to write it. */
  UnknownSends(Path historyFile) throws IOException {
    if (Files.exists(historyFile)) {
      FileHistorySink.readHistory(historyFile).ifPresent(this::collectSends);
    }
  }

  private void collectSends(History history) {
    var results = new LongSummaryStatistics();
    results.accept(0);
    history.getSends().forEachSend(send -> results.accept(send.result()));
    long acceptedSequence = history.getSends().getAcceptedSequence();
    long step = 1 + (results.getMax() - acceptedSequence) / MAX_RESOLVED_COUNT;
    for (long sequence = acceptedSequence + 1; sequence <= results.getMax(); sequence += step) {
      unresolved.add(new MessageId(history.getId(), sequence));
    }
  }

  /** Records the state of each send. Returns false while their sender is still in the view. */
  boolean resolveSends(HistoryRecorder recorder) {
    while (!unresolved.isEmpty() && recorder.resolve(unresolved.element()) != Resolution.PENDING) {
      unresolved.remove();
    }
    return unresolved.isEmpty();
  }
}
