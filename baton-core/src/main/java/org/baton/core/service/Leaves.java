package org.baton.core.service;

import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.spi.Roster;
import org.baton.spi.Service;

/**
 * The leaves: nodes that the leader has found to be slower than the majority. Unlike a demotion, a
 * leaf takes effect on receipt, without a decision. See journal/decisions/leaves.md.
 */
public interface Leaves {
  Service<Leaves, Service.None, Events> SERVICE =
      Service.of(Leaves.class, Service.None.class, Events.class);

  /** Returns the roster in which the leaves count as demoted. */
  Optional<Roster> findRoutingRoster();

  /** The notifications. */
  interface Events {
    /** The routing roster changed. {@code newLeaves} stopped being eligible, or have departed. */
    void onRoutingRoster(Roster roster, List<Peer> newLeaves);
  }
}
