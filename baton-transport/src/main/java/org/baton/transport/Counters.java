package org.baton.transport;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/** The transport's statistics. The protocol thread writes them, and any thread reads them. */
final class Counters {
  enum Counter {
    FRAMES_SENT,
    BYTES_SENT,
    FRAMES_RECEIVED,
    BYTES_RECEIVED,
    /** Frames that found their queue full. */
    FRAMES_DROPPED,
    /** Queued frames whose peer was down, unreachable or disconnected. */
    FRAMES_DISCARDED,
    /** A gauge. */
    QUEUED_BYTES,
    /** A gauge. */
    OPEN_CONNECTIONS,
    CONNECTIONS_ESTABLISHED,
    CONNECTIONS_LOST,
    CONNECT_FAILURES,
    IDLE_TIMEOUTS,
    /** Inbound handshakes that this member refused. */
    HANDSHAKES_REFUSED,
    /** Those of them that named another group. */
    OTHER_GROUP_HANDSHAKES,
    MALFORMED_FRAMES,
    RECEIVER_FAILURES
  }

  private final AtomicLongArray values = new AtomicLongArray(Counter.values().length);

  void add(Counter counter, long amount) {
    values.setOpaque(counter.ordinal(), values.getPlain(counter.ordinal()) + amount);
  }

  Map<String, Long> toMap() {
    Map<String, Long> snapshot = new LinkedHashMap<>();
    for (Counter counter : Counter.values()) {
      snapshot.put(counter.name().toLowerCase(Locale.ROOT), values.getOpaque(counter.ordinal()));
    }
    return Collections.unmodifiableMap(snapshot);
  }
}
