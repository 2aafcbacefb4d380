package org.baton.core.node.execution;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.core.slot.Position;
import org.baton.spi.codec.Since;
import org.baton.spi.service.BlockId;

/**
 * The part of a node's execution state that changes with each slot.
 *
 * @param position the last executed slot
 * @param lanePositions the last cut block of each lane, by node id
 * @param timeMicros the group time
 */
public record SavedExecution(
    Position position,
    long settledEpoch,
    Map<Long, Long> lanePositions,
    Filter filter,
    @Since(2) long timeMicros) {

  /**
   * The state of the {@link DeliveryFilter}.
   *
   * @param lastSequences the last delivered message of each voter, by rank
   * @param openBlocks the partly ordered blocks, oldest first, and then the others with a held run
   * @param lastNumbers those of {@link SavedState#nameOwners}
   */
  public record Filter(
      long orderedIndex,
      List<Long> lastSequences,
      List<OpenBlock> openBlocks,
      @Since(2) List<Long> lastNumbers) {}

  /** A block with the indexes of its runs that are not ordered yet, or are held back. */
  public record OpenBlock(BlockId id, List<Integer> unorderedRuns, List<Integer> heldRuns) {}

  /**
   * Returns a test that accepts a block only if no later slot delivers a run of it. After an
   * outage, thousands of blocks can be open.
   */
  public Predicate<BlockId> createResolvedTest() {
    Set<BlockId> openIds = collectOpenIds();
    return id ->
        !openIds.contains(id) && id.sequence() <= lanePositions.getOrDefault(id.writerId(), 0L);
  }

  Set<BlockId> collectOpenIds() {
    Set<BlockId> ids = HashSet.newHashSet(filter.openBlocks().size());
    filter.openBlocks().forEach(open -> ids.add(open.id()));
    return ids;
  }
}
