package org.baton.core.service;

import org.baton.api.Peer;
import org.baton.core.state.Node;

/** The member that runs the node {@code nodeId} in {@code term}. */
public record DelegateAddress(long nodeId, long term, Peer delegate) {
  public Peer toNodePeer() {
    return delegate.id() == nodeId ? delegate : Node.createPeer(nodeId, delegate);
  }
}
