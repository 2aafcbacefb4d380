package org.baton.core.node.failover;

import java.util.List;
import org.baton.api.Peer;
import org.baton.core.service.ObservedMember;
import org.baton.core.service.Statuses;
import org.baton.core.state.GroupState;
import org.baton.core.state.Node;
import org.baton.spi.Roster;

/**
 * Finds the running nodes that must hand over their roles: those on a drained host, and those whose
 * delegate is leaving. No other node then waits for their departure or their takeover.
 */
public final class DrainedNodes {
  private DrainedNodes() {}

  /** They take roles again while no other node is eligible. */
  public static List<Peer> listNodes(GroupState state, Roster roster, Statuses statuses) {
    List<Peer> leaving = listNodesWithLeavingDelegates(state, statuses);
    // If the others are no majority, each slot waits for one of these nodes anyway.
    boolean drainsLeavers = roster.isMajority(node -> !leaving.contains(node));
    List<Peer> drained =
        roster.getVoters().stream()
            .filter(
                node ->
                    state.settings().drainedHosts().contains(node.host())
                        || (drainsLeavers && leaving.contains(node)))
            .toList();
    return roster.getVoters().stream().filter(roster::isEligible).allMatch(drained::contains)
        ? List.of()
        : drained;
  }

  private static List<Peer> listNodesWithLeavingDelegates(GroupState state, Statuses statuses) {
    return state.membership().nodes().stream()
        .filter(
            node ->
                statuses
                    .findFreshReport(node.delegate().id())
                    .filter(ObservedMember::isLeaving)
                    .isPresent())
        .map(Node::toPeer)
        .toList();
  }
}
