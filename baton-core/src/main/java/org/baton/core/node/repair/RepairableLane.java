package org.baton.core.node.repair;

/** What {@link BlockRepair} reads of this node's blocks of one writer. */
public interface RepairableLane {
  long getWriterId();

  long getOrderedPosition();

  /** Returns the end of the prefix without gaps. */
  long getHeldPosition();

  /** Returns the last block that has arrived. */
  long getReceivedPosition();

  /** Returns the last block that is known to exist. */
  long getKnownPosition();

  /** Returns the node whose pushes extend the held prefix, or 0 if that varies. */
  long getParentId();

  boolean isMissing(long sequence);
}
