package org.baton.core.service;

import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Cut;

/** The side of the block store that only fixed modules use. */
public interface Lanes {
  Service<Lanes, Service.None, Events> SERVICE =
      Service.of(Lanes.class, Service.None.class, Events.class);

  /**
   * Opens a lane for each voter that has none, and drops the unordered blocks of former voters.
   *
   * @param lanePositions the last ordered block of each lane, by writer id; 0 if absent
   */
  void enterEpoch(Roster roster, Map<Long, Long> lanePositions);

  /** Starts to repair the blocks of {@code cut}, unless their routes deliver them soon. */
  void demand(Cut cut, long holderId);

  /** Asks {@code source} for a few blocks that the usual repair sources have failed to send. */
  void requestOverdueBlocks(Peer source);

  /** The slot with this cut was executed. */
  void markOrdered(Cut cut);

  /**
   * Only repairs still need this ordered block. The delegate's application needs it up to {@code
   * slotIndex}.
   */
  void markStable(BlockId id, long slotIndex);

  /** Frees the stable blocks that no slot after {@code slotIndex} refers to. */
  void releaseStableBlocks(long slotIndex);

  /**
   * Tells whether this node holds, or has already executed, every block of {@code cut}. This is
   * when the blocks of other writers enter the node's log, so unordered ones never fill it.
   */
  boolean tryHold(Cut cut);

  /**
   * Returns the size in a node's log of the held blocks after {@code afterSequence} in the lane of
   * {@code last}, up to {@code last}.
   */
  long countSharedBytes(long afterSequence, BlockId last);

  /** Returns the last ordered block of a lane, or 0 if there is no such lane. */
  long getOrderedPosition(long writerId);

  /** Returns the end of a lane's prefix without gaps, or 0 if there is no such lane. */
  long getHeldPosition(long writerId);

  /** Returns the node from which this node gets the blocks of a lane, or 0 if that varies. */
  long getParentId(long writerId);

  /** Returns the held blocks that are not yet ordered. */
  Cut getHeldCut();

  /** Returns a block that is held and not stable. */
  Block getBlock(BlockId id);

  /** Returns the platform time at which a block was stored, or 0 unless it is held. */
  long getArrivalNanos(BlockId id);

  /** Returns the nodes to which multicast modules have sent runs or blocks. */
  List<Peer> listRouteDestinations();

  Statistics getStatistics();

  /** Returns {@link Statistics#storedBytes} in constant time. */
  long getStoredBytes();

  /**
   * Tells whether runs that were sent to {@code writer} at {@code sentNanos} may still be queued on
   * the way to it, or in its unordered blocks. Each call may send a probe, whose answer a later
   * call uses. A writer that answers no ping for {@code pingTimeoutNanos} has lost them.
   */
  boolean pollRunsInTransit(Peer writer, long sentNanos, long pingTimeoutNanos);

  /** Like {@link #pollRunsInTransit}, without the blocks that this node takes for unordered. */
  boolean pollRunsQueued(Peer writer, long sentNanos);

  /**
   * Tells whether the frames sent up to {@code sentNanos} may still be queued for {@code writer},
   * but not for some other node. This node's uplink is then not the cause. Each call may send
   * probes.
   */
  boolean pollLinkStalled(Peer writer, long sentNanos);

  /**
   * Totals since this member started.
   *
   * @param writtenPosition the last block of this member's lane
   * @param receivedCount the blocks of other writers that arrived by any means
   * @param pushedCount those that a multicast module delivered, even if after a repair
   * @param storedBytes the size of all blocks, including released ones
   * @param retainedBytes the size of the blocks in the store, without its tail for repairs
   */
  record Statistics(
      long writtenPosition,
      long receivedCount,
      long pushedCount,
      long storedBytes,
      long retainedBytes) {}

  /** The notifications. */
  interface Events {
    /** The held prefix of a lane grew, or the node's log may have space again. */
    void onBlocksHeld();
  }
}
