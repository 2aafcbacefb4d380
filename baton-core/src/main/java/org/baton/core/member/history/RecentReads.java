package org.baton.core.member.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.List;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;

/** The last replies from the disk, for the subscribers that follow their first reader. */
final class RecentReads {
  private record Read(Generation generation, ByteBuf reply, long expiryNanos) {}

  private final ArrayDeque<Read> reads = new ArrayDeque<>();
  private long capacityBytes;

  /** Retains {@code reply}, which is a whole {@link EntryBatch}, and must not change. */
  void addReply(Generation generation, ByteBuf reply, long expiryNanos, long maxBytes) {
    reads.add(new Read(generation, reply.retainedDuplicate(), expiryNanos));
    capacityBytes += reply.capacity();
    while (capacityBytes > maxBytes) {
      removeOldestRead();
    }
  }

  void removeExpiredReads(long nowNanos) {
    while (!reads.isEmpty() && nowNanos - reads.element().expiryNanos() >= 0) {
      removeOldestRead();
    }
  }

  void clear() {
    while (!reads.isEmpty()) {
      removeOldestRead();
    }
  }

  /**
   * Returns the parts of a reply from the start of {@code range}, or none. It ends where a read
   * has, so the next request matches the next read. The caller releases them.
   */
  List<ByteBuf> retainReply(HistoryCursor.Range range) {
    HistoryStart start = range.getStart();
    for (Read read : reads.reversed()) {
      ArchivePosition end = EntryBatch.peekEnd(read.reply());
      if (read.generation().equals(range.generation())
          && start.skips(EntryBatch.peekStart(read.reply()))
          && !start.skips(end)
          && end.slotIndex() <= range.lastSlot()) {
        ByteBuf header = Unpooled.buffer();
        return List.of(header, EntryBatch.sliceEntries(read.reply(), start, header).retain());
      }
    }
    return List.of();
  }

  private void removeOldestRead() {
    ByteBuf reply = reads.remove().reply();
    capacityBytes -= reply.capacity();
    reply.release();
  }
}
