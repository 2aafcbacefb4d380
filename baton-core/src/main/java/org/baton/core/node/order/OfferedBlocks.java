package org.baton.core.node.order;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.baton.core.service.Lanes;
import org.baton.core.slot.EndorsedRuns;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.RunRange;

/**
 * Offers this member's blocks to an order module, and turns the module's output, which may be
 * anything, into each offered run at most once.
 */
public final class OfferedBlocks {
  /**
   * Output beyond this many unreleased ranges is dropped, so a faulty module cannot fill the heap.
   */
  private static final int MAX_OUTPUT_RANGES = 1 << 20;

  private record OfferedBlock(
      BlockId id, int runCount, long offerNanos, long offerPlatformNanos, BitSet takenRuns) {}

  private final Agreement agreement;
  private final Lanes lanes;
  private final Clock clock;
  private final Map<BlockId, OfferedBlock> unreleasedBlocks = new LinkedHashMap<>();
  private final Map<Long, Long> offeredPositions = new HashMap<>();

  /** The blocks with a run that has not been taken, oldest first. */
  private final SequencedMap<BlockId, OfferedBlock> pendingBlocks = new LinkedHashMap<>();

  private final Deque<RunRange> takenOutput = new ArrayDeque<>();
  private final Deque<RunRange> output = new ArrayDeque<>();
  private final LongSupplier platformClock;
  private final OrderObserver observer;

  /** The platform time until which a block may have waited for another cause than the module. */
  private long lastBlockedNanos;

  private boolean isBlocked;

