package org.baton.core.node.takeover;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.service.Group;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.system.Links;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the union of the requested {@link Links} to the network. A small group opens all links.
 */
public final class StandbyLinks implements Links, Group.Events {
  private final Network network;
  private final Timer timer;
  private final Map<Purpose, List<Peer>> peersByPurpose = new EnumMap<>(Purpose.class);
  private @Nullable Roster roster;
  private @Nullable Membership membership;

  public StandbyLinks(ModuleContext context, Network network) {
    this.network = network;
    this.timer = new Timer(context, this::updateNetwork);
    context.provide(Links.SERVICE, this);
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    roster = newRoster;
    if (!state.membership().equals(membership)) {
      membership = state.membership();
      timer.scheduleIfIdle(0);
    }
  }

  @Override
  public void keepConnected(Purpose purpose, List<Peer> peers) {
    if (!peers.equals(peersByPurpose.put(purpose, peers))) {
      timer.scheduleIfIdle(0);
    }
  }

  private void updateNetwork() {
    Roster current = roster;
    if (current != null) {
      network.setStandbyPeers(
          current.isFullyConnected()
              ? current.getMembers()
              : peersByPurpose.values().stream()
                  .flatMap(List::stream)
                  .distinct()
                  .flatMap(peer -> Stream.ofNullable(current.findMember(peer.id())))
                  .toList());
    }
  }
}
