package org.baton.core.system;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Service;

/** Opens links in advance, so that no swap, repair or failover waits for a TLS handshake. */
public interface Links {
  Service<Links, Service.None, Service.None> SERVICE =
      Service.of(Links.class, Service.None.class, Service.None.class);

  /** What a set of links carries. Links open in this order. */
  enum Purpose {
    BLOCKS,
    SLOTS,
    REPAIRS,
    TRIAL_BLOCKS
  }

  /** Replaces the peers of {@code purpose}. Each of them must name this node too. */
  void keepConnected(Purpose purpose, List<Peer> peers);
}
