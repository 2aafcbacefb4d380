package org.baton.transport;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network.Priority;
import org.baton.core.platform.Network.Receiver;
import org.baton.core.text.PlainTextLogger;
import org.baton.transport.Counters.Counter;
import org.slf4j.Logger;

/**
 * Holds the receiver's events until Netty has returned. The receiver can then call the network
 * freely, and a thread that never returns from it leaves no channel in an intermediate state.
 */
final class EventQueue {
  private static final Logger LOGGER = PlainTextLogger.getLogger(EventQueue.class);

  private final ArrayDeque<Frame> controlFrames = new ArrayDeque<>();
  private final ArrayDeque<Frame> bulkFrames = new ArrayDeque<>();
  private final ArrayDeque<Consumer<Receiver>> notifications = new ArrayDeque<>();
  private final IoLoop loop;
  private final Counters counters;

  private record Frame(Connection connection, GroupTag tag, ByteBuf content) {}

  EventQueue(IoLoop loop, Counters counters) {
    this.loop = loop;
    this.counters = counters;
  }

  void addFrame(Connection connection, GroupTag tag, ByteBuf content) {
    (connection.priority == Priority.CONTROL ? controlFrames : bulkFrames)
        .add(new Frame(connection, tag, content));
  }

  void addNotification(Consumer<Receiver> notification) {
    notifications.add(notification);
  }

  boolean isEmpty() {
    return controlFrames.isEmpty() && bulkFrames.isEmpty() && notifications.isEmpty();
  }

  /** Stops early if another thread adopts the loop during a call of {@code receiver}. */
  void dispatchTo(Receiver receiver) {
    while (loop.inEventLoop() && !isEmpty()) {
      Frame frame = controlFrames.isEmpty() ? bulkFrames.poll() : controlFrames.poll();
      if (frame != null) {
        dispatchFrame(frame, receiver);
      } else {
        dispatchNotification(notifications.remove(), receiver);
      }
    }
  }

  private void dispatchFrame(Frame frame, Receiver receiver) {
    Connection connection = frame.connection();
    try {
      if (!connection.isAborted()) {
        receiver.onFrame(connection.remote, frame.tag(), frame.content());
      }
    } catch (RuntimeException e) {
      LOGGER.warn("Closing the connection to {}: its frame was rejected", connection.remote, e);
      if (loop.inEventLoop()) {
        counters.add(Counter.RECEIVER_FAILURES, 1);
        connection.abort();
      }
    } finally {
      frame.content().release();
    }
  }

  private void dispatchNotification(Consumer<Receiver> notification, Receiver receiver) {
    try {
      notification.accept(receiver);
    } catch (RuntimeException e) {
      LOGGER.warn("The receiver failed on a connection event", e);
      if (loop.inEventLoop()) {
        counters.add(Counter.RECEIVER_FAILURES, 1);
      }
    }
  }

  void discardAll() {
    controlFrames.addAll(bulkFrames);
    controlFrames.forEach(frame -> frame.content().release());
    controlFrames.clear();
    bulkFrames.clear();
    notifications.clear();
  }
}
