package org.baton.protocols.multicast;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import org.baton.api.Peer;

/**
 * Spreads one sender's runs over as many writers as its rate needs. A sender below 2.6 MB/s uses
 * only its preferred writer, so it needs one link and its runs stay in order.
 */
final class WriterSelector {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(50);
  private static final long WINDOW_BYTES_PER_WRITER = 128 << 10;

  private final List<Peer> writers;
  private long windowIndex;
  private long windowBytes;
  private long previousWindowBytes;
  private int writerIndex;

  WriterSelector(List<Peer> writers) {
    this.writers = writers;
  }

  Peer selectWriter(int byteCount, long nowNanos) {
    long currentIndex = nowNanos / WINDOW_NANOS;
    if (currentIndex != windowIndex) {
      previousWindowBytes = currentIndex == windowIndex + 1 ? windowBytes : 0;
      windowBytes = 0;
      windowIndex = currentIndex;
    }
    long neededCount = 1 + Math.max(windowBytes, previousWindowBytes) / WINDOW_BYTES_PER_WRITER;
    windowBytes += byteCount;
    writerIndex = (writerIndex + 1) % (int) Math.min(neededCount, writers.size());
    return writers.get(writerIndex);
  }
}
