package org.baton.core.block;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import org.baton.api.Peer;
import org.baton.spi.service.BlockId;

/**
 * Spaces the copies of one block to one requester. A repeated request usually means that the last
 * copy is still queued on a slow link, and another would only delay it and everything after it.
 */
final class RepairLimiter {
  private static final long INTERVAL_NANOS_PER_BYTE = 1000;
  private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(1);

  private record Key(long requesterId, BlockId blockId) {}

  private record Copy(long sentNanos, long intervalNanos) {}

  private final LinkedHashMap<Key, Copy> copies = new LinkedHashMap<>();

  /** Returns true if {@code block} may be sent now. The interval doubles with each copy. */
  boolean tryRecordCopy(Peer requester, Block block, long nowNanos) {
    while (!copies.isEmpty()
        && nowNanos - copies.firstEntry().getValue().sentNanos() > 2 * MAX_INTERVAL_NANOS) {
      copies.pollFirstEntry();
    }
    Key key = new Key(requester.id(), block.getId());
    Copy last = copies.get(key);
    if (last != null && nowNanos - last.sentNanos() < last.intervalNanos()) {
      return false;
    }
    long intervalNanos =
        last == null ? block.getByteCount() * INTERVAL_NANOS_PER_BYTE : 2 * last.intervalNanos();
    copies.putLast(key, new Copy(nowNanos, Math.min(intervalNanos, MAX_INTERVAL_NANOS)));
    return true;
  }
}
