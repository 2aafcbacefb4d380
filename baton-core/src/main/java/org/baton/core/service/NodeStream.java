package org.baton.core.service;

import org.baton.spi.Service;

/** The way from the node side to the node's members. */
public interface NodeStream {
  Service<NodeStream, Service.None, Service.None> SERVICE =
      Service.of(NodeStream.class, Service.None.class, Service.None.class);

  /** The members receive {@code record} once the node side is idle. */
  void publish(StreamRecord record);
}
