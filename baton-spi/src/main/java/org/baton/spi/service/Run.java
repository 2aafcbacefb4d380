package org.baton.spi.service;

import java.util.Optional;
import org.baton.api.Peer;

/** Messages of this node's members. Only the stack creates runs; their bytes are opaque. */
public interface Run {
  int getMessageCount();

  int getByteCount();

  /**
   * For a repeated run, returns the writer that failed to get it ordered in time, if that is known.
   */
  default Optional<Peer> getOverdueWriter() {
    return Optional.empty();
  }
}
