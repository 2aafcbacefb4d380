package org.baton.core.node;

import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.delivery.Group;
import org.baton.core.platform.Network;
import org.baton.core.state.GroupState;
import org.baton.core.system.RepairSources;
import org.baton.spi.Roster;

/**
 * Opens links in advance, so that no swap, repair or failover waits for a TLS handshake. A small
 * group opens all of them.
 */
record StandbyLinks(Network network) implements Group.Events {
  private static final int MAX_MEMBER_COUNT = 48;

  /** The first ranks are the coordinators, the writers, and the successors of both. */
  private static final int HUB_COUNT = 12;

  @Override
  public void onState(GroupState state, Roster roster) {
    List<Peer> members = roster.getMembers();
    if (members.size() <= MAX_MEMBER_COUNT || roster.getRank(roster.getSelf().id()) < HUB_COUNT) {
      network.setStandbyPeers(members);
      return;
    }
    Stream<Peer> neighbors =
        Stream.concat(
            RepairSources.listNeighbors(roster, 1), RepairSources.listNeighbors(roster, -1));
    network.setStandbyPeers(Stream.concat(neighbors, members.stream().limit(HUB_COUNT)).toList());
  }
}
