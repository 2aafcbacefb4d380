package org.baton.spi.service;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.Service;

/**
 * Small control messages between members, which never wait behind blocks. A message may be lost,
 * duplicated or reordered. Most modules use this service through {@link Channel}.
 */
public interface Transport {
  Service<Transport, Receiver, Events> SERVICE =
      Service.of(Transport.class, Receiver.class, Events.class);

  int MAX_MESSAGE_BYTES = 1 << 20;

  /** Replies with {@code message} to {@code listener} on each destination, which may be self. */
  void send(List<Peer> destinations, Listener<Receiver> listener, byte[] message);

  /**
   * Returns the {@link Clock} time of the last frame of any kind from {@code peer}, or a large
   * negative time if there was none. The value survives swaps.
   */
  long getLastHeardNanos(Peer peer);

  /** The replies. */
  interface Receiver {
    void onMessage(Peer source, byte[] message);
  }

  /** The notifications. */
  interface Events {
    /** The peer's address refused a connection, or belongs to another incarnation. */
    void onPeerDown(Peer peer);
  }
}
