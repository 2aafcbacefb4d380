package org.baton.simulator.cluster;

/** A moment at which a fault is most likely to expose a bug. */
public enum Milestone {
  SWAP_REQUESTED,
  SWAP_ORDERED,
  SWAP_FINISHED,
  VIEW_INSTALLED,
  ROLES_CHANGED,
  SNAPSHOT_TAKEN,
  SNAPSHOT_RESTORED,
  OWN_MESSAGE_DELIVERED,
  /** A member sends a kind of control frame that is not routine, such as a step of a recovery. */
  RARE_FRAME
}
