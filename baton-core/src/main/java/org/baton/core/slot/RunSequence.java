package org.baton.core.slot;

import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.spi.codec.Since;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Cut;
import org.baton.spi.service.RunRange;

/**
 * The runs that one slot orders. Each lane is named once, so a span takes about five bytes.
 *
 * @param cut the blocks that a member must hold before it votes
 * @param sharedByteCount the size in a node's log of the blocks that no earlier slot has cut
 * @param isMemoryLimited further runs wait until the log of some node has space
 * @param keepsHeldRuns that space becomes free once earlier slots are durable
 */
public record RunSequence(
    Cut cut,
    List<Span> spans,
    long sharedByteCount,
    boolean isMemoryLimited,
    @Since(3) boolean keepsHeldRuns) {
  public static final RunSequence EMPTY = new RunSequence(Cut.EMPTY, List.of(), 0, false, false);

  // These bound the size of a slot.
  static final int MAX_LANES = 256;
  static final int MAX_SPANS = 8192;

  /**
   * Consecutive runs of one lane, in {@code blockCount} blocks.
   *
   * @param laneIndex an index into the cut
   * @param blockOffset the distance from the span's first block to the lane's last block in the cut
   * @param firstRunIndex applies to the span's first block
   * @param endRunIndex applies to the span's last block, and is exclusive
   */
  public record Span(
      int laneIndex, long blockOffset, long blockCount, int firstRunIndex, int endRunIndex) {}

  /** Removes as many runs from the head of {@code queue} as fit into a slot. */
  public static RunSequence takeFrom(Deque<EndorsedRuns> queue) {
    record Bounds(int laneIndex, RunRange first, RunRange last) {}
    List<Bounds> spanBounds = new ArrayList<>();
    List<BlockId> lastBlocks = new ArrayList<>();
    Map<Long, Integer> laneIndexes = new HashMap<>();
    while (!queue.isEmpty() && spanBounds.size() < MAX_SPANS && lastBlocks.size() < MAX_LANES) {
      EndorsedRuns first = queue.remove();
      EndorsedRuns last = first;
      while (!queue.isEmpty() && last.precedes(queue.element())) {
        last = queue.remove();
      }
      BlockId lastBlock = last.range().block();
      int laneIndex = laneIndexes.computeIfAbsent(lastBlock.writerId(), _ -> lastBlocks.size());
      if (laneIndex == lastBlocks.size()) {
        lastBlocks.add(lastBlock);
      } else if (lastBlock.sequence() > lastBlocks.get(laneIndex).sequence()) {
        lastBlocks.set(laneIndex, lastBlock);
      }
      spanBounds.add(new Bounds(laneIndex, first.range(), last.range()));
    }

    List<Span> spans = new ArrayList<>(spanBounds.size());
    for (Bounds bounds : spanBounds) {
      long firstSequence = bounds.first().block().sequence();
      spans.add(
          new Span(
              bounds.laneIndex(),
              lastBlocks.get(bounds.laneIndex()).sequence() - firstSequence,
              bounds.last().block().sequence() - firstSequence + 1,
              bounds.first().firstRunIndex(),
              bounds.last().endRunIndex()));
    }
    return new RunSequence(new Cut(lastBlocks), spans, 0, false, false);
  }

  /** Held runs may occupy the memory that their predecessors wait for. */
  public boolean dropsHeldRuns() {
    return isMemoryLimited && !keepsHeldRuns && cut.lastBlocks().isEmpty();
  }

  /** Passes the runs to {@code action} in order, one block at a time. */
  public void forEachRange(Consumer<RunRange> action) {
    for (Span span : spans) {
      BlockId last = cut.lastBlocks().get(span.laneIndex());
      long firstSequence = last.sequence() - span.blockOffset();
      for (long blockIndex = 0; blockIndex < span.blockCount(); blockIndex++) {
        action.accept(
            new RunRange(
                new BlockId(last.writerId(), firstSequence + blockIndex),
                blockIndex == 0 ? span.firstRunIndex() : 0,
                blockIndex == span.blockCount() - 1 ? span.endRunIndex() : Integer.MAX_VALUE));
      }
    }
  }
}
