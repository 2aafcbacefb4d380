package org.baton.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The outbound byte stream of an established connection. Its methods never block. */
interface ByteSink {
  /** Consumes all of {@code parts}, which are direct, and keeps no reference to them. */
  void writeBytes(ByteBuffer... parts) throws IOException;

  /** Writes what must precede the close of the socket. */
  void endStream() throws IOException;
}
