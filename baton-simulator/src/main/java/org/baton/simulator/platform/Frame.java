package org.baton.simulator.platform;

import org.baton.api.Peer;
import org.baton.core.platform.Network;

/** A frame in transit. Its arrays are immutable. */
public record Frame(
    SimulatedProcess source,
    Peer destination,
    Network.Priority priority,
    byte[] header,
    byte[] body) {
  public int getByteCount() {
    return header.length + body.length;
  }
}
