package org.baton.core.view;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Removal;
import org.baton.core.timing.TimingConfig;

/** The nodes that have left the view by their own request, and may still be running. */
final class LeavingNodes {
  private static final long SILENCE_TIMEOUT_NANOS =
      TimingConfig.DEFAULT.getMaxEvictionSilenceNanos();

  /** {@code members} are those of the node that have refused no connection. */
  private record Entry(List<Peer> members, long heardNanos) {}

  private final Map<Long, Entry> entriesByNodeId = new LinkedHashMap<>();

  void addRemovedNodes(Membership before, Membership after, long nowNanos) {
    Set<Long> remainingIds = after.nodes().stream().map(Node::id).collect(Collectors.toSet());
    for (Node node : before.nodes()) {
      if (!remainingIds.contains(node.id())
          && after.listRemovals(node.listMemberIds()).stream().anyMatch(Removal::voluntary)) {
        List<Peer> members = new ArrayList<>(before.listMembers());
        members.removeIf(member -> !node.contains(member.id()));
        entriesByNodeId.put(node.id(), new Entry(members, nowNanos));
      }
    }
  }

  void recordAnswer(long nodeId, long nowNanos) {
    entriesByNodeId.computeIfPresent(nodeId, (_, entry) -> new Entry(entry.members(), nowNanos));
  }

  void recordTermination(Peer member) {
    entriesByNodeId.values().forEach(entry -> entry.members().remove(member));
    entriesByNodeId.values().removeIf(entry -> entry.members().isEmpty());
  }

  void removeSilentNodes(long nowNanos) {
    entriesByNodeId.values().removeIf(it -> nowNanos - it.heardNanos() > SILENCE_TIMEOUT_NANOS);
  }

  /** Returns one member of each node. */
  List<Peer> listContacts() {
    return entriesByNodeId.values().stream().map(entry -> entry.members().getFirst()).toList();
  }

  boolean isEmpty() {
    return entriesByNodeId.isEmpty();
  }
}
