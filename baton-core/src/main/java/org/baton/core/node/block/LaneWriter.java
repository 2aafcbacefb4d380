package org.baton.core.node.block;

import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.baton.core.block.Block;
import org.baton.core.block.CompressionPolicy;
import org.baton.core.system.BatchPacer;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/** Packs the runs that senders hand to this member into the blocks of its lane. */
final class LaneWriter {
  private static final int TARGET_BLOCK_BYTES = 128 << 10;

  /** Bounds the blocks that wait for space in the node's log. Senders repeat the runs of others. */
  private static final int MAX_WAITING_BYTES = 32 << 20;

  private final long selfId;
  private final ByteBufAllocator allocator;
  private final Clock clock;
  private final Timer timer;
  private final Predicate<Block> output;
  private final CompressionPolicy compression;
  private final Counters.Counter uncompressedBytes;
  private final Counters.Counter writtenBytes;
  private final BatchPacer pacer = new BatchPacer();
  private final List<Block> pendingRuns = new ArrayList<>();
  private final ArrayDeque<Block> waitingBlocks = new ArrayDeque<>();
  private int waitingBytes;
  private int pendingBytes;
  private long writtenPosition;
  private boolean open;

  /** {@code output} takes each block, or returns false if the block must wait. */
  LaneWriter(ModuleContext context, LocalMember local, Predicate<Block> output) {
    this.selfId = local.self().id();
    this.allocator = local.platform().getNetwork().getAllocator();
    this.clock = context.require(Clock.SERVICE);
    this.timer = new Timer(context, this::writePendingRuns);
    this.output = output;
    this.compression = new CompressionPolicy(local.config().compression(), allocator);
    this.uncompressedBytes = local.counters().register("block_bytes_uncompressed");
    this.writtenBytes = local.counters().register("block_bytes_written");
  }

  BatchPacer getPacer() {
    return pacer;
  }

  long getWrittenPosition() {
    return writtenPosition;
  }

  /** Writes the runs that wait for their block, and returns the end of the lane. */
  long flushRuns() {
    if (open) {
      writePendingRuns();
    }
    return writtenPosition + waitingBlocks.size();
  }

  /** A predecessor has written the blocks up to {@code position}. */
  void continueAfter(long position) {
    writtenPosition = position;
  }

  /** This member has become a voter. Senders may have learned that first. */
  void open() {
    open = true;
    writePendingRuns();
  }

  /** Takes ownership of {@code run}. Runs that arrive together share a block even when idle. */
  void append(Block run) {
    if (pendingBytes >= TARGET_BLOCK_BYTES || (!open && run.isCompressed())) {
      // The lane is not open yet. The sender repeats the run.
      run.release();
      return;
    }
    if (run.isCompressed()) {
      writeCompressedRun(run);
      return;
    }
    pendingRuns.add(run);
    pendingBytes += run.getByteCount();
    if (open && pendingBytes >= TARGET_BLOCK_BYTES) {
      writePendingRuns();
    } else if (open) {
      timer.scheduleIfIdle(pacer.getDelayNanos(clock.getNanos()));
    }
  }

  /** Offers the blocks to the output that it has refused. */
  void writeWaitingBlocks() {
    while (!waitingBlocks.isEmpty() && output.test(waitingBlocks.element())) {
      waitingBytes -= waitingBlocks.remove().getByteCount();
      writtenPosition++;
    }
  }

  /** Releases the runs and blocks that are not written. */
  void close() {
    discardPendingRuns();
    waitingBlocks.forEach(Block::release);
    waitingBlocks.clear();
  }

  private BlockId createNextId() {
    return new BlockId(selfId, writtenPosition + waitingBlocks.size() + 1);
  }

  private void discardPendingRuns() {
    timer.cancel();
    pendingRuns.forEach(Block::release);
    pendingRuns.clear();
    pendingBytes = 0;
  }

  /** A run that its sender has compressed becomes a block by itself, so it is compressed once. */
  private void writeCompressedRun(Block run) {
    writePendingRuns();
    writeBlock(run.copyWithId(createNextId(), allocator));
    run.release();
  }

  private void writePendingRuns() {
    if (!pendingRuns.isEmpty()) {
      Block merged = Block.merge(createNextId(), pendingRuns, allocator);
      discardPendingRuns();
      pacer.recordBatch(clock.getNanos());
      writeBlock(compression.compressIfSmaller(merged));
    }
  }

  private void writeBlock(Block block) {
    uncompressedBytes.add(block.getUncompressedByteCount());
    writtenBytes.add(block.getByteCount());
    if (waitingBytes >= MAX_WAITING_BYTES) {
      block.release();
      return;
    }
    waitingBlocks.add(block);
    waitingBytes += block.getByteCount();
    writeWaitingBlocks();
  }
}
