package org.baton.socket;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why the server closes a connection. The names are part of the protocol. */
enum ErrorCode {
  UNAUTHORIZED,
  UNSUPPORTED_VERSION,
  WRONG_GROUP,
  BUSY,
  PROTOCOL_VIOLATION;

  private static final Logger LOG = LoggerFactory.getLogger(LocalSocketServer.class);

  /** Logs the error and returns its frame. {@code detail} must not contain the client's text. */
  FrameBuilder reportError(String detail) {
    LOG.warn("Closing a client's connection: {}: {}", this, detail);
    return new FrameBuilder(FrameType.ERROR).putString(name()).putString(detail);
  }
}
