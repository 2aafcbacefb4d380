package org.baton.core.node;

import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.block.BlockStoreModule;
import org.baton.core.delivery.Group;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/** Fetches the blocks of decided slots from the archives, once no other node supplies them. */
final class ArchiveRepair {
  private static final long STALL_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private final ArchivedBlocks archives;
  private final BlockStoreModule store;
  private final Group group;
  private final LongSupplier clock;
  private ArchivedBlocks.@Nullable Batch fetchedBatch;
  private ArchivePosition position = ArchivePosition.ORIGIN;
  private long executedSlot;
  private long deadlineNanos;
  private boolean isFetching;
  private boolean wasUseful;

  ArchiveRepair(ArchivedBlocks archives, BlockStoreModule store, Group group, LongSupplier clock) {
    this.clock = clock;
    this.archives = archives;
    this.store = store;
    this.group = group;
  }

  /** Precedes a turn of the node side. */
  void storeFetchedBlocks() {
    if (fetchedBatch != null) {
      int newCount = 0;
      for (ByteBuffer block : fetchedBatch.blocks()) {
        newCount += store.addArchivedBlock(block) ? 1 : 0;
      }
      // Otherwise the routes work, and a second copy would only slow them down.
      wasUseful = 4 * newCount > fetchedBatch.blocks().size();
      position = fetchedBatch.end();
      fetchedBatch = null;
      isFetching = false;
    }
  }

  /** Follows a turn of the node side. */
  void fetchIfStalled(long decidedSlot) {
    long nowNanos = clock.getAsLong();
    boolean hasAdvanced = group.getExecutedSlot() > executedSlot;
    if (hasAdvanced || decidedSlot <= executedSlot) {
      executedSlot = group.getExecutedSlot();
      deadlineNanos = nowNanos + STALL_NANOS;
      position = new ArchivePosition(executedSlot, group.getOrderedIndex());
    }
    // A block is stored with its first delivered run, so a lasting stall reads further ahead.
    boolean isDue = (hasAdvanced && wasUseful) || nowNanos - deadlineNanos >= 0;
    wasUseful = false;
    if (isDue && !isFetching && decidedSlot > executedSlot) {
      isFetching = true;
      deadlineNanos = nowNanos + STALL_NANOS;
      archives.fetchBlocksAfter(position, batch -> fetchedBatch = batch);
    }
  }
}
