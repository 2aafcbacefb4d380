package org.baton.simulator.cluster;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.Restart;
import org.baton.api.Snapshot;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryRecorder;
import org.baton.checker.history.MemoryHistorySink;

/**
 * Records what follows a saved state: the callbacks of a subscriber, or those of a joiner until it
 * has replayed the history. The checker compares them with the members'.
 */
final class SimulatedReader {
  /**
   * A snapshot that an application took in the callback for the message at {@code position}.
   *
   * @param isAbandoned the group has since returned to an earlier backup
   */
  record SavedState(MessagePosition position, byte[] bytes, boolean isAbandoned) {}

  private final MemoryHistorySink sink = new MemoryHistorySink();
  private final Application callbacks;
  private long lastIndex;
  private boolean isAbandoned;

  SimulatedReader(Cluster cluster, int readerIndex, SavedState start) {
    isAbandoned = start.isAbandoned();
    var recorder = new HistoryRecorder(readerIndex, sink, cluster.getWorld()::getNanos);
    callbacks =
        recorder.wrap(
            new Application() {
              @Override
              public void onMessage(Message message) {
                lastIndex = message.index();
                cluster.getTotals().add("readers", "messages", 1);
              }

              @Override
              public void onRestart(Restart restart) {
                isAbandoned |= cluster.getReaders().isAbandoned(restart.generation());
              }

              @Override
              public Snapshot takeSnapshot() {
                byte[] state = SimulatedApplication.createState(cluster, lastIndex);
                return output -> output.write(state);
              }

              @Override
              public void restore(long index, InputStream snapshot) {
                lastIndex = index;
              }
            });
    restoreState(callbacks, start.position().index(), start.bytes());
  }

  static byte[] saveState(Application application) {
    var bytes = new ByteArrayOutputStream();
    try {
      application.takeSnapshot().writeTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static void restoreState(Application application, long index, byte[] bytes) {
    try {
      application.restore(index, new ByteArrayInputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Application getCallbacks() {
    return callbacks;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Tells whether it has a callback of a history that no check sees. */
  boolean isAbandoned() {
    return isAbandoned;
  }

  History readHistory() {
    return sink.readHistory();
  }
}
