package org.baton.core;

import java.util.List;
import org.baton.api.Peer;
import org.baton.core.delivery.Group;
import org.baton.core.platform.Network;
import org.baton.core.state.GroupState;
import org.baton.spi.Roster;

/**
 * Connects all members of a small group in advance, so that no swap, repair or first message waits
 * for a TLS handshake. In a larger group that would cost more than it saves.
 */
record StandbyLinks(Network network) implements Group.Events {
  private static final int MAX_MEMBER_COUNT = 48;

  @Override
  public void onState(GroupState state, Roster roster) {
    List<Peer> members = roster.getMembers();
    network.setStandbyPeers(members.size() <= MAX_MEMBER_COUNT ? members : List.of());
  }
}