  /** {@code observer} gets the time from the offer of each block until its last run is taken. */
  public OfferedBlocks(ModuleContext context, LongSupplier platformClock, OrderObserver observer) {
    this.platformClock = platformClock;
    this.observer = observer;
    this.lastBlockedNanos = platformClock.getAsLong() - 1;
    this.agreement = context.require(Agreement.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.clock = context.require(Clock.SERVICE);
  }

  /** Follows the lanes of the voters of {@code roster}, and forgets all others. */
  public void setLanes(Roster roster) {
    offeredPositions.keySet().removeIf(writerId -> !roster.isVoter(writerId));
    roster.getVoters().forEach(voter -> offeredPositions.putIfAbsent(voter.id(), 0L));
    unreleasedBlocks.keySet().removeIf(id -> !roster.isVoter(id.writerId()));
    pendingBlocks.keySet().retainAll(unreleasedBlocks.keySet());
  }

  /** Offers the held blocks that no executed slot has cut. */
  public void offerHeldBlocks() {
    for (BlockId last : lanes.getHeldCut().lastBlocks()) {
      for (long sequence = getPosition(last.writerId()); sequence < last.sequence(); sequence++) {
        offerBlock(new BlockId(last.writerId(), sequence + 1));
      }
    }
  }

  /** Offers a held block, unless it or a later one of its lane has been offered. */
  public void offerBlock(BlockId id) {
    if (id.sequence() > offeredPositions.getOrDefault(id.writerId(), Long.MAX_VALUE)) {
      offeredPositions.put(id.writerId(), id.sequence());
      BlockHeader header = lanes.getBlock(id).copyHeader();
      OfferedBlock block =
          new OfferedBlock(
              id, header.getRunCount(), clock.getNanos(), platformClock.getAsLong(), new BitSet());
      unreleasedBlocks.put(id, block);
      pendingBlocks.put(id, block);
      agreement.offerBlock(header);
    }
  }

  public void addOutput(List<RunRange> ranges) {
    if (takenOutput.size() + output.size() < MAX_OUTPUT_RANGES) {
      output.addAll(ranges);
    }
  }

  public void discardOutput() {
    takenOutput.clear();
    output.clear();
  }

  /** Takes the new runs of the output, up to the first block that has yet to arrive. */
  public List<EndorsedRuns> takeOutput() {
    List<EndorsedRuns> runs = new ArrayList<>();
    if (isBlocked) {
      lastBlockedNanos = platformClock.getAsLong();
    }
    while (!output.isEmpty() && !isAwaited(output.element().block())) {
      takeRuns(output.element(), runs);
      takenOutput.add(output.remove());
    }
    isBlocked = !output.isEmpty();
    return runs;
  }

  /** Takes every pending run: first those of the output, then the others in order of arrival. */
  public List<EndorsedRuns> takeAll() {
    List<EndorsedRuns> runs = new ArrayList<>();
    output.forEach(range -> takeRuns(range, runs));
    output.clear();
    List.copyOf(pendingBlocks.keySet()).forEach(id -> takeRuns(RunRange.ofBlock(id), runs));
    return runs;
  }

  /** Makes all unreleased runs pending again, because the slots that had them may be lost. */
  public void rewind() {
    isBlocked = true;
    takenOutput.reversed().forEach(output::addFirst);
    takenOutput.clear();
    pendingBlocks.clear();
    pendingBlocks.putAll(unreleasedBlocks);
    pendingBlocks.values().forEach(block -> block.takenRuns().clear());
  }

  /** Returns when the oldest pending run was offered. */
  public OptionalLong findOldestOfferNanos() {
    return pendingBlocks.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(pendingBlocks.firstEntry().getValue().offerNanos());
  }

  /** If the output has the oldest pending block, returns the missing block that precedes it. */
  public Optional<BlockId> findAwaitedPredecessor() {
    BlockId oldest = pendingBlocks.firstEntry().getKey();
    boolean isInOutput = output.stream().anyMatch(range -> range.block().equals(oldest));
    return isInOutput ? Optional.of(output.element().block()) : Optional.empty();
  }

  /**
   * Releases the blocks that executed slots have cut, up to the first partly ordered one of a lane.
   */
  public void releaseOrderedBlocks(List<BlockId> partlyOrderedBlocks) {
    Set<BlockId> retained = new HashSet<>(partlyOrderedBlocks);
    releaseBlocks(
        block ->
            block.id().sequence() <= lanes.getOrderedPosition(block.id().writerId())
                && !retained.contains(block.id()));
  }

  public void releaseBlocksOfferedBefore(long timeNanos) {
    releaseBlocks(block -> block.offerNanos() < timeNanos);
  }

  private void releaseBlocks(Predicate<OfferedBlock> isReleasable) {
    Map<Long, BlockId> lastBlocks = new LinkedHashMap<>();
    Set<Long> retainedLanes = new HashSet<>();
    for (OfferedBlock block : List.copyOf(unreleasedBlocks.values())) {
      long writerId = block.id().writerId();
      if (!retainedLanes.contains(writerId) && isReleasable.test(block)) {
        lastBlocks.put(writerId, block.id());
        unreleasedBlocks.remove(block.id());
        pendingBlocks.remove(block.id());
      } else {
        retainedLanes.add(writerId);
      }
    }
    takenOutput.removeIf(range -> !unreleasedBlocks.containsKey(range.block()));
    output.removeIf(
        range -> !unreleasedBlocks.containsKey(range.block()) && !isAwaited(range.block()));
    if (!lastBlocks.isEmpty()) {
      agreement.releaseBlocks(new Cut(List.copyOf(lastBlocks.values())));
    }
  }

  private void takeRuns(RunRange range, List<EndorsedRuns> destination) {
    OfferedBlock block = pendingBlocks.get(range.block());
    if (block == null) {
      return;
    }
    BitSet takenRuns = block.takenRuns();
    int limit = Math.min(range.endRunIndex(), block.runCount());
    int firstIndex = takenRuns.nextClearBit(range.firstRunIndex());
    while (firstIndex < limit) {
      int nextTakenIndex = takenRuns.nextSetBit(firstIndex);
      int endIndex = nextTakenIndex < 0 ? limit : Math.min(nextTakenIndex, limit);
      takenRuns.set(firstIndex, endIndex);
      destination.add(
          new EndorsedRuns(
              new RunRange(block.id(), firstIndex, endIndex), endIndex == block.runCount()));
      firstIndex = takenRuns.nextClearBit(endIndex);
    }
    if (takenRuns.nextClearBit(0) == block.runCount()) {
      long offerNanos = block.offerPlatformNanos();
      observer.onOrdered(offerNanos, platformClock.getAsLong(), lastBlockedNanos - offerNanos >= 0);
      pendingBlocks.remove(block.id());
    }
  }

  private boolean isAwaited(BlockId id) {
    return id.sequence() > getPosition(id.writerId());
  }

  /**
   * Returns the last block of a lane that needs no offer. No block of an unknown lane needs one.
   */
  private long getPosition(long writerId) {
    return Math.max(
        offeredPositions.getOrDefault(writerId, Long.MAX_VALUE),
        lanes.getOrderedPosition(writerId));
  }
}
