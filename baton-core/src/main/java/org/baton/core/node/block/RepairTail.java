package org.baton.core.node.block;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.baton.core.block.Block;
import org.baton.core.node.repair.SentCopies;
import org.baton.core.slot.ExecutedSlot;
import org.baton.spi.service.BlockId;
import org.jspecify.annotations.Nullable;

/**
 * The newest stable blocks, which only repairs need. They are in the delegate's own memory, and
 * their size is bounded however far another node lags. While none does, the tail is almost empty,
 * because its objects would be most of what a young collection copies.
 */
public final class RepairTail {
  /** Objects on the heap count this many times, because they lengthen collections. */
  private static final int HEAP_WEIGHT = 8;

  /** What a repair needs of a block. The other objects of a {@link Lane.Entry} become garbage. */
  record StableEntry(long slotIndex, ByteBuf bytes, SentCopies copies, long storedNanos) {}

  private final LongSupplier maxBytes;
  private final SequencedMap<BlockId, StableEntry> entries = new LinkedHashMap<>();
  private long blockBytes;
  private long startSlot;
  private boolean isFull;

  RepairTail(LongSupplier maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the slot after which this node retains all slots and their blocks. */
  public long getStartSlot() {
    return startSlot;
  }

  /** Tells whether the tail has reached its size since the last {@link #restartAt}. */
  public boolean isFull() {
    return isFull;
  }

  /** Frees all blocks. */
  public void restartAt(long slotIndex) {
    releaseBlocks(Long.MAX_VALUE);
    startSlot = slotIndex;
    isFull = false;
  }

  /**
   * Of the slots up to {@code stableSlot}, removes those up to {@code consumedSlot}, which no node
   * needs, and then the oldest ones until the others fit.
   */
  public void trim(long stableSlot, long consumedSlot) {
    startSlot = Math.max(startSlot, Math.min(stableSlot, consumedSlot));
    releaseBlocks(startSlot);
    while (startSlot < stableSlot
        && blockBytes + (stableSlot - startSlot) * HEAP_WEIGHT * ExecutedSlot.HEAP_BYTES
            > maxBytes.getAsLong()) {
      releaseBlocks(++startSlot);
      isFull = true;
    }
  }

  /** Retains a block that no slot after {@code slotIndex} refers to. */
  void addBlock(long slotIndex, Lane.Entry entry) {
    if (slotIndex > startSlot && !entries.containsKey(entry.block.getId())) {
      entry.block.retain();
      var stable =
          new StableEntry(slotIndex, entry.block.getBytes(), entry.copies, entry.storedNanos);
      entries.put(entry.block.getId(), stable);
      blockBytes += computeCost(stable);
    }
  }

  /** Returns the time since the oldest block arrived, or 0. */
  long getAgeNanos(long nowNanos) {
    return entries.isEmpty() ? 0 : nowNanos - entries.firstEntry().getValue().storedNanos();
  }

  @Nullable StableEntry findEntry(BlockId id) {
    return entries.get(id);
  }

  private void releaseBlocks(long lastSlot) {
    while (!entries.isEmpty() && entries.firstEntry().getValue().slotIndex() <= lastSlot) {
      StableEntry entry = entries.pollFirstEntry().getValue();
      blockBytes -= computeCost(entry);
      entry.bytes().release();
    }
  }

  private static long computeCost(StableEntry entry) {
    return entry.bytes().readableBytes() + HEAP_WEIGHT * Block.HEAP_BYTES;
  }
}
