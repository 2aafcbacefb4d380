package org.baton.core.latency;

import java.util.List;
import java.util.Locale;

/** A part of the time from a send to the sender's own callback, on the clock of its host. */
public enum Stage {
  /** Until the node passes the message to the multicast module. */
  QUEUEING,

  /** Until the node holds a block with the message. */
  MULTICAST,

  /** Until the node has the slot that orders it. */
  ORDERING,

  /** Until the node has executed that slot. */
  VOTE,

  /** Until the node knows that the slot is durable. */
  SYNC,

  /** Until the callback starts. */
  DELIVERY,

  /** The sum of the stages above. */
  TOTAL,

  /** One write and sync of this member's archive. It is not measured by message. */
  ARCHIVE_WRITE,

  /** On the leader, from the offer of a block to the order module until the module orders it. */
  ORDER_MODULE;

  /** The stages that add up to {@link #TOTAL}, in order. */
  public static final List<Stage> PATH =
      List.of(QUEUEING, MULTICAST, ORDERING, VOTE, SYNC, DELIVERY);

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
