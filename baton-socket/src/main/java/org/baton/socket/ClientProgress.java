package org.baton.socket;

import java.net.ProtocolException;

/** The last message that a client has consumed, from its {@code CONSUMED} frames. Thread-safe. */
final class ClientProgress {
  /** The index of a client that can no longer report. A queued message then counts as consumed. */
  private static final long UNREPORTED = Long.MAX_VALUE;

  private volatile long queuedIndex;
  private volatile long consumedIndex;

  /** A snapshot can overtake the reports for the replay after a checkpoint. */
  private long minReportedIndex;

  long getConsumedIndex() {
    return consumedIndex;
  }

  /** Called before the client can read the message at {@code index}. */
  void recordQueued(long index) {
    queuedIndex = index;
  }

  /** Called before the client can read the end of a snapshot that ends at {@code index}. */
  synchronized void recordRestore(long index) {
    minReportedIndex = queuedIndex == 0 ? index : minReportedIndex;
    queuedIndex = index;
    consumedIndex = Math.max(consumedIndex, index);
  }

  synchronized void onConsumed(Frame frame) throws ProtocolException {
    long index = frame.getLong();
    frame.requireEnd();
    if (index < minReportedIndex || index > queuedIndex) {
      throw new ProtocolException(
          "CONSUMED has index %d, expected %d to %d"
              .formatted(index, minReportedIndex, queuedIndex));
    }
    minReportedIndex = index;
    consumedIndex = Math.max(consumedIndex, index);
  }

  /** Called when no further report can arrive. */
  synchronized void close() {
    consumedIndex = UNREPORTED;
  }
}
