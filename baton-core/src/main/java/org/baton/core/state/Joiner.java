package org.baton.core.state;

import org.baton.api.Peer;
import org.baton.core.platform.Release;

/** A member to admit to a node. It creates that node if {@code nodeId} is its own id. */
public record Joiner(Peer member, long nodeId, Release release) {
  public boolean createsNode() {
    return nodeId == member.id();
  }
}
