package org.baton.core.node.block;

import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.baton.core.block.Block;
import org.baton.core.block.CompressionPolicy;
import org.baton.core.block.PackedBlock;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.BatchInterval;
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
  private final Predicate<PackedBlock> output;
  private final CompressionPolicy compression;
  private final Counters.Counter uncompressedBytes;
  private final Counters.Counter writtenBytes;
  private final BatchInterval interval;
  private final List<Block> pendingRuns = new ArrayList<>();
  private final PackingQueue waitingBlocks;
  private int pendingBytes;
  private long writtenPosition;
  private long lastAppendNanos = Long.MIN_VALUE / 2;
  private long lastBlockNanos;
  private long meanGapNanos;
  private boolean open;

  /** {@code output} retains each block, or returns false if the block must wait. */
  LaneWriter(
      ModuleContext context,
      LocalMember local,
      CodecWorkers workers,
      Predicate<PackedBlock> output) {
    this.selfId = local.self().id();
    this.allocator = local.platform().getNetwork().getAllocator();
    this.clock = context.require(Clock.SERVICE);
    this.timer = new Timer(context, this::writePendingRuns);
    this.output = output;
    this.interval = local.batchInterval();
    this.waitingBlocks = new PackingQueue(context, workers, this::writeWaitingBlocks);
    this.compression = new CompressionPolicy(local.config().compression(), allocator);
    this.uncompressedBytes = local.counters().register("block_bytes_uncompressed");
    this.writtenBytes = local.counters().register("block_bytes_written");
  }

  long getWrittenPosition() {
    return writtenPosition;
  }

  long getWaitingBytes() {
    return waitingBlocks.getByteCount();
  }

  /** Writes the runs that wait for their block, and returns the end of the lane. */
  long flushRuns() {
    if (open) {
      writePendingRuns();
    }
    return writtenPosition + waitingBlocks.getBlockCount();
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
      // A run that its sender has compressed becomes a block by itself, so it is compressed once.
      writePendingRuns();
      packBlock(run.getUncompressedByteCount(), List.of(run));
      return;
    }
    pendingRuns.add(run);
    pendingBytes += run.getByteCount();
    if (open && pendingBytes >= TARGET_BLOCK_BYTES) {
      writePendingRuns();
    } else if (open) {
      scheduleBlock();
    }
  }

  /**
   * Each outbox sends one batch per slot, all at about the same time. A lane with one source thus
   * needs no delay, and a lane with several waits for the others, because every node pays for each
   * block.
   */
  private void scheduleBlock() {
    long nowNanos = clock.getNanos();
    long intervalNanos = interval.getNanos();
    meanGapNanos += (Math.min(nowNanos - lastAppendNanos, 2 * intervalNanos) - meanGapNanos) / 8;
    lastAppendNanos = nowNanos;
    timer.scheduleIfIdle(
        2 * meanGapNanos >= intervalNanos
            ? 0
            : Math.max(intervalNanos / 3, lastBlockNanos + 3 * intervalNanos / 4 - nowNanos));
  }

  /** Offers the blocks to the output that it has refused. */
  void writeWaitingBlocks() {
    waitingBlocks.passResults();
  }

  /** Releases the runs and blocks that are not written. */
  void close() {
    takePendingRuns().forEach(Block::release);
    waitingBlocks.close();
  }

  private BlockId createNextId() {
    return new BlockId(selfId, writtenPosition + waitingBlocks.getBlockCount() + 1);
  }

  private List<Block> takePendingRuns() {
    List<Block> runs = List.copyOf(pendingRuns);
    timer.cancel();
    pendingRuns.clear();
    pendingBytes = 0;
    return runs;
  }

  private void writePendingRuns() {
    if (!pendingRuns.isEmpty()) {
      lastBlockNanos = clock.getNanos();
      packBlock(pendingBytes, takePendingRuns());
    }
  }

  private void packBlock(int byteCount, List<Block> runs) {
    if (waitingBlocks.getByteCount() >= MAX_WAITING_BYTES) {
      runs.forEach(Block::release);
      return;
    }
    BlockId id = createNextId();
    waitingBlocks.addTask(byteCount, () -> packRuns(id, runs), this::tryWriteBlock);
  }

  /** Runs on a worker. */
  private PackedBlock packRuns(BlockId id, List<Block> runs) {
    Block first = runs.getFirst();
    if (runs.size() == 1 && first.getId().writerId() == selfId && !first.isCompressed()) {
      return compression.packBlock(first.replaceId(id));
    }
    try {
      if (!first.isCompressed()) {
        return compression.packBlock(Block.merge(id, runs, allocator));
      }
      Block block = first.copyWithId(id, allocator);
      return new PackedBlock(block, block.decompress(allocator));
    } finally {
      runs.forEach(Block::release);
    }
  }

  private boolean tryWriteBlock(PackedBlock packed) {
    if (!output.test(packed)) {
      return false;
    }
    writtenPosition++;
    uncompressedBytes.add(packed.block().getUncompressedByteCount());
    writtenBytes.add(packed.block().getByteCount());
    return true;
  }
}
