package org.baton.core.service;

import java.util.List;
import java.util.Map;
import org.baton.core.state.Removal;
import org.baton.spi.Service;

/** The node's side of flow control. */
public interface Flow {
  Service<Flow, Service.None, Events> SERVICE =
      Service.of(Flow.class, Service.None.class, Events.class);

  /**
   * How far a slot is behind this node's log, in time and in bytes of blocks.
   *
   * @param isLowerBound the slot precedes all checkpoints that this delegate has sampled
   */
  record Lag(long nanos, long byteCount, boolean isLowerBound) {}

  /** Takes a voter's status, on a coordinator. */
  void recordProgress(long memberId, VoterProgress progress);

  /** On the leader, returns the voters that lag too far to stay in the group. */
  List<Removal> listLagRemovals();

  /**
   * Returns the lag of a member that was at {@code slotIndex} at {@code asOfNanos}. The resolution
   * is a checkpoint interval.
   */
  Lag getLag(long slotIndex, long asOfNanos);

  /** Tells whether the last credit limits the senders. */
  boolean isThrottled();

  /** Returns the {@code share} of the last credit. */
  long getShare();

  /** Tells whether executed slots spend much of the window's delay waiting for the archives. */
  boolean isWaitingForArchives();

  /** The notifications. */
  interface Events {
    /**
     * The pace has advanced, and has passed each sender of this node up to its entry in {@code
     * sequencesBySenderId}. Only a late node gets it, before it executes those messages.
     */
    void onReleased(Map<Long, Long> sequencesBySenderId);
  }
}
