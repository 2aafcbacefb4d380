package org.baton.core.node.relay;

import java.util.List;
import org.baton.core.node.leaf.Delay;

/** The messages between the relay modules of nodes. */
sealed interface RelayMessage {

  /** Asks a node that may have voted through another relay to vote through the sender. */
  record VoteRequest(long slotIndex) implements RelayMessage {}

  /**
   * What a node tells its parent when its votes do not. Each index is that of a slot.
   *
   * @param mostlyHeldIndex the node holds the blocks up to this slot in at least half of the lanes
   * @param awaitedNodeId the node that should send the first missing block, or 0 if unknown
   */
  record Progress(long receivedIndex, long mostlyHeldIndex, long heldIndex, long awaitedNodeId)
      implements RelayMessage {}

  /** Asks a node to relay the slots from {@code firstSlotIndex} on, for a relay that is late. */
  record RelayRequest(long firstSlotIndex) implements RelayMessage {}

  /** A relay's report of its late children, to the leader. */
  record Delays(List<Delay> delays) implements RelayMessage {}

  /** The leaves, on their way from the leader along the routes of the slots. */
  record LeafList(long leaderId, List<Long> leafIds, boolean isRelayRequested)
      implements RelayMessage {}
}
