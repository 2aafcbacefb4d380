package org.baton.core.node.flow;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.service.Group;
import org.baton.core.service.StreamRecord;
import org.baton.core.state.Command.Credit;
import org.baton.core.state.Node;
import org.baton.core.system.ChannelIds;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Channel;

/**
 * Sends credits straight to the nodes of senders that are far behind the pace. Such a node executes
 * its own runs and the credits late, and could otherwise send only one share per lag. A node whose
 * senders are far from their limit gets one credit per checkpoint.
 */
final class LateSenders {
  /** The last message of each of a node's senders up to {@code orderedIndex}. */
  private record Release(long orderedIndex, Map<Long, Long> sequences) {}

  private final Group group;
  private final Channel<StreamRecord.Grant> channel;
  private final Map<Long, Node> nodesByVoterId = new HashMap<>();
  private final Map<Peer, Release> pendingReleases = new LinkedHashMap<>();
  private final Set<Peer> nodesReleasedSinceCheckpoint = new HashSet<>();
  private long checkpointPaceIndex;
  private long earlierPaceIndex;

  LateSenders(ModuleContext context, Consumer<StreamRecord.Grant> grantHandler) {
    group = context.require(Group.SERVICE);
    channel =
        new Channel<>(
            context,
            ChannelIds.FLOW_GRANTS,
            StreamRecord.Grant.class,
            (_, grant) -> grantHandler.accept(grant));
  }

  void setNodes(List<Node> nodes) {
    pendingReleases.clear();
    nodesByVoterId.clear();
    nodes.forEach(node -> node.voterIds().forEach(id -> nodesByVoterId.put(id, node)));
  }

  /** A sender is late if it has not reached the pace of the checkpoint before the last. */
  void recordCheckpoint(long paceIndex) {
    earlierPaceIndex = checkpointPaceIndex;
    checkpointPaceIndex = paceIndex;
    nodesReleasedSinceCheckpoint.clear();
  }

  void sendGrants(List<FlowReport> reports, Credit credit) {
    for (FlowReport report : reports) {
      Node node = nodesByVoterId.get(report.memberId());
      boolean isBusy = report.isWaiting() || report.demand() > credit.allowance() / 2;
      if (report.consumedIndex() < earlierPaceIndex
          && node != null
          && (isBusy || (report.demand() > 0 && nodesReleasedSinceCheckpoint.add(node.toPeer())))) {
        pendingReleases.computeIfAbsent(node.toPeer(), _ -> createRelease(node));
      }
    }
    pendingReleases.forEach(
        (node, release) -> {
          if (release.orderedIndex() <= credit.paceIndex()) {
            channel.send(node, new StreamRecord.Grant(credit, release.sequences()));
          }
        });
    pendingReleases.values().removeIf(release -> release.orderedIndex() <= credit.paceIndex());
  }

  private Release createRelease(Node node) {
    Map<Long, Long> sequences = new LinkedHashMap<>();
    node.voterIds().forEach(id -> sequences.put(id, group.getLastSequence(id)));
    return new Release(group.getOrderedIndex(), sequences);
  }
}
