package org.baton.core.member.history;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.collection.LongObjectHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.memory.NodeCache;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.PackedRuns;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.spi.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Reads slots from the {@link NodeCache}, on the delivery thread. They are decompressed, and have
 * the table of {@link PackedRuns}, so the code that delivers the live stream delivers them too.
 *
 * <pre>
 * size   field
 *   16   last message index, message count
 *    4   length; then the encoded {@link ArchivedSlot}, without its runs
 *    4   length; then 8 per sender: its id
 *    4   length; then the encoded {@link Senders}
 *    4   length; then the table of runs
 *        per block: length (4), then the uncompressed block as {@link Block#borrow} expects it
 * </pre>
 */
public final class CachedSlots {
  private static final Codec<Senders> SENDERS_CODEC = Codec.of(Senders.class);
  private static final ExecutedSlot.Size UNKNOWN_SIZE = new ExecutedSlot.Size(0, 0);

  private record Senders(List<Peer> peers) {}

  private final NodeCache cache;
  private final ByteBufAllocator allocator;
  private final LongObjectHashMap<Peer> sendersById = new LongObjectHashMap<>();

  /** Holds the last slot. It is reused, because a slot can exceed the allocator's pooled sizes. */
  private @Nullable ByteBuf buffer;

  CachedSlots(NodeCache cache, ByteBufAllocator allocator) {
    this.cache = cache;
    this.allocator = allocator;
  }

  /** The result decompresses each block of {@code entry} only while it is written. */
  static NodeCache.Content encodeEntry(HistoryEntry entry, ByteBufAllocator allocator) {
    ArchivedSlot slot = entry.slot();
    List<Block> blocks = slot.listBlocks();
    Map<Block, Integer> blockIndexes = new HashMap<>();
    blocks.forEach(block -> blockIndexes.put(block, blockIndexes.size()));
    Map<Long, Peer> senders = new LinkedHashMap<>();
    slot.runs().forEach(run -> senders.putIfAbsent(run.sender().id(), run.sender()));
    byte[] events = slot.withoutRuns().encode();
    byte[] peers = SENDERS_CODEC.encode(new Senders(List.copyOf(senders.values())));
    int idBytes = senders.size() * Long.BYTES;
    int tableBytes = slot.runs().size() * PackedRuns.BYTES_PER_RUN;
    int fixedBytes = 2 * Long.BYTES + 4 * Integer.BYTES;
    var header =
        ByteBuffer.allocate(fixedBytes + events.length + idBytes + peers.length + tableBytes);
    header.putLong(entry.position().lastIndex()).putLong(slot.countMessages());
    header.putInt(events.length).put(events).putInt(idBytes);
    senders.keySet().forEach(header::putLong);
    header.putInt(peers.length).put(peers).putInt(tableBytes);
    PackedRuns.writeTable(slot.runs(), block -> requireNonNull(blockIndexes.get(block)), header);
    int blockBytes =
        blocks.stream().mapToInt(it -> it.getUncompressedByteCount() + 2 * Integer.BYTES).sum();
    return new NodeCache.Content(
        entry.position().slotIndex(),
        header.flip().limit() + blockBytes,
        output -> {
          output.accept(header);
          blocks.forEach(block -> writeBlock(block, allocator, output));
        });
  }

  private static void writeBlock(
      Block block, ByteBufAllocator allocator, Consumer<ByteBuffer> output) {
    Block uncompressed = block.decompress(allocator);
    try {
      var length = ByteBuffer.allocate(Integer.BYTES);
      output.accept(length.putInt(0, uncompressed.getByteCount() + Integer.BYTES));
      output.accept(uncompressed.sliceBytes());
      output.accept(length.putInt(0, uncompressed.getByteCount()));
    } finally {
      uncompressed.release();
    }
  }

  /**
   * Returns the first archived slot after {@code afterSlot}, or null if the cache lacks it. It is
   * valid until the next call of either method.
   */
  public @Nullable FetchedSlot readSlot(long afterSlot) {
    long slotIndex = cache.tryRead(afterSlot, this::prepareBuffer);
    if (slotIndex == 0) {
      return null;
    }
    cache.advanceDemand(slotIndex);
    ByteBuffer content = requireNonNull(buffer).nioBuffer().slice();
    var position = new ArchivePosition(slotIndex, content.getLong());
    long messageCount = content.getLong();
    ArchivedSlot events = ArchivedSlot.decodeWithBlocks(toArray(slicePart(content)), List.of());
    addSenders(slicePart(content), slicePart(content));
    ByteBuffer table = slicePart(content);
    List<ByteBuffer> blocks = new ArrayList<>();
    while (content.hasRemaining()) {
      blocks.add(slicePart(content));
    }
    ExecutedSlot slot = events.toExecutedSlot(position, messageCount);
    slot.setPackedRuns(
        new PackedRuns(
            table, UNKNOWN_SIZE, blocks.toArray(ByteBuffer[]::new), sendersById, allocator));
    return new FetchedSlot(slot, events.state(), () -> {});
  }

  /** Frees the memory of the last slot. */
  public void releaseBuffer() {
    if (buffer != null) {
      buffer.release();
      buffer = null;
      sendersById.clear();
    }
  }

  private ByteBuffer prepareBuffer(int byteCount) {
    if (buffer == null || buffer.capacity() < byteCount) {
      releaseBuffer();
      buffer = allocator.buffer(byteCount + byteCount / 2);
    }
    return buffer.setIndex(0, byteCount).nioBuffer().slice();
  }

  private void addSenders(ByteBuffer ids, ByteBuffer peers) {
    while (ids.hasRemaining()) {
      if (!sendersById.containsKey(ids.getLong())) {
        SENDERS_CODEC.decode(toArray(peers)).peers().forEach(it -> sendersById.put(it.id(), it));
        return;
      }
    }
  }

  private static ByteBuffer slicePart(ByteBuffer content) {
    int byteCount = content.getInt();
    ByteBuffer part = content.slice(content.position(), byteCount);
    content.position(content.position() + byteCount);
    return part;
  }

  private static byte[] toArray(ByteBuffer part) {
    byte[] bytes = new byte[part.remaining()];
    part.get(bytes);
    return bytes;
  }
}
