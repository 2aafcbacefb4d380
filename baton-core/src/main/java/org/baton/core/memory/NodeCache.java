package org.baton.core.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A ring in the node's memory, through which one member passes byte strings to the others. Any
 * member may overwrite any part at any time, so a reader takes a copy and verifies it. Nobody holds
 * a pin or a lock. The ring's memory is allocated as it is first written, so methods block.
 */
public final class NodeCache {
  public static final int CAPACITY_BYTES = 64 << 20;
  private static final int PAGE_BYTES = 64 << 10;
  private static final int PAGE_COUNT = CAPACITY_BYTES / PAGE_BYTES;
  private static final int BODY_BYTES = PAGE_BYTES - Layout.ENTRY_HEADER_BYTES;

  /** A byte string. {@code offset} counts the bodies of the pages, and does not wrap. */
  public record Range(long offset, int byteCount, int checksum) {}

  private final NodeRegion region;
  private long nextPage;

  NodeCache(NodeRegion region) {
    this.region = region;
  }

  /**
   * Replaces the oldest content, and returns the range of each of {@code parts}. Returns null if
   * they exceed half of the ring, or the host has no memory for it. One thread at a time calls it.
   */
  public @Nullable List<Range> tryWrite(List<ByteBuffer> parts) {
    List<Range> ranges = new ArrayList<>();
    long offset = nextPage * BODY_BYTES;
    for (ByteBuffer part : parts) {
      ranges.add(new Range(offset, part.remaining(), computeChecksum(part.duplicate())));
      offset += part.remaining();
    }
    if (offset - nextPage * BODY_BYTES > CAPACITY_BYTES / 2) {
      return null;
    }
    ByteBuf source = Unpooled.wrappedBuffer(parts.toArray(ByteBuffer[]::new));
    for (; source.isReadable(); nextPage++) {
      if (nextPage < PAGE_COUNT && !region.allocate(getAddress(nextPage), PAGE_BYTES)) {
        return null;
      }
      region.writeEntry(
          getAddress(nextPage),
          0,
          BODY_BYTES,
          body -> source.readBytes(body.limit(Math.min(BODY_BYTES, source.readableBytes()))));
    }
    return ranges;
  }

  /** Tells whether {@code range} would outlast this view's next {@code byteCount} bytes. */
  public boolean outlastsWrite(Range range, long byteCount) {
    return nextPage + Math.ceilDiv(byteCount, BODY_BYTES) - range.offset() / BODY_BYTES
        <= PAGE_COUNT;
  }

  /**
   * Fills the empty {@code target}, and returns false if {@code range} was overwritten.
   * Thread-safe.
   */
  public boolean tryRead(Range range, ByteBuf target) {
    long end = range.offset() + range.byteCount();
    for (long page = range.offset() / BODY_BYTES; page * BODY_BYTES < end; page++) {
      long start = page * BODY_BYTES;
      target.writeBytes(
          region
              .readBody(getAddress(page), (int) Math.min(end - start, BODY_BYTES))
              .position((int) Math.max(range.offset() - start, 0)));
    }
    return computeChecksum(target.nioBuffer()) == range.checksum();
  }

  private static long getAddress(long page) {
    return Layout.CACHE_ADDRESS + page % PAGE_COUNT * PAGE_BYTES;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
