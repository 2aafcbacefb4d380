package org.baton.simulator.cost;

import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * One direction of a TCP connection. It has one segment on the links at a time, so the connections
 * of a host share its bandwidth evenly. It stops while the receiver's socket buffer is full.
 */
final class Connection {
  static final long SEGMENT_BYTES = 32 << 10;
  static final long SOCKET_BUFFER_BYTES = 2 << 20;

  private record Entry(long byteCount, long queuedNanos, Runnable onTransmitted) {}

  private final Hardware hardware;
  private final Host source;
  private final Host destination;
  private final long maxQueuedBytes;
  private final ArrayDeque<Entry> queue = new ArrayDeque<>();
  private long queuedBytes;
  private long sentBytes;
  private long unreadBytes;
  private boolean busy = true;

  /** The connection carries nothing before {@code establishedNanos}. */
  Connection(
      Hardware hardware,
      Host source,
      Host destination,
      long maxQueuedBytes,
      long establishedNanos) {
    this.hardware = hardware;
    this.source = source;
    this.destination = destination;
    this.maxQueuedBytes = maxQueuedBytes;
    hardware.world.getEvents().scheduleAt(establishedNanos, this::onIdle);
  }

  /** Drops the frame if the queue is full. */
  void sendFrame(long byteCount, Runnable onTransmitted) {
    if (queuedBytes + byteCount <= maxQueuedBytes) {
      queuedBytes += byteCount;
      queue.add(new Entry(byteCount, hardware.world.getNanos(), onTransmitted));
      sendSegment();
    }
  }

  /** Keeps only the frames that the sender's socket buffer holds. */
  void discardQueue() {
    while (queuedBytes - sentBytes > SOCKET_BUFFER_BYTES) {
      queuedBytes -= queue.removeLast().byteCount();
    }
    sentBytes = Math.min(sentBytes, queuedBytes);
  }

  /** The frames in the sender's socket buffer stay. */
  void discardOlderThan(long maxAgeNanos) {
    long offset = -sentBytes;
    for (Iterator<Entry> entries = queue.iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (offset < SOCKET_BUFFER_BYTES) {
        offset += entry.byteCount();
      } else if (hardware.world.getNanos() - entry.queuedNanos() > maxAgeNanos) {
        queuedBytes -= entry.byteCount();
        entries.remove();
      }
    }
  }

  void addUnreadBytes(long change) {
    unreadBytes = Math.max(0, unreadBytes + change);
    sendSegment();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  private void sendSegment() {
    if (!busy && !queue.isEmpty() && unreadBytes < SOCKET_BUFFER_BYTES) {
      long byteCount = Math.min(SEGMENT_BYTES, queuedBytes - sentBytes);
      busy = true;
      sentBytes += byteCount;
      hardware
          .world
          .getEvents()
          .scheduleAt(hardware.reserveLinks(source, destination, byteCount), this::onIdle);
    }
  }

  private void onIdle() {
    while (!queue.isEmpty() && sentBytes >= queue.getFirst().byteCount()) {
      Entry entry = queue.remove();
      queuedBytes -= entry.byteCount();
      sentBytes -= entry.byteCount();
      entry.onTransmitted().run();
    }
    busy = false;
    sendSegment();
  }
}
