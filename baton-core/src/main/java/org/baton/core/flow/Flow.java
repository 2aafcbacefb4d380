package org.baton.core.flow;

import java.util.List;
import org.baton.core.state.Removal;
import org.baton.spi.Service;

/** The node's side of flow control. */
public interface Flow {
  Service<Flow, Service.None, Service.None> SERVICE =
      Service.of(Flow.class, Service.None.class, Service.None.class);

  /** How far a slot is behind this node's log, in time and in bytes of blocks. */
  record Lag(long nanos, long byteCount) {}

  /** The order module needs this long on top of the network's delays. */
  void setDeclaredLatency(long latencyNanos);

  /**
   * Takes a voter's status, on a coordinator.
   *
   * @param consumedSlot its executed slot, if its application has consumed all durable ones
   * @param releasedSlot the last slot that occupies none of its memory
   * @param retentionBytes the limit of its node
   */
  void recordProgress(
      long memberId,
      long consumedSlot,
      long releasedSlot,
      long consumedIndex,
      long snapshotDelayNanos,
      long retentionBytes);

  /** On the leader, returns the voters that lag too far to stay in the group. */
  List<Removal> listLagRemovals();

  /**
   * Returns the lag of a member that was at {@code slotIndex} at {@code asOfNanos}. The resolution
   * is a checkpoint interval.
   */
  Lag getLag(long slotIndex, long asOfNanos);

  /** Tells whether the last credit limits the senders. */
  boolean isThrottled();

  /** Tells whether executed slots spend much of the window's delay waiting for the archives. */
  boolean isWaitingForArchives();
}
