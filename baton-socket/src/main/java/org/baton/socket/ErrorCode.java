package org.baton.socket;

import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/** Why the server closes a connection. The names are part of the protocol. */
enum ErrorCode {
  UNAUTHORIZED,
  UNSUPPORTED_VERSION,
  WRONG_GROUP,
  BUSY,
  INVALID_ARGUMENT,
  PROTOCOL_VIOLATION;

  private static final Logger LOG = PlainTextLogger.getLogger(LocalSocketServer.class);

  /** Logs the error and returns its frame. {@code detail} must not contain the client's text. */
  FrameBuilder reportError(String detail) {
    LOG.warn("Closing a client's connection: {}: {}", this, detail);
    return new FrameBuilder(FrameType.ERROR).putString(name()).putString(detail);
  }
}
