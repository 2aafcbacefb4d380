package org.baton.core.leaf;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Roster;
import org.baton.spi.Service;

/**
 * The leaves: nodes that the leader has found to be slower than the majority. Unlike a demotion, a
 * leaf takes effect on receipt, without a decision. See journal/leaves.md.
 */
public interface Leaves {
  Service<Leaves, Service.None, Events> SERVICE =
      Service.of(Leaves.class, Service.None.class, Events.class);

  /** Returns the roster in which the leaves count as demoted. The node must be in a group. */
  Roster getRoutingRoster();

  /**
   * Tells the leader whether {@code coordinator}, which may be the leader, has been late so often
   * that another node should take its role.
   */
  boolean isSlow(Peer coordinator);

  /** The notifications. */
  interface Events {
    /** The routing roster changed. {@code newLeaves} are the voters that stopped being eligible. */
    void onRoutingRoster(Roster roster, List<Peer> newLeaves);
  }
}
