package org.baton.core.system;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.Service;
import org.baton.spi.service.Transport;

/**
 * Control messages between one node and all others. In a large group they pass through relays, so
 * that the one node needs no link to each of the others. Delivery is best-effort.
 */
public interface RelayedTransport {
  Service<RelayedTransport, Transport.Receiver, Service.None> SERVICE =
      Service.of(RelayedTransport.class, Transport.Receiver.class, Service.None.class);

  /** Like {@link Transport#send}. The receiver sees the original source, and never a relay. */
  void send(List<Peer> destinations, Listener<Transport.Receiver> listener, byte[] message);
}
