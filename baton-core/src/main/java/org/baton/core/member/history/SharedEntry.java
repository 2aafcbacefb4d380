package org.baton.core.member.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.core.block.Block;
import org.baton.core.memory.NodeCache;
import org.baton.core.memory.NodeCache.Range;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;

/** A {@link HistoryEntry} in the {@link NodeCache}. */
record SharedEntry(
    ArchivePosition previous, ArchivePosition position, Range header, List<Range> blocks) {
  /** Returns no entries if the cache cannot take them. Blocks. */
  static List<SharedEntry> writeAll(List<HistoryEntry> entries, NodeCache cache) {
    List<ByteBuffer> parts = new ArrayList<>();
    for (HistoryEntry entry : entries) {
      parts.add(ByteBuffer.wrap(entry.slot().encode()));
      entry.slot().listBlocks().forEach(block -> parts.add(block.sliceBytes()));
    }
    List<Range> written = cache.tryWrite(parts);
    if (written == null) {
      return List.of();
    }
    Iterator<Range> ranges = written.iterator();
    List<SharedEntry> shared = new ArrayList<>();
    for (HistoryEntry entry : entries) {
      Range header = ranges.next();
      List<Range> blocks =
          Stream.generate(ranges::next).limit(entry.slot().listBlocks().size()).toList();
      shared.add(new SharedEntry(entry.previous(), entry.position(), header, blocks));
    }
    return shared;
  }

  /** Copies this entry, or throws if the cache has lost it. Blocks. */
  HistoryEntry readFrom(NodeCache cache, ByteBufAllocator allocator) throws IOException {
    List<Block> copies = new ArrayList<>();
    try {
      for (Range block : blocks) {
        copies.add(readRange(block, cache, allocator, Block::parse));
      }
      byte[] headerBytes = readRange(header, cache, allocator, ByteBufUtil::getBytes);
      var entry =
          new HistoryEntry(previous, position, ArchivedSlot.decodeWithBlocks(headerBytes, copies));
      copies.clear();
      return entry;
    } finally {
      copies.forEach(Block::release);
    }
  }

  private <T> T readRange(
      Range range, NodeCache cache, ByteBufAllocator allocator, Function<ByteBuf, T> parser)
      throws IOException {
    ByteBuf copy = allocator.buffer(range.byteCount(), range.byteCount());
    try {
      if (!cache.tryRead(range, copy)) {
        throw new IOException("the cache has overwritten the entry of " + position);
      }
      return parser.apply(copy);
    } finally {
      copy.release();
    }
  }
}
