package org.baton.socket;

import static java.net.StandardSocketOptions.SO_SNDBUF;

import java.io.IOException;
import java.nio.channels.NetworkChannel;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * The size of a socket's send buffer. A blocked write resumes only when the client has read most of
 * that buffer, so its size is the step in which a slow client lets delivery advance. Thread-safe.
 */
final class SocketBuffer {
  private static final Logger LOG = PlainTextLogger.getLogger(SocketBuffer.class);

  /** Linux doubles the requested size, which is then about its default. */
  private static final int MAX_BYTES = 128 << 10;

  private final NetworkChannel channel;
  private int sizeBytes;
  private boolean isMaximized;

  SocketBuffer(NetworkChannel channel) {
    this.channel = channel;
  }

  /** Rounds {@code byteCount} down to a power of two, so that few calls change the size. */
  synchronized void resize(long byteCount) {
    int newSizeBytes = Integer.highestOneBit((int) Math.min(byteCount, MAX_BYTES));
    if (!isMaximized && newSizeBytes != sizeBytes) {
      sizeBytes = newSizeBytes;
      try {
        channel.setOption(SO_SNDBUF, newSizeBytes);
      } catch (IOException e) {
        LOG.debug("Cannot set SO_SNDBUF to {}", newSizeBytes, e);
      }
    }
  }

  /** Lets the socket take the last frames without a read. Later calls have no effect. */
  synchronized void maximize() {
    resize(MAX_BYTES);
    isMaximized = true;
  }
}
