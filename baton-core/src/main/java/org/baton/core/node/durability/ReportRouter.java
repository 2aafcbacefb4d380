package org.baton.core.node.durability;

import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.state.SyncReport;
import org.baton.core.system.ChannelIds;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;

/** Sends the reports of this node's archives to the nodes that derive the durable point. */
final class ReportRouter {
  /**
   * Up to this many nodes, all get the reports. That saves the hop from the leader, for two to
   * three times as many messages.
   */
  private static final int MAX_BROADCAST_NODE_COUNT = 5;

  private final Channel<SyncReport> channel;
  private List<Peer> destinations = List.of();
  private boolean isBroadcast;

  ReportRouter(ModuleContext context, Consumer<SyncReport> handler) {
    this.channel =
        new Channel<>(
            context, ChannelIds.SYNC_REPORTS, SyncReport.class, (_, it) -> handler.accept(it));
  }

  void updateRoster(Roster roster) {
    isBroadcast = roster.getMembers().size() <= MAX_BROADCAST_NODE_COUNT;
    List<Peer> nodes = isBroadcast ? roster.getMembers() : List.of(roster.getLeader());
    destinations = nodes.stream().filter(node -> !node.equals(roster.getSelf())).toList();
  }

  boolean isBroadcast() {
    return isBroadcast;
  }

  void sendReport(SyncReport report) {
    channel.send(destinations, report);
  }
}
