package org.baton.protocols.multicast;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import org.baton.api.Peer;
import org.baton.protocols.Rosters;

/**
 * Spreads one sender's runs over as many writers as its rate needs. A sender below 2.6 MB/s uses
 * only its preferred writer, so it needs one link and its runs stay in order.
 */
final class WriterSelector {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(50);
  private static final long WINDOW_BYTES_PER_WRITER = 128 << 10;

  /** Longer than it takes to demote a writer that has stopped. */
  private static final long AVOIDANCE_NANOS = SECONDS.toNanos(1);

  private final List<Peer> allWriters;
  private List<Peer> writers;
  private long avoidanceEndNanos;
  private long windowIndex;
  private long windowBytes;
  private long previousWindowBytes;
  private int writerIndex;

  WriterSelector(List<Peer> writers) {
    this.allWriters = writers;
    this.writers = writers;
  }

  void avoidWriter(Peer writer, long nowNanos) {
    List<Peer> others = Rosters.exclude(writers, writer.id());
    writers = others.isEmpty() ? allWriters : others;
    avoidanceEndNanos = nowNanos + AVOIDANCE_NANOS;
  }

  Peer selectWriter(int byteCount, long nowNanos) {
    if (nowNanos >= avoidanceEndNanos) {
      writers = allWriters;
    }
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
