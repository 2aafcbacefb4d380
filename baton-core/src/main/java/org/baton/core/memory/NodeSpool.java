package org.baton.core.memory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Batches of consecutive slots that a member of the node has yet to consume. Each batch is a file
 * of the {@link SpoolStorage}, and has a row in a table of the node's words. Any member may add,
 * read or delete batches, and may stop between any two instructions. Nobody holds a lock: a reader
 * verifies a file against the checksum in its row. Thread-safe.
 */
public final class NodeSpool {
  /** The limit of the files together: 50 s of 300,000 FIX messages/s. */
  private static final long MAX_BYTES = 2L << 30;

  // The words of a row. The tag is the batch's id plus 1, once its file is complete.
  private static final int TAG = 0;
  private static final int AFTER_SLOT = 1;
  private static final int LAST_SLOT = 2;
  private static final int LAST_INDEX = 3;
  private static final int SIZE_AND_CHECKSUM = 4;

  /**
   * Has the archived slots after {@code afterSlot}, up to {@code lastSlot}, whose last message has
   * {@code lastIndex}.
   */
  public record Batch(
      long id, long afterSlot, long lastSlot, long lastIndex, int byteCount, int checksum) {}

  private final NodeRegion region;
  private final SpoolStorage storage;

  NodeSpool(NodeRegion region) {
    this.region = region;
    this.storage = region.getSpoolStorage();
  }

  /** Returns the complete batches with a slot after {@code afterSlot}, oldest first. */
  public List<Batch> listBatchesAfter(long afterSlot) {
    List<Batch> batches = new ArrayList<>();
    long firstId = region.getWord(Layout.SPOOL_FIRST_ID);
    long endId = region.getWord(Layout.SPOOL_END_ID);
    for (long id = firstId; id < endId; id++) {
      Batch batch = readRow(id);
      if (batch != null && batch.lastSlot > afterSlot) {
        batches.add(batch);
      }
    }
    return batches;
  }

  /** Returns an archived slot up to which no further batch will be added, or 0. */
  public long getSettledSlot() {
    return region.getWord(Layout.SPOOL_SETTLED_SLOT);
  }

  /** A deposed writer may lower the value until its successor's next call. */
  public void raiseSettledSlot(long slotIndex) {
    if (slotIndex > getSettledSlot()) {
      region.setWord(Layout.SPOOL_SETTLED_SLOT, slotIndex);
    }
  }

  /** Tells whether the files are still below their limit. Blocks. */
  public boolean hasSpace() throws IOException {
    long usedBytes = listBatchesAfter(0).stream().mapToLong(Batch::byteCount).sum();
    return usedBytes < Math.min(storage.readCapacityBytes(usedBytes), MAX_BYTES);
  }

  /** Adds a batch, unless the table is full. Consumes {@code parts}, and blocks. */
  public boolean tryAddBatch(long afterSlot, long lastSlot, long lastIndex, List<ByteBuffer> parts)
      throws IOException {
    long id;
    do {
      id = region.getWord(Layout.SPOOL_END_ID);
      if (id - region.getWord(Layout.SPOOL_FIRST_ID) >= Layout.SPOOL_ROW_COUNT) {
        return false;
      }
    } while (!region.compareAndSetWord(Layout.SPOOL_END_ID, id, id + 1));
    var checksum = new CRC32C();
    parts.forEach(part -> checksum.update(part.duplicate()));
    long byteCount = parts.stream().mapToLong(ByteBuffer::remaining).sum();
    int row = getRowWord(id);
    region.setWord(row + TAG, 0);
    region.setWord(row + AFTER_SLOT, afterSlot);
    region.setWord(row + LAST_SLOT, lastSlot);
    region.setWord(row + LAST_INDEX, lastIndex);
    region.setWord(row + SIZE_AND_CHECKSUM, byteCount << Integer.SIZE | checksum.getValue());
    boolean isListed = false;
    try {
      storage.writeFile(id, parts);
      region.setWord(row + TAG, id + 1);
      // Another member may have passed this row during the write.
      isListed = id >= region.getWord(Layout.SPOOL_FIRST_ID);
    } finally {
      if (!isListed) {
        storage.deleteFile(id);
      }
    }
    return isListed;
  }

  /** Fills {@code target}, which has the size of {@code batch}, and verifies it. Blocks. */
  public void readBatch(Batch batch, ByteBuffer target) throws IOException {
    storage.readFile(batch.id, target.duplicate());
    var checksum = new CRC32C();
    checksum.update(target.duplicate());
    if ((int) checksum.getValue() != batch.checksum) {
      throw new IOException("the file of " + batch + " has a wrong checksum");
    }
  }

  /** Tells whether {@link #deleteBatches} has work. */
  public boolean hasConsumedBatch(long consumedSlot) {
    return isConsumed(region.getWord(Layout.SPOOL_FIRST_ID), consumedSlot);
  }

  /** Deletes the oldest batches that end at or before {@code consumedSlot}. Blocks. */
  public void deleteBatches(long consumedSlot) throws IOException {
    for (long id = region.getWord(Layout.SPOOL_FIRST_ID);
        isConsumed(id, consumedSlot);
        id = region.getWord(Layout.SPOOL_FIRST_ID)) {
      if (region.compareAndSetWord(Layout.SPOOL_FIRST_ID, id, id + 1)) {
        storage.deleteFile(id);
      }
    }
  }

  /** If a writer has stopped before it filled its row, the row has an earlier batch's slots. */
  private boolean isConsumed(long id, long consumedSlot) {
    return id < region.getWord(Layout.SPOOL_END_ID)
        && region.getWord(getRowWord(id) + LAST_SLOT) <= consumedSlot;
  }

  private @Nullable Batch readRow(long id) {
    int row = getRowWord(id);
    if (region.getWord(row + TAG) != id + 1) {
      return null;
    }
    long sizeAndChecksum = region.getWord(row + SIZE_AND_CHECKSUM);
    var batch =
        new Batch(
            id,
            region.getWord(row + AFTER_SLOT),
            region.getWord(row + LAST_SLOT),
            region.getWord(row + LAST_INDEX),
            (int) (sizeAndChecksum >>> Integer.SIZE),
            (int) sizeAndChecksum);
    return region.getWord(row + TAG) == id + 1 ? batch : null;
  }

  private static int getRowWord(long id) {
    return Layout.SPOOL_ROWS + (int) (id % Layout.SPOOL_ROW_COUNT) * Layout.SPOOL_ROW_WORDS;
  }
}
