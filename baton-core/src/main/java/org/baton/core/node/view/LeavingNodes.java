package org.baton.core.node.view;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Removal;
import org.baton.core.timing.TimingConfig;

/** The nodes that have left the view by their own request, and may still be running. */
public final class LeavingNodes {
  private static final long SILENCE_TIMEOUT_NANOS = TimingConfig.DEFAULT.getReportExpiryNanos();

  /**
   * @param members those of the node that have refused no connection
   * @param removalEpoch an epoch that the node is not in
   * @param reachedEpoch the node's own epoch at its last answer, or 0
   */
  private record Entry(List<Peer> members, long removalEpoch, long reachedEpoch, long heardNanos) {}

  private final SequencedMap<Long, Entry> entriesByNodeId = new LinkedHashMap<>();

  public void addRemovedNodes(Membership before, Membership after, long nowNanos) {
    Set<Long> remainingIds = after.nodes().stream().map(Node::id).collect(Collectors.toSet());
    for (Node node : before.nodes()) {
      if (!remainingIds.contains(node.id())
          && after.listRemovals(node.listMemberIds()).stream().anyMatch(Removal::voluntary)) {
        List<Peer> members = new ArrayList<>(before.listMembers());
        members.removeIf(member -> !node.contains(member.id()));
        entriesByNodeId.put(node.id(), new Entry(members, after.epoch(), 0, nowNanos));
      }
    }
    // A follower learns of no settled epoch, so the retained departures are its only bound.
    while (entriesByNodeId.size() > after.departures().size()) {
      entriesByNodeId.pollFirstEntry();
    }
  }

  /**
   * Any leaver from before a joiner's admission may still be running, until a checkpoint settles
   * its epoch. Their nodes are unknown, so each counts as a node with its member id.
   */
  public void addEarlierLeavers(Membership membership, long nowNanos) {
    for (Departure departure : membership.listUnreplacedDepartures()) {
      if (departure.voluntary()) {
        List<Peer> members = new ArrayList<>(List.of(departure.member()));
        entriesByNodeId.put(
            departure.member().id(), new Entry(members, membership.epoch(), 0, nowNanos));
      }
    }
  }

  public void recordAnswer(long nodeId, long reachedEpoch, long nowNanos) {
    entriesByNodeId.computeIfPresent(
        nodeId,
        (_, entry) -> new Entry(entry.members(), entry.removalEpoch(), reachedEpoch, nowNanos));
  }

  /** A node is silent only from the first poll on. */
  public void restartTimeouts(long nowNanos) {
    List.copyOf(entriesByNodeId.keySet()).forEach(nodeId -> recordAnswer(nodeId, 0, nowNanos));
  }

  /** Removes the nodes that a leader has seen terminate, or fall silent. */
  public void removeSettledNodes(long settledEpoch) {
    entriesByNodeId.values().removeIf(it -> it.removalEpoch() <= settledEpoch);
  }

  /** Returns the lowest epoch that one of the nodes may be in, or {@code currentEpoch}. */
  public long findMinEpoch(long currentEpoch) {
    long minEpoch = currentEpoch;
    for (Entry entry : entriesByNodeId.values()) {
      minEpoch = Math.min(minEpoch, entry.reachedEpoch());
    }
    return minEpoch;
  }

  public void recordTermination(Peer member) {
    entriesByNodeId.values().forEach(entry -> entry.members().remove(member));
    entriesByNodeId.values().removeIf(entry -> entry.members().isEmpty());
  }

  public void removeSilentNodes(long nowNanos) {
    entriesByNodeId.values().removeIf(it -> nowNanos - it.heardNanos() > SILENCE_TIMEOUT_NANOS);
  }

  /** Returns one member of each node. */
  public List<Peer> listContacts() {
    return entriesByNodeId.values().stream().map(entry -> entry.members().getFirst()).toList();
  }

  public boolean isEmpty() {
    return entriesByNodeId.isEmpty();
  }
}
